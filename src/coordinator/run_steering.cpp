#include "coordinator/run_steering.hpp"

#include "coordinator/catch_up.hpp"
#include "coordinator/evidence.hpp"
#include "graph/placement.hpp"

namespace tidelock {
namespace {

constexpr Duration kTrimPeriod = 2s;
constexpr Duration kHolderGrace = 1s;        // Holders that are merely restarting are back by then.
constexpr Duration kStragglerGrace = 300ms;  // For nodes on which the last saved round did not depend.

std::vector<Candidate> candidates(const Plan& plan, const FailureDetector& detector) {
  std::vector<Candidate> machines;
  machines.reserve(plan.machines.size());
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const Machine& machine = plan.machines[id];
    const std::string host = machine.address.substr(0, machine.address.rfind(':'));
    machines.push_back({machine.name, machine.cores, detector.takes_work(id), host});
  }
  return machines;
}

}  // namespace

RunSteering::RunSteering(Loop& loop, std::shared_ptr<const Graph> graph, Progress progress)
    : loop_(loop), graph_(std::move(graph)), progress_(std::move(progress)), cuts_(loop, graph_) {}

void RunSteering::steer(Plan& plan, const FailureDetector& detector) {
  if (plan.state == RunState::starting && detector.alive() >= plan.options.machines && detector.workers() >= 2)
    start(plan, detector);
  if (plan.placement.empty()) return;
  progress_.update(plan, *graph_, detector);
  weigh_evidence(plan, *graph_, cuts_.shape(), detector, progress_);
  cuts_.update(plan, detector, progress_);
  if (detector.workers() < 2) return;  // Nothing can be saved on one machine.

  follow_catch_up(plan, *graph_, detector, progress_);
  if (plan.state == RunState::running) heed_reports(plan, detector);
  if (plan.state == RunState::running && finished(plan)) plan.state = RunState::done;
  if (plan.state == RunState::running) rewind_if_needed(plan, detector);
  if (!plan.ended()) trim(plan, detector);  // What is left then stays put, to be exported.
  LogSteering logs(plan, *graph_, detector, progress_);
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    std::erase_if(plan.logs[log].abandoned, [&](const Abandoned& tail) { return forced_.contains({log, tail.epoch}); });
    logs.steer(log, remedy_for(plan, log));
  }
}

Remedy RunSteering::remedy_for(const Plan& plan, LogId log) {
  const Tail& tail = plan.logs[log].tail;
  if (forced_.contains({log, tail.epoch})) return Remedy::accept_loss;
  if (tail.state == TailState::open || graph_->is_feed(log)) return closed_since_.erase(log), Remedy::wait;
  const Time closed_since = closed_since_.try_emplace(log, loop_.now()).first->second;
  const bool can_replay = plan.state == RunState::running && cuts_.usable(cuts_.shape().part[graph_->log(log).node]);
  const bool complete = progress_.committed(log) >= plan.options.rounds;
  return (can_replay || complete) && loop_.now() - closed_since >= kHolderGrace ? Remedy::catch_up : Remedy::wait;
}

void RunSteering::start(Plan& plan, const FailureDetector& detector) const {
  const std::vector<Candidate> machines = candidates(plan, detector);
  plan.placement = plan.home = place(*graph_, machines, {});
  LogSteering(plan, *graph_, detector, progress_).open_all(place_backups(*graph_, machines, plan.placement));
  plan.state = RunState::running;
  if (!plan.options.replay) return;

  // As far as the logs are concerned, the rounds before a replay's checkpoint have been trimmed.
  const CutShape& shape = cuts_.shape();
  std::vector<Round> cuts = plan.options.replay->cuts;
  cuts.resize(shape.parts);
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const NodeId node = graph_->log(log).node;
    plan.logs[log].trimmed = plan.logs[log].tail.first = shape.round_at(node, cuts[shape.part[node]]);
  }
}

// Nodes go to their new homes as they would after a repair. A log that would be far from its node is closed, to reopen
// beside it.
void RunSteering::rebalance(Plan& plan, const FailureDetector& detector) const {
  plan.home = place(*graph_, candidates(plan, detector), {});
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    Tail& tail = plan.logs[log].tail;
    const bool beside = std::ranges::count(tail.pair, plan.home[graph_->log(log).node], &Holder::machine) > 0;
    if (tail.state == TailState::open && !beside) tail.state = TailState::sealing;
  }
}

void RunSteering::heed_reports(Plan& plan, const FailureDetector& detector) const {
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const Report* report = detector.latest(id);
    if (report == nullptr) continue;
    plan.halted |= report->broken == plan.generation;
    if (!report->failure.empty() && report->submission == plan.submission) {
      plan.state = RunState::failed;
      plan.failure = report->failure;
    } else if (!report->shortage.empty() && plan.generation == 1 && !plan.halted) {
      // A graph that cannot even start does not fit. A shortage that comes later may pass, and is waited out.
      plan.state = RunState::failed;
      plan.failure = "machine " + plan.machines[id].name + ": " + report->shortage;
    }
  }
}

// Nodes stay where they are, or go home once home has been up for a while. The rest have lost their machine.
std::vector<MachineId> RunSteering::placement_now(Plan& plan, const FailureDetector& detector) const {
  std::vector<MachineId> keep = plan.placement;
  for (NodeId node = 0; node < keep.size(); ++node) {
    const std::string& pin = graph_->nodes[node].machine;
    if (!pin.empty() && plan.machines[plan.home[node]].name != pin && plan.find_machine(pin) != kNoMachine) {
      plan.home[node] = plan.find_machine(pin);
    }
    const MachineId home = plan.home[node];
    if (detector.takes_work(home) && (detector.settled(home) || plan.halted)) keep[node] = home;
    if (!plan.machines[keep[node]].up || detector.is_leaving(keep[node])) keep[node] = kNoMachine;
  }
  return keep;
}

