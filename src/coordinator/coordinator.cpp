#include "coordinator/coordinator.hpp"

#include <spdlog/spdlog.h>

#include "coordinator/describe.hpp"
#include "coordinator/maintenance.hpp"
#include "core/wire.hpp"

namespace tidelock {
namespace {
constexpr Duration kPulsePeriod = 100ms;
constexpr Duration kProgressPeriod = 1s;
constexpr Duration kStorePatience = 2s;
constexpr Duration kProposalRetry = 50ms;

// Steering indexes by the numbers in a report. Until there is a graph to check them by, it counts as not yet made.
void keep_to_graph(Report& report, const Graph* graph) {
  if (graph == nullptr) return void(report.run = 0);
  for (const NodeReport& node : report.nodes) well_formed(node.node < graph->nodes.size(), "an unknown node");
  for (const LinkReport& link : report.links) well_formed(link.link < graph->links.size(), "an unknown link");
  for (const Holding& holding : report.holdings) well_formed(holding.log < graph->log_count(), "an unknown log");
  for (const auto& [feed, end] : report.fetched) well_formed(graph->is_feed(feed) && end < kForever, "an unknown feed");
  // A stray snapshot is not the agent's doing, and it will drop it when it gets the answer to this.
  std::erase_if(report.checkpoints, [](const StoredCut& stored) { return stored.cut >= kForever; });
  for (StoredCut& cut : report.checkpoints)
    std::erase_if(cut.nodes, [&](NodeId id) { return id >= graph->nodes.size(); });
}

}  // namespace

Coordinator::Coordinator(Loop& loop, Network& network, Store& store, PlanHolder& holder, GraphCache& graphs,
                         Incarnation presumed_dead, std::size_t most_plan_bytes)
    : loop_(loop),
      network_(network),
      store_(store),
      holder_(holder),
      graphs_(graphs),
      room_(most_plan_bytes),
      self_(holder.plan().coordinator.incarnation),
      detector_(loop, holder.plan(), presumed_dead),
      history_(loop, store),
      note_(loop, store),
      patches_({holder.revision(), holder.encoded_plan()}),
      schedule_(loop, holder.plan()),
      began_at_(loop.now()),
      store_heard_at_(loop.now()),
      steps_(loop, 25ms, [this] { step(); }),
      pulses_(loop, kPulsePeriod, [this] { pulse(); }) {
  spdlog::info("this machine now coordinates the cluster");
  network.serve(Lane::control, [this](ConnectionPtr connection) {
    Session& session = sessions_.add(std::move(connection));
    session.connection->on_message = [this, &session](const Message& message) { receive(session, message); };
  });
  sessions_.on_close = [this](const Session& session) {
    if (session.machine) detector_.hung_up(session.machine->name, session.machine->incarnation);
  };
  pulse();
}

Coordinator::~Coordinator() { network_.serve(Lane::control, nullptr); }

void Coordinator::receive(Session& session, const Message& message) {
  if (message.type == Report::kType) {
    well_formed(session.connection->may_write(), "a report under a read-only key");
    return hear(session, expect<Report>(message));
  }
  well_formed(session.connection->queued_bytes() == 0, "a client that does not read");
  session.request = expect<Request>(message);
  session.asked_at = loop_.now();
  if (session.request->verb == Verb::status) return;  // The next step is soon enough, and serves all who ask.
  if (session.connection->may_write()) return step_soon();
  session.request.reset();
  send(*session.connection, Answer{"this key is read-only"});
}

void Coordinator::hear(Session& session, Report report) {
  if (report.run == holder_.plan().run) keep_to_graph(report, graphs_.get(holder_.plan().graph).get());
  const Machine machine = report.machine;
  if (report.urgent) step_soon();
  session.plan_sent = std::max(session.plan_sent, report.revision);
  // A stranger counts only once it has seen the present plan. It may be a late message from an agent that has since
  // been restarted, and admitting that would throw out its successor.
  if (report.revision < holder_.revision() && holder_.plan().has_other(machine)) return send_plan(session);
  schedule_.hear(report);
  if (!detector_.hear(std::move(report))) return;
  if (!session.machine) {
    // An agent has one connection, so any other of its is dead, and its closing would say nothing.
    for (auto& [id, other] : sessions_) {
      if (other.machine && other.machine->name == machine.name) other.machine.reset();
    }
  }
  session.machine = machine;
  session.owed_directive = true;
  send_plan(session);
}

void Coordinator::send_plan(Session& session) {
  if (session.plan_sent >= holder_.revision() || session.connection->queued_bytes() > kMiB) return;
  patches_.follow({holder_.revision(), holder_.encoded_plan()});
  const auto [base, patch] = patches_.from(std::exchange(session.plan_sent, holder_.revision()));
  send(*session.connection, PlanUpdate{session.plan_sent, base}, {patch});
}

void Coordinator::on_new_plan() {
  for (auto& [id, session] : sessions_) {
    if (session.machine) send_plan(session);
  }
  step_soon();
}

// Reports come in bursts, and one step can serve them all.
void Coordinator::step_soon() {
  if (std::exchange(step_due_, true)) return;
  loop_.after(holder_.plan().report_period() / 25, life_.guard([this] {
    step_due_ = false;
    step();
  }));
}

bool Coordinator::follow_graph(const Plan& plan) {
  if (plan.run != steered_run_) run_.reset();
  const auto graph = graphs_.get(plan.graph);
  if (!run_ && graph && note_.inherited()) run_ = std::make_unique<RunSteering>(loop_, graph, *note_.inherited());
  steered_run_ = plan.run;
  return run_ != nullptr;
}

void Coordinator::step() {
  const Plan& plan = holder_.plan();
  if (plan.coordinator.incarnation != self_) return;
  steps_.set_period(plan.report_period());
  Plan next = plan;
  for (const MachineId lost : detector_.update(next, holder_.revision())) {
    next.halted |= std::ranges::count(next.placement, lost) > 0;
  }
  if (follow_graph(plan)) run_->steer(next, detector_);
  room_.keep(next, plan, holder_.encoded_plan().size());
  if (run_) history_.note_progress(plan, run_->graph(), run_->progress());
  schedule_.update(plan, detector_.calling_roll(), run_ ? run_->progress().front() : 0);
  direct_agents(next);
  if (!warming_up(next)) answer_clients();
  hand_over_if_better(next, detector_);

  for (auto& [id, session] : sessions_) {
    if (!session.request) continue;
    const std::string refusal = is_maintenance(*session.request)
                                    ? apply_maintenance(*session.request, next, detector_, run_.get())
                                    : apply_request(*session.request, next);
    if (refusal.empty()) continue;
    session.request.reset();
    send(*session.connection, Answer{refusal});
  }
  if (next != plan && !proposing_) propose(next);
}

// `seen` is the plan with this step's changes, which etcd does not have yet.
void Coordinator::direct_agents(const Plan& seen) {
  const bool steering = run_ && !holder_.plan().placement.empty();
  Directive directive{holder_.revision(), has_store()};
  if (const auto age = schedule_.age()) directive.schedule_age_ns = age->count();
  if (steering) directive.cuts = run_->cuts().directives();
  for (auto& [id, session] : sessions_) {
    if (!std::exchange(session.owed_directive, false) || !session.machine) continue;
    if (steering) directive.orders = run_->cuts().orders(seen.find_machine(session.machine->name));
    send(*session.connection, directive);
  }
}

bool Coordinator::has_store() const { return loop_.now() - store_heard_at_ < kStorePatience; }

// The note that a new coordinator inherits can be old, if etcd was away. Logs that reopen soon will give better counts.
bool Coordinator::warming_up(const Plan& seen) const {
  const auto closed = [](const LogLayout& log) { return log.tail.state != TailState::open; };
  // One that is reopening in this step has its count only once etcd has the new plan.
  const bool any_closed = std::ranges::any_of(seen.logs, closed) || std::ranges::any_of(holder_.plan().logs, closed);
  return detector_.calling_roll() || (loop_.now() - began_at_ < 3s && any_closed);
}

// A status is never behind an acknowledgement that came before the question, since it waits for the next reports. Nor
// is it ever behind an earlier status, even another coordinator's, since its counts go to etcd before it goes out.
void Coordinator::answer_clients() {
  const Plan& plan = holder_.plan();
  if (plan.run != 0 && !run_) return;
  std::vector<Task> answers;
  std::optional<Buffer> answer;
  for (auto& [id, session] : sessions_) {
    if (!session.request || loop_.now() - session.asked_at < plan.report_period() * 5 / 4) continue;
    const Request& request = *session.request;
    if (request.verb == Verb::submit && request.submission != plan.submission) continue;
    if (request.verb == Verb::stop && plan.run != 0 && !plan.ended()) continue;
    if (is_maintenance(request) && !is_carried_out(request, plan)) continue;
    if (request.verb == Verb::seal && run_) run_->force_seal(request.log, request.epoch);
    if (!answer) answer = encode(Answer{{}, status()});
    answers.emplace_back(
        session.life.guard([to = session.connection.get(), bytes = *answer] { to->send(Answer::kType, bytes, {}); }));
    session.request.reset();
  }
  if (answers.empty()) return;
  const Task send_all = [answers] { std::ranges::for_each(answers, &Task::operator()); };
  if (!run_ || !has_store()) return send_all();
  note_.save(run_->progress(), send_all);
}

Status Coordinator::status() {
  Status status = describe(holder_.plan(), detector_, run_.get(), schedule_.age().value_or(0ns));
  if (auto problem = room_.problem()) status.problems.push_back(std::move(*problem));
  status.events = history_.events();
  status.unix_ms = loop_.unix_time() / 1ms;
  return status;
}

void Coordinator::propose(const Plan& next) {
  proposing_ = true;
  const Buffer encoded = encode(next);
  store_.put(kPlanKey, encoded, holder_.revision(), life_.guard([this, encoded](PutResult result, Revision revision) {
    // Otherwise the next pulse finds out what etcd has.
    if (result != PutResult::ok) return loop_.after(kProposalRetry, life_.guard([this] { proposing_ = false; }));
    proposing_ = false;
    history_.note_decision(holder_.plan(), decode_plan(encoded));
    holder_.learn({revision, encoded});
  }));
}

void Coordinator::pulse() {
  if (store_calls_ > 0) return;
  if (!detector_.gives_way() || holder_.plan().machines.size() < 2 || loop_.now() - began_at_ < 1s) {
    ++store_calls_;
    store_.put(kPulseKey, {}, kAnyRevision, life_.guard([this](PutResult, Revision) { --store_calls_; }));
  }
  if (run_ && loop_.now() - note_.saved_at() >= kProgressPeriod) note_.save(run_->progress());
  ++store_calls_;
  store_.get(kPlanKey, holder_.revision(), life_.guard([this](const std::optional<Stored>& stored) {
    --store_calls_;
    if (!stored) return;
    store_heard_at_ = loop_.now();
    holder_.learn(*stored);
  }));
}

}  // namespace tidelock
