#include "coordinator/maintenance.hpp"

#include <fmt/format.h>
#include "coordinator/tombstones.hpp"
#include "core/suggest.hpp"

namespace tidelock {
namespace {

std::string needed_by(const Plan& plan, MachineId machine, const RunReports& reports, const RunSteering* run) {
  for (const LogLayout& log : plan.logs) {
    if (log.tail.as_segment().is_held_by(machine)) return log.title();
    if (log.is_held_by(machine)) return "old rounds of " + log.title();
  }
  if (!plan.has_started()) return {};
  if (run == nullptr || !reports.all_in()) return "work that is still being counted";
  if (run->cuts().needs_leavers() && run->cuts().holders().contains(machine)) return "checkpoints";
  if (run->stretches().holders().contains(machine)) return "kept checkpoints";
  if (!plan.computes()) return {};
  for (NodeId node = 0; node < plan.placement.size(); ++node) {
    if (plan.placement[node] == machine) return "node " + run->graph().nodes[node].name;
  }
  const auto restoring = [&](MachineId id) {
    return reports.latest(id) == nullptr || reports.latest(id)->started != plan.generation;
  };
  return reports.latest(machine) != nullptr && std::ranges::any_of(plan.placement, restoring) ? "checkpoints" : "";
}

}  // namespace

std::string set_standing(const std::string& name, Standing standing, ClusterRecord& cluster) {
  std::vector<std::string> names;
  std::size_t others = 0;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const Machine& machine = cluster.machines[id];
    names.push_back(machine.name);
    others += machine.name != name && machine.up && cluster.standing(id) == Standing::in_service ? 1 : 0;
  }
  const MachineId id = cluster.find_machine(name);
  if (id == kNoMachine) return fmt::format("the cluster has no machine '{}'; {}", name, suggest(name, names));
  if (standing > Standing::forgotten) return "this tidelock does not know that standing";
  if (standing == Standing::drained && others < 2) {
    return fmt::format("everything is saved on two machines, and without {} there would be {}; add one first", name,
                       others);
  }
  if (standing == Standing::forgotten && cluster.machines[id].up) {
    return fmt::format("machine {} is up, and would be back in service at once; drain it and stop its agent first",
                       name);
  }
  cluster.standings[id] = standing;
  if (standing == Standing::in_service) cluster.standings.erase(id);
  return {};
}

// Nodes go home only to a settled machine, so moving sooner would cost a second rewind.
void rebalance(std::uint64_t request, Plan& plan, const RunReports& reports, const OpenRun& run) {
  if (plan.rebalance == request || run.steering() == nullptr || reports.workers() < 2 || !reports.all_in()) return;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (reports.takes_work(id) && !reports.settled(id)) return;
  }
  plan.rebalance = request;
  run.steering()->rebalance(plan, reports);
}

void hand_over_if_better(ClusterRecord& cluster, const FailureDetector& detector) {
  const MachineId self = cluster.find_machine(cluster.coordinator.name);
  if (self == kNoMachine) return;
  const bool is_set_aside = detector.partitions().set_aside().contains(self) || cluster.stragglers.contains(self);
  if (!detector.is_alive(self) && !is_set_aside) return;
  const auto fitness = [&](MachineId id) {
    const bool dedicated = cluster.machines[id].cores == 0 && cluster.standing(id) == Standing::in_service;
    if (!detector.is_alive(id) || detector.partitions().seems_deaf(id)) return 0;
    return dedicated && (id == self || detector.settled(id)) ? 2 : static_cast<int>(detector.takes_work(id));
  };
  MachineId best = self;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) best = fitness(id) > fitness(best) ? id : best;
  if (best != self) cluster.coordinator = cluster.machines[best];
}

std::string needed_for(MachineId machine, const ClusterMap& map, const FailureDetector& detector, const OpenRuns& runs,
                       const RunIndex& index) {
  if (map.coordinator.name == map.machines[machine].name) return "coordinating";
  if (map.phase != Phase::normal) return "the recovery";
  for (const auto& [id, plan] : map.runs) {
    const RunSteering* steering = runs.contains(id) ? runs.at(id).steering() : nullptr;
    const RunReports reports(detector, map, id);
    if (plan.state == RunState::deleted && !is_tombstone_safe(plan, map, reports))
      return "the deletion of run " + plan.name;
    const std::string what = needed_by(plan, machine, reports, steering);
    if (!what.empty()) return fmt::format("{} in run {}", what, plan.name);
  }
  if (!index.ready()) return "runs that are still being counted";
  for (const auto& [id, entry] : index.entries()) {
    if (map.runs.contains(id)) continue;
    if (entry.state == RunState::deleted) {
      if (is_tombstone_safe(entry, map)) continue;
      return "the deletion of run " + entry.name;
    }
    const bool unchecked = entry.checked_at < map.history.recovered_at;  // Who has its checkpoints is not known.
    if (unchecked || entry.is_held_by(machine)) return "run " + entry.name;
  }
  return {};
}

}  // namespace tidelock
