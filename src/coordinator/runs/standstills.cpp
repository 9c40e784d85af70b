#include "coordinator/runs/standstills.hpp"

#include <numeric>

#include "cluster/grace.hpp"

namespace tidelock {
namespace {

using Of = Standstill::Of;
using Readings = std::vector<Standstills::Reading>;

constexpr Duration kReadingPeriod = 250ms;
constexpr double kLeastShareOfRate = 0.9;
constexpr int kThrottledSaving = 16;  // Times as long as a checkpoint takes on idle disks.

void read_logs(const Plan& plan, const RunReports& reports, Readings& readings) {
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const Tail& tail = plan.logs[log].tail;
    const Holding* head = tail.state == TailState::open ? reports.holding(tail.head(), log) : nullptr;
    if (head == nullptr || head->synced_end <= head->committed) continue;
    readings.push_back({{Of::log, log, tail.head()}, log, head->committed});
    const auto is_slow = [&](const Member& member) { return reports.is_slow_to_receive(member.machine, tail.head()); };
    const auto slow = std::ranges::find_if(tail.ensemble.members, is_slow);
    if (slow == tail.ensemble.members.end() || !plan.options.is_original() || plan.clock().rate == 0) continue;
    readings.push_back(
        {{Of::slow_log, log, slow->machine}, log, head->committed, kLeastShareOfRate * plan.clock().rate});
  }
}

// The parts that wait for a feed, for their clocks or for other runs.
std::set<PartId> parts_at_rest(const Plan& plan, const RunSteering& run) {
  const Graph& graph = run.graph();
  const std::vector<NodeReport>& nodes = run.progress().nodes;
  const std::vector<PartId>& parts = run.cuts().shape().part;
  std::set<PartId> resting;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].hold == Hold::clock || nodes[node].hold == Hold::ceiling) resting.insert(parts[node]);
  }
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const NodeId node = graph.log(feed).node;
    if (nodes[node].round >= run.progress().committed(feed) && nodes[node].round < plan.end_of(node))
      resting.insert(parts[node]);
  }
  return resting;
}

void read_graph(const Plan& plan, const RunSteering& run, Readings& readings) {
  const std::set<PartId> resting = parts_at_rest(plan, run);
  if (plan.halted || (plan.clock().pacing == Pacing::barrier && !resting.empty())) return;
  const std::vector<NodeReport>& nodes = run.progress().nodes;
  const auto round_of = [&](NodeId node) {
    return nodes[node].round < plan.end_of(node) ? nodes[node].round : kForever;
  };
  const Duration round_time = plan.clock().rate > 0 ? from_seconds(std::min(1 / plan.clock().rate, 1e6)) : 0s;
  for (PartId part = 0; part < run.cuts().shape().parts; ++part) {
    const NodeId last = std::ranges::min(run.cuts().nodes_of(part), {}, round_of);
    if (resting.contains(part) || round_of(last) == kForever) continue;
    Round rounds = 0;
    for (const NodeId node : run.cuts().nodes_of(part)) rounds += nodes[node].round;
    readings.push_back({{Of::graph, last, plan.placement[last]}, part, rounds, 0, 2 * round_time});
  }
}

void read_checkpoints(const Plan& plan, const CutKeeper& cuts, Readings& readings) {
  for (PartId part = 0; part < cuts.shape().parts; ++part) {
    const std::optional<NodeId> node = cuts.least_saved(part);
    if (!node) continue;
    const Duration usual = kThrottledSaving * cuts.time_to_save(part);
    readings.push_back({{Of::checkpoint, *node, plan.placement[*node]}, part, cuts.safe(part), 0, usual});
  }
}

void read_trim(const Plan& plan, const Plan& next, const RunReports& reports, std::span<const Round> on_disks,
               Readings& readings) {
  const auto trimmed_in = [](const Plan& version) {
    Round rounds = 0;
    for (const LogLayout& log : version.logs) rounds += log.trimmed;
    return rounds;
  };
  const MachineId coordinator = reports.cluster().find_machine(reports.cluster().coordinator.name);
  if (trimmed_in(next) > trimmed_in(plan) && coordinator != kNoMachine)
    readings.push_back({{Of::trim_order, 0, coordinator}, 0, trimmed_in(plan)});
  const Round saved = std::accumulate(on_disks.begin(), on_disks.end(), Round{0});
  for (MachineId id = 0; id < plan.machines.size() && trimmed_in(plan) > saved; ++id) {
    if (reports.can_write(id) && !reports.has_saved(id, plan.version.sequence))
      return readings.push_back({{Of::trim, 0, id}, 0, saved});
  }
}

}  // namespace

void Standstills::update(const Plan& plan, const Plan& next, const RunSteering& run, const RunReports& reports,
                         std::span<const Round> trimmed, Time now) {
  if (now < read_at_ + kReadingPeriod) return;
  // A pause of the coordinator is no standstill of the run.
  const Duration elapsed = now - std::max(read_at_, now - 2 * kReadingPeriod - 2 * plan.report_period());
  read_at_ = now;
  Readings readings;
  read_logs(plan, reports.lenient(), readings);
  if (plan.state == RunState::running && !plan.unproven && !plan.options.rerun) {
    read_graph(plan, run, readings);
    read_checkpoints(plan, run.cuts(), readings);
  }
  read_trim(plan, next, reports, trimmed, readings);

  const auto before = std::exchange(marks_, {});
  lasting_.clear();
  involved_.clear();
  for (const Reading& reading : readings) {
    Mark mark{reading.position};
    if (const auto last = before.find({reading.what.of, reading.subject}); last != before.end()) {
      const Mark standing{last->second.position, last->second.stood + elapsed};
      const auto owed = static_cast<Round>(reading.least_rate * to_seconds(standing.stood));
      if (reading.position >= standing.position && reading.position <= standing.position + owed) mark = standing;
    }
    marks_[{reading.what.of, reading.subject}] = mark;
    const Duration overdue = mark.stood - reading.usual - grace_for_logs(plan.logs.size());
    if (overdue >= kPatience / 4) involved_.insert(reading.what.machine);
    if (overdue >= kPatience) lasting_.push_back(reading.what);
  }
}

std::optional<Accusation> Standstills::accusation(const Plan& plan, const RunReports& reports) const {
  for (const auto& [of, log, member] : lasting_) {
    // A guest must cost its host nothing.
    if (of != Of::slow_log || plan.options.guest || reports.cluster().stragglers.contains(member)) continue;
    // All the networks may be that slow, so one machine after another is not tried.
    for (MachineId id = 0; id < plan.machines.size(); ++id) {
      if (id != member && (reports.is_doubted(id) || reports.cluster().stragglers.contains(id))) return std::nullopt;
    }
    for (MachineId spare = 0; spare < plan.machines.size(); ++spare) {
      if (reports.takes_work(spare) && !plan.logs[log].tail.ensemble.includes(spare))
        return Accusation{member, Symptom::network, 100};
    }
  }
  return std::nullopt;
}

}  // namespace tidelock