void RunSteering::rewind_if_needed(Plan& plan, const FailureDetector& detector) const {
  std::vector<MachineId> placement = placement_now(plan, detector);
  if (!plan.halted && !cuts_.wants_rewind() && placement == plan.placement) return;
  // A machine that has not spoken yet may have the best cut, or may be dead too.
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (plan.machines[id].up && detector.latest(id) == nullptr) return;
  }
  std::vector<Round> cuts;
  for (PartId part = 0; part < cuts_.shape().parts; ++part) {
    if (!cuts_.usable(part)) return;
    cuts.push_back(*cuts_.usable(part));
  }
  if (std::ranges::count(placement, kNoMachine) > 0) placement = place(*graph_, candidates(plan, detector), placement);

  plan.processes = progress_.processes;
  for (std::uint32_t& count : plan.processes) count = std::max(count, std::min(plan.generation, 1U));
  plan.placement = std::move(placement);
  plan.cuts = std::move(cuts);
  plan.halted = false;
  ++plan.generation;
  if (plan.origin_unix_ns == 0) {
    const double rate = plan.options.clock.rate;
    const auto first = static_cast<double>(std::ranges::min(plan.cuts));
    plan.origin_unix_ns = (loop_.unix_time() - (rate > 0 ? from_seconds(first / rate) : 0ns)).count();
  }
}

// The present generation may have started before the safe cut, if that became usable only after the rewind.
Round RunSteering::round_now(const Plan& plan, NodeId node) const {
  const NodeReport& report = progress_.nodes[node];
  if (report.generation == plan.generation) return report.round;
  return plan.cuts.empty() ? 0 : plan.cuts[cuts_.shape().part[node]];
}

// Input from the safe cut on is what a rewind replays, so it stays whatever the retention setting says.
// So does input that its node has yet to read, or that its writer may yet resend, to be compared.
void RunSteering::trim(Plan& plan, const FailureDetector& detector) {
  if (plan.options.retain == kForever) return;
  if (loop_.now() >= trim_turn_ends_) {
    trim_turn_ends_ = loop_.now() + kTrimPeriod;
    trimmed_before_turn_.clear();
    for (const LogLayout& log : plan.logs) trimmed_before_turn_.push_back(log.trimmed);
  }
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    // Once in each turn, which spares etcd. A log that is recovering as the turn begins does not miss it.
    if (plan.logs[log].trimmed > trimmed_before_turn_.at(log)) continue;
    const PartId part = cuts_.shape().part[graph_->log(log).node];
    const Round committed = progress_.committed(log);
    Round unwanted = committed - std::min(committed, plan.options.retain);
    if (graph_->is_feed(log)) {
      const Holding* head = detector.holding(plan.logs[log].tail.pair[0].machine, log);
      unwanted = std::min(unwanted, head == nullptr ? 0 : head->heard);
      unwanted = std::min(unwanted, round_now(plan, graph_->log(log).node));
    }
    plan.logs[log].trimmed = std::max(plan.logs[log].trimmed, std::min(unwanted, cuts_.needed_from(part)));
  }
}

bool RunSteering::finished(const Plan& plan) {
  const Round end = plan.options.rounds;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    if (!plan.logs[log].is_feed && progress_.committed(log) < end) return saved_at_.reset(), false;
  }
  if (std::ranges::min(progress_.furthest) >= end) return true;
  if (!saved_at_) saved_at_ = loop_.now();
  return !graph_->outputs.empty() && loop_.now() - *saved_at_ > kStragglerGrace;
}

std::string apply_request(const Request& request, Plan& plan) {
  if (request.verb == Verb::stop && !plan.ended() && plan.run != 0) plan.state = RunState::stopped;
  if (request.verb != Verb::submit || request.submission == plan.submission) return {};
  // It would start a new observation in the old one's folders.
  if (request.submission == plan.run || request.submission == 0) return "a later submission has overtaken this one";

  const bool same = plan.graph == request.graph && plan.options.synthetic == request.options.synthetic &&
                    plan.options.replay == request.options.replay;
  const bool finished = plan.state == RunState::done || plan.state == RunState::failed;
  if (plan.run == 0 || (!request.same_run_only && (same ? finished : plan.ended()))) {
    Plan fresh;
    fresh.run = request.submission;
    fresh.machines = std::move(plan.machines);
    fresh.standings = std::move(plan.standings);
    fresh.coordinator = plan.coordinator;
    fresh.graph = request.graph;
    plan = std::move(fresh);
  } else if (!same) {
    const char* other = plan.graph == request.graph ? "this graph with other feeds" : "another graph";
    return request.same_run_only
               ? std::string("that folder holds a run of ") + other + "; choose another --dir"
               : std::string("the cluster is running ") + other + "; end that with `tidelock stop` first";
  }
  const bool unchanged = plan.options.rounds == request.options.rounds && plan.options.clock == request.options.clock;
  if (!unchanged || plan.state != RunState::running) {
    plan.state = plan.placement.empty() ? RunState::starting : RunState::running;
    plan.halted = true;
    plan.origin_unix_ns = 0;
    plan.failure.clear();
  }
  plan.submission = request.submission;
  plan.options = request.options;
  return {};
}

}  // namespace tidelock
