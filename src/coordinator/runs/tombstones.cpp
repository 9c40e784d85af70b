#include "coordinator/runs/tombstones.hpp"

namespace tidelock {

bool is_tombstone_safe(const IndexEntry& entry, const ClusterRecord& cluster) {
  int found = 0;
  for (MachineId id = 0; id < cluster.machines.size() && found < 2; ++id) {
    const auto disturbed = cluster.disturbed_at.find(id);
    const bool is_undisturbed = disturbed == cluster.disturbed_at.end() || disturbed->second <= entry.checked_at;
    found += cluster.standing(id) == Standing::in_service && entry.holders.contains(id) && is_undisturbed ? 1 : 0;
  }
  return found == 2;
}

}  // namespace tidelock
