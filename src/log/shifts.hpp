// Where each machine has a part of hundreds of feeds, a batch of each in every period would fill its loop with messages
// and syncs, however little they held. So there the feeds take turns: a period serves only one shift of them.
#pragma once

#include "log/layout.hpp"

namespace tidelock {

inline int shifts_for(const Directory& directory, const Ensemble& ensemble) {
  constexpr std::size_t kMostInAShift = 32;  // On one machine.
  constexpr std::size_t kMostShifts = 16;
  const std::size_t parts = directory.logs.size() * ensemble.members.size();
  const std::size_t machines = std::max<std::size_t>(1, directory.machines.size());
  return static_cast<int>(std::clamp<std::size_t>(parts / machines / kMostInAShift, 2, kMostShifts) - 1);
}

}  // namespace tidelock
