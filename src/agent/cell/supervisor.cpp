#include "agent/cell/supervisor.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cmath>

namespace tidelock {
namespace {

constexpr Duration kStartingSlice = 5ms;  // Then the loop gets a turn, so that the agent keeps reporting.
constexpr int kMostCrashes = 3;
constexpr std::uint32_t kFreeDeaths = 3;  // Each further one doubles the pause before the next process.
constexpr Duration kFirstPause = 125ms;
constexpr std::uint32_t kMostDoublings = 6;
constexpr Duration kFrozenCheckPeriod = 1s;
constexpr int kMostFrozenChecks = 6;  // A short freeze is cheaper to wait out than a process is to replace.
constexpr double kLeastSpinS = 6;
constexpr double kLongestOverUsual = 100;
constexpr double kUnknownRoundS = 1;
constexpr double kSlowestStateBytesPerS = 20e6;

bool is_audited(const Graph& graph, NodeId node) {
  const auto from_plugin = [&](LinkId link) { return graph.nodes[graph.links[link].from].from_plugin; };
  return graph.nodes[node].from_plugin || std::ranges::any_of(graph.nodes[node].inputs, from_plugin);
}

}  // namespace

Supervisor::Supervisor(Loop& loop, Host& host, std::shared_ptr<const Graph> graph, const CutShape& shape,
                       const Plan& plan)
    : loop_(loop),
      host_(host),
      graph_(std::move(graph)),
      shape_(shape),
      stride_(plan.stride),
      yields_(!plan.options.lenders().empty()),
      ticker_(loop, kFrozenCheckPeriod, [this] { replace_frozen(); }) {}

void Supervisor::employ(const std::vector<NodeId>& nodes, const Plan& plan) {
  std::erase_if(members_, [&](const auto& member) { return !std::ranges::binary_search(nodes, member.first); });
  for (const NodeId node : nodes) {
    if (!members_.contains(node)) {
      const std::size_t bytes =
          control_block_bytes(is_audited(*graph_, node)) + FingerprintRing::bytes(stretches_of(node));
      auto memory = host_.make_control_block(bytes);  // First, since it may throw.
      members_[node].memory = std::move(memory);
    }
    Member& member = members_.at(node);
    member.processes = std::max(member.processes, plan.processes[node]);
    if (plan.hangs.contains(node)) member.hangs.raise_to(plan.hangs.at(node));
    member.wanted = true;
    member.undelivered.reset();
  }
  start_soon();
}

void Supervisor::dismiss() {
  for (auto& [node, member] : members_) {
    member.wanted = false;
    member.undelivered.reset();
    member.process.reset();
    member.crashes = {};
    member.deaths = {};
    member.hangs = {};
    member.start_at = {};
  }
}

NodeSetup Supervisor::setup_for(NodeId node) const {
  Setup shape = setup_of(*graph_, node);
  NodeSetup setup{node, graph_->nodes[node], std::move(shape.input_bytes), std::move(shape.port_bytes)};
  if (setup.spec.from_plugin) setup.plugins = graph_->plugins;
  if (!setup.spec.from_plugin) setup.built_in = graph_->built_in;
  setup.cut_offset = shape_.offset[node];
  setup.audited = is_audited(*graph_, node);
  std::tie(setup.stride, setup.yields) = std::tie(stride_, yields_);
  for (const LinkId link : setup.spec.inputs) {
    const NodeSpec& writer = graph_->nodes[graph_->links[link].from];
    if (writer.from_plugin && std::ranges::count(setup.writers, writer.name) == 0) setup.writers.push_back(writer.name);
  }
  return setup;
}

void Supervisor::start_soon() {
  if (std::exchange(starting_, true)) return;
  loop_.after(0ms, life_.guard([this] {
    starting_ = false;
    const Time began = loop_.now();
    for (auto& [node, member] : members_) {
      if (!member.wanted || member.process || loop_.now() < member.start_at) continue;
      if (loop_.now() - began > kStartingSlice) return start_soon();
      try {
        start(node, member);
      } catch (const Failure& failure) {
        return on_shortage({Shortage::Of::process, node, 0,
                            fmt::format("cannot start node {}: {}", graph_->nodes[node].name, failure.what())});
      }
    }
  }));
}

void Supervisor::start(NodeId node, Member& member) {
  member.process = host_.start_node(setup_for(node), member.memory);
  member.process->on_snapshot = [this](Snapshot snapshot) { on_snapshot(std::move(snapshot)); };
  member.process->on_exit = [this, node](const NodeExit& exit) { bury(node, exit); };
  member.last_pid = member.process->pid();
  member.assigned = 0;
  member.control().busy = Busy::no;
  ++member.processes;
  deliver_assignment(member);
}

void Supervisor::assign(NodeId node, const Assignment& assignment, RegionPtr region, Buffer snapshot) {
  Member& member = members_.at(node);
  member.undelivered = {assignment, std::move(region), std::move(snapshot)};
  deliver_assignment(member);
}

// An assignment is given to one process only. If that dies, its cell is broken.
void Supervisor::deliver_assignment(Member& member) {
  if (!member.process || !member.undelivered) return;
  member.process->assign(member.undelivered->assignment, member.undelivered->region, member.undelivered->snapshot);
  member.assigned = member.undelivered->assignment.generation;
  if (const Round cut = member.undelivered->assignment.cut; cut > member.deaths.cut) member.deaths = {cut};
  member.hangs.start_from(member.undelivered->assignment.cut);
  member.undelivered.reset();
}

void Supervisor::bury(NodeId node, const NodeExit& exit) {
  Member& member = members_.at(node);
  const std::string& name = graph_->nodes[node].name;
  const Round round = member.control().round;
  spdlog::warn("node {} died in round {}: {}", name, round, exit.message);
  if (exit.cause == NodeExit::Cause::shortage) {
    const std::string reason =
        fmt::format("node {} lacks memory or descriptors in round {}: {}", name, round, exit.message);
    member.process.reset();
    member.wanted = false;                                // Until the next generation.
    if (member.assigned == 1 && round > 0) on_broken(1);  // It did start, so this is no graph that cannot.
    return on_shortage({Shortage::Of::stage, node, round, reason});
  }
  std::string failure = exit.cause == NodeExit::Cause::nondeterminism ? exit.message : "";
  if (exit.cause == NodeExit::Cause::crashed) {
    if (member.crashes.round != round) member.crashes = {round};
    if (++member.crashes.count >= kMostCrashes) {
      failure = fmt::format("node {} crashed {} times in round {}: {}", name, kMostCrashes, round, exit.message);
    }
  }
  member.process.reset();
  member.wanted = failure.empty();
  using Kind = FailureCause::Kind;
  const Kind kind = exit.cause == NodeExit::Cause::crashed ? Kind::crash : Kind::nondeterminism;
  if (!failure.empty()) return on_failure(failure, {kind, node, round});
  back_off(member);
  on_broken(member.assigned);
}

// As when the kernel kills a stage for its memory in the same place every time. Each death holds up the whole run.
void Supervisor::back_off(Member& member) {
  member.deaths.round = std::max(member.deaths.round, member.control().round.load());
  if (++member.deaths.count <= kFreeDeaths) return start_soon();
  const Duration pause = kFirstPause * (1 << std::min(member.deaths.count - kFreeDeaths - 1, kMostDoublings));
  member.start_at = loop_.now() + pause;
  loop_.after(pause, life_.guard([this] { start_soon(); }));
}

void Supervisor::watch_work(Member& member) {
  const ControlBlock& control = member.control();
  const bool runs = member.process && member.frozen_checks == 0 && member.assigned != 0;
  const Busy busy = runs ? control.busy.load() : Busy::no;
  const Busy before = std::exchange(member.checked_busy, busy);
  const bool same_round = std::exchange(member.checked_round, control.round) == control.round;
  if (busy != Busy::no && busy == before && same_round) return void(++member.busy_checks);
  if (runs && before != Busy::stepping)
    member.most_checks_outside_step = std::max(member.most_checks_outside_step, member.busy_checks);
  member.busy_checks = 0;
}

// A round may take as long as it likes, so only one that takes far longer than the node's others counts, and the next
// process gets more time for it, and for the rounds on the way there. Likewise for making a stage, and for its state.
double Supervisor::patience_s(NodeId node, const Member& member) const {
  const ControlBlock& control = member.control();
  const double usual_s = control.capacity > 0 ? 1 / control.capacity : kUnknownRoundS;
  double first_s = std::max(kLeastSpinS, kLongestOverUsual * usual_s);
  int tries = 0;
  if (member.checked_busy == Busy::stepping) {
    for (const auto& [round, count] : member.hangs.in_rounds)
      tries = std::max<int>(tries, round >= member.checked_round ? count : 0);
  } else {
    first_s = std::max(first_s, 4 * member.most_checks_outside_step * to_seconds(kFrozenCheckPeriod));
    first_s += static_cast<double>(graph_->nodes[node].state_bytes) / kSlowestStateBytesPerS;
    tries = member.hangs.outside_step;
  }
  return std::ldexp(first_s, 2 * tries);
}

void Supervisor::replace_stuck(NodeId node, Member& member) {
  const int seconds = std::exchange(member.busy_checks, 0);
  const Busy busy = std::exchange(member.checked_busy, Busy::no);
  if (busy == Busy::stepping) {
    const int earlier = member.hangs.in_rounds[member.checked_round]++;
    if (member.crashes.round != member.checked_round) member.crashes = {member.checked_round};
    member.crashes.count = std::max(member.crashes.count, earlier);
    return bury(node, {NodeExit::Cause::crashed, fmt::format("it did not finish the round in {} s", seconds)});
  }
  const char* work = busy == Busy::making   ? "making its stage"
                     : busy == Busy::saving ? "saving its state"
                                            : "restoring its state";
  const std::string message = fmt::format("it did not finish {} in {} s", work, seconds);
  if (++member.hangs.outside_step < kMostCrashes) return bury(node, {NodeExit::Cause::killed, message});
  member.process.reset();
  member.wanted = false;
  on_failure(fmt::format("node {} was stuck {} times: {}", graph_->nodes[node].name, kMostCrashes, message), {});
}

void Supervisor::replace_frozen() {
  for (auto& [node, member] : members_) {
    member.frozen_checks = member.process && member.process->frozen() ? member.frozen_checks + 1 : 0;
    if (member.frozen_checks >= kMostFrozenChecks) bury(node, {NodeExit::Cause::killed, "it was frozen for too long"});
    watch_work(member);
    if (member.busy_checks * to_seconds(kFrozenCheckPeriod) >= patience_s(node, member)) replace_stuck(node, member);
  }
}

void Supervisor::allow_cuts(NodeId node, Round period, Round limit) {
  ControlBlock& control = members_.at(node).control();
  control.cut_period = period;
  control.cut_limit = limit;
}

void Supervisor::set_feed_lag(NodeId node, std::int64_t lag_ns) { members_.at(node).control().feed_lag_ns = lag_ns; }

Round Supervisor::slowest_round() const {
  Round slowest = kForever;
  for (const auto& [node, member] : members_) slowest = std::min(slowest, member.control().round.load());
  return slowest;
}

std::optional<Round> Supervisor::round_of(NodeId node, Generation generation) const {
  const ControlBlock& control = members_.at(node).control();
  return control.generation >= generation ? std::optional(control.round.load()) : std::nullopt;
}

FingerprintRing Supervisor::fingerprints_of(NodeId node) const {
  return {*members_.at(node).memory, is_audited(*graph_, node), stretches_of(node)};
}

Snapshot Supervisor::unfinished_record(NodeId node, StretchId id) const {
  const StretchId stretch = stretches_of(node).containing(members_.at(node).control().round);
  return make_record(id, node, fingerprints_of(node).begin_record(stretch));
}

std::vector<NodeReport> Supervisor::report() {
  std::vector<NodeReport> reports;
  reports.reserve(members_.size());
  for (auto& [node, member] : members_) {
    const ControlBlock& control = member.control();
    member.speed.note(control.round, loop_.now());
    reports.push_back({node, member.process || !member.wanted ? member.last_pid : 0, member.processes,
                       control.generation, control.round, control.ticks, control.stalled_ticks, member.speed.rate(),
                       control.capacity, control.hold, control.held_by, member.frozen_checks > 0});
    reports.back().steering = control.steering;
    if (!member.hangs.empty()) reports.back().hangs = member.hangs;
    const bool has_got_on = member.process && control.round > member.deaths.round;
    if (member.deaths.count > kFreeDeaths && !has_got_on) reports.back().deaths = member.deaths.count;
  }
  return reports;
}

}  // namespace tidelock
