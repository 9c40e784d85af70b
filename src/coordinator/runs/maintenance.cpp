#include "coordinator/runs/maintenance.hpp"

#include <fmt/format.h>
#include "core/suggest.hpp"

namespace tidelock {

std::string set_standing(const std::string& name, Standing standing, ClusterRecord& cluster) {
  std::vector<std::string> names;
  std::size_t others = 0;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const Machine& machine = cluster.machines[id];
    names.push_back(machine.name);
    others +=
        machine.name != name && machine.up && machine.cores > 0 && cluster.standing(id) == Standing::in_service ? 1 : 0;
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
  run.steering()->rebalance(request, plan, reports);
}

void hand_over_if_better(ClusterRecord& cluster, const FailureDetector& detector) {
  const MachineId self = cluster.find_machine(cluster.coordinator.name);
  if (self == kNoMachine || self >= detector.listed()) return;
  const bool is_set_aside =
      detector.roll().is_excluded_as(self, Exclusion::Cause::cut_off) || cluster.percent_kept(self) < 100;
  if (!detector.is_alive(self) && !is_set_aside) return;
  const bool is_hard_to_reach = detector.most_are_far(cluster);
  const auto fitness = [&](MachineId id) {
    if (is_hard_to_reach ? id == self : detector.is_far(id)) return 0;
    const bool dedicated = cluster.machines[id].cores == 0 && cluster.standing(id) == Standing::in_service;
    if (!detector.is_alive(id) || detector.seems_deaf(id) || cluster.percent_kept(id) == 0) return 0;
    return dedicated && (id == self || detector.settled(id)) ? 2 : static_cast<int>(detector.takes_work(id));
  };
  MachineId best = self;
  const std::size_t known = detector.listed();  // A disk's plan may have brought others in this very step.
  for (MachineId id = 0; id < known; ++id) best = fitness(id) > fitness(best) ? id : best;
  if (best != self) cluster.coordinator = cluster.machines[best];
}

}  // namespace tidelock
