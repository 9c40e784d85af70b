// How often the coordinator gives its pulse, and how long the others wait for it. Both go by the map alone, since that
// is all that a machine which is cut off shares with the coordinator.
#pragma once

#include "cluster/cluster_map.hpp"

namespace tidelock {

inline constexpr Duration kPulsePeriod = 100ms;
inline constexpr Duration kPulsePatience = 350ms;
inline constexpr Duration kQuickPulsePeriod = 45ms;
inline constexpr Duration kPulsePatienceIfGone = 70ms;  // Only with a quick pulse.

// Its death would then stop nodes on other machines, which wait for its successor.
inline bool coordinator_shares_a_graph(const ClusterMap& map) {
  const MachineId coordinator = map.find_machine(map.coordinator.name);
  return std::ranges::any_of(map.runs, [&](const auto& run) {
    const Plan& plan = run.second;
    const std::size_t its_nodes = std::ranges::count(plan.placement, coordinator);
    return plan.computes() && its_nodes > 0 && its_nodes < plan.placement.size();
  });
}

inline Duration pulse_period(const ClusterMap& map) {
  return coordinator_shares_a_graph(map) ? kQuickPulsePeriod : kPulsePeriod;
}

}  // namespace tidelock
