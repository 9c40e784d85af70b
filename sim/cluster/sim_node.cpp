#include "cluster/sim_node.hpp"

#include "cluster/sim_memory.hpp"
#include "graph/stage_state.hpp"
#include "node/audit.hpp"
#include "node/node.hpp"

namespace tidelock::sim {

class SimNode::Driver {
 public:
  struct Order {
    Assignment assignment;
    RegionPtr region;
    Buffer snapshot;
  };

  Driver(Process& process, const Workload& workload, const NodeSetup& setup, std::shared_ptr<SharedMemory> control)
      : process_(process),
        workload_(workload),
        id_(setup.id),
        control_(std::move(control)),
        node_(setup, *workload.catalog.find(setup.spec.stage), *control_,
              [this](Round cut, Node::HeldFrames frames, Stage& stage) { checkpoint(cut, frames, stage); }) {
    resume_after(workload.process_start.draw(process.world().random()), &Driver::take_order);
  }
  ~Driver() { on_exit(exit_); }

  void give(Order order) {
    orders_.push_back(std::move(order));
    if (std::exchange(idle_, false)) resume_after(wake_up(), &Driver::take_order);
  }

  std::function<void(Snapshot)> on_snapshot;
  std::function<void(NodeExit)> on_exit;

 private:
  Duration wake_up() { return workload_.wake_up.draw(process_.world().random()); }

  // Replaces whatever the process was going to do next.
  void resume_after(Duration delay, void (Driver::*step)()) {
    next_step_ = step;
    process_.after(delay, [this, ticket = ++ticket_] {
      if (ticket == ticket_) run_step();
    });
  }

  void run_step() {
    rousable_ = false;
    try {
      return (this->*next_step_)();
    } catch (const BrokenInvariant&) {
      throw;
    } catch (const Nondeterminism& error) {
      exit_ = {NodeExit::Cause::nondeterminism, error.what()};
    } catch (const std::exception& error) {
      exit_ = {NodeExit::Cause::crashed, error.what()};
    }
    process_.kill();
  }

  void take_order() {
    while (!orders_.empty() && orders_.front().region->header().superseded) orders_.pop_front();
    idle_ = orders_.empty();
    if (idle_) return;
    const Order order = std::move(orders_.front());
    orders_.pop_front();
    assignment_ = order.assignment;
    region_ = std::make_shared<SimRegion>(static_cast<const SimRegion&>(*order.region));
    region_->listen(assignment_.bell, life_.guard([this] {
      if (std::exchange(rousable_, false)) resume_after(wake_up(), &Driver::wait);
    }));
    region_->enter(assignment_.bell, assignment_.branch(), static_cast<int>(process_.id()));
    node_.assign(assignment_, region_, order.snapshot.view(), process_.now());
    begin_turn();
  }

  void begin_turn() {
    if (node_.superseded()) return take_order();
    const Round rounds = node_.begin_turn(process_.now());
    if (rounds == 0) return end_turn();
    show(rounds);
    const double cost = process_.computer().sickness.slowdown * static_cast<double>(rounds);
    resume_after(std::chrono::duration_cast<Duration>(workload_.round_cost(id_) * cost), &Driver::end_turn);
  }

  // The frames that it read are still in their slots, since it has not yet given credit for them.
  void show(Round rounds) const {
    const Round end = control_->at<ControlBlock>(0).round;
    if (workload_.on_turn) workload_.on_turn(id_, assignment_, end);
    if (!workload_.on_input || assignment_.inputs.empty() || assignment_.inputs[0].is_link) return;
    const Ring feed(*region_, assignment_.inputs[0].ring);
    for (Round round = end - rounds; round < end; ++round) {
      workload_.on_input(id_, round, {feed.slot(round), feed.place().frame_bytes});
    }
  }

  void end_turn() {
    constexpr Duration kEmptyTurn = 200ns;
    const std::optional<Sleep> sleep = node_.end_turn(process_.now());
    if (!sleep) {
      region_->carry_on();
      return resume_after(kEmptyTurn, &Driver::begin_turn);
    }
    until_ = sleep->until;
    // Under the scheduler, a node can be called to another core before it has given up its own.
    region_->has_scheduler() ? resume_after(wake_up(), &Driver::go_to_sleep) : go_to_sleep();
  }

  void go_to_sleep() {
    region_->give_up_core();
    wait();
  }

  void wait() {
    rousable_ = region_->must_wait().has_value();
    region_->set_asleep(assignment_.bell, rousable_);
    if (!rousable_) return begin_turn();
    if (until_ != kNever) resume_after(until_ - process_.now() + wake_up(), &Driver::time_is_up);
  }

  void time_is_up() {
    until_ = kNever;
    region_->time_is_up();
    wait();
  }

  void checkpoint(Round cut, Node::HeldFrames frames, Stage& stage) {
    std::vector<std::byte> bytes;
    for (const ByteView run : frames) bytes.insert(bytes.end(), run.begin(), run.end());
    save_state(stage, [&](ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); });
    Snapshot snapshot{cut, id_, checksum(bytes), Buffer::copy_of(bytes)};
    if (workload_.on_snapshot) workload_.on_snapshot(snapshot);
    on_snapshot(snapshot);
  }

  Process& process_;
  const Workload& workload_;
  NodeId id_;
  std::shared_ptr<SharedMemory> control_;
  Node node_;
  Assignment assignment_;
  std::shared_ptr<SimRegion> region_;
  std::deque<Order> orders_;
  void (Driver::*next_step_)() = nullptr;
  std::uint64_t ticket_ = 0;
  bool idle_ = false;      // Waiting for an order.
  bool rousable_ = false;  // Asleep, and not yet roused.
  Time until_ = kNever;    // Of that sleep.
  NodeExit exit_{NodeExit::Cause::killed, "it was killed"};
  Lifetime life_;
};

SimNode::SimNode(Process& agent, const Workload& workload, const NodeSetup& setup,
                 std::shared_ptr<SharedMemory> control)
    : process_(agent.computer().spawn(setup.spec.name)),
      driver_(&process_.emplace<Driver>(process_, workload, setup, std::move(control))) {
  driver_->on_snapshot = [&agent, tell = life_.guard([this](const Snapshot& snapshot) { on_snapshot(snapshot); })](
                             const Snapshot& snapshot) { agent.post(std::bind_front(tell, snapshot)); };
  driver_->on_exit = [&agent, tell = life_.guard([this](const NodeExit& exit) { std::exchange(on_exit, {})(exit); })](
                         const NodeExit& exit) { agent.post(std::bind_front(tell, exit)); };
}

SimNode::~SimNode() { process_.kill(); }

void SimNode::assign(const Assignment& assignment, const RegionPtr& region, const Buffer& snapshot) {
  if (process_.alive()) driver_->give({assignment, region, snapshot});
}

}  // namespace tidelock::sim
