// The few peers that watch a machine. It speaks to them often whatever its nodes do, and they tell the coordinator when
// it stops. So that costs the same, and is noticed as soon, in a cluster of any size.
#pragma once

#include <map>

#include "core/machine.hpp"

namespace tidelock {

inline constexpr std::size_t kWatchers = 8;

// In other racks where it can, since a rack falls silent together. Otherwise by a lot that both of a pair draw alike,
// so the duty is spread evenly, and two machines mostly watch each other.
std::vector<MachineId> choose_watchers(MachineId self, const std::string& rack,
                                       const std::map<MachineId, Machine>& peers);

}  // namespace tidelock
