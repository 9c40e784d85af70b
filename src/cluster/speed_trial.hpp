// When a cluster's machines measure their networks together. Agents and the coordinator judge by the same map.
#pragma once

#include <set>

#include "cluster/cluster_map.hpp"

namespace tidelock {

// Among fewer, a run needs nearly every machine anyway, so it would only start later.
inline constexpr std::size_t kFewestHostsToTry = 12;

// The machines that are up and take work; none if they are on too few hosts.
inline std::vector<MachineId> machines_to_try(const ClusterRecord& cluster) {
  std::vector<MachineId> ids;
  std::set<HostId> hosts;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const Machine& machine = cluster.machines[id];
    if (!machine.up || machine.cores == 0 || cluster.standing(id) != Standing::in_service) continue;
    ids.push_back(id);
    hosts.insert(machine.host);
  }
  return hosts.size() >= kFewestHostsToTry ? ids : std::vector<MachineId>{};
}

// Whether that run is about to be placed, on a cluster that is large enough.
inline bool calls_for_a_speed_trial(const Plan& plan, const ClusterRecord& cluster) {
  const auto up = static_cast<std::size_t>(std::ranges::count(cluster.machines, true, &Machine::up));
  return plan.state == RunState::starting && plan.options.is_original() && up >= plan.options.machines &&
         !machines_to_try(cluster).empty();
}

}  // namespace tidelock
