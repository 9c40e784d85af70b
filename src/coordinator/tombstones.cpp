#include "coordinator/tombstones.hpp"

namespace tidelock {
namespace {

bool two_in_service(const ClusterRecord& cluster, const auto& has_it) {
  int found = 0;
  for (MachineId id = 0; id < cluster.machines.size() && found < 2; ++id)
    found += cluster.standing(id) == Standing::in_service && has_it(id) ? 1 : 0;
  return found == 2;
}

}  // namespace

bool is_tombstone_safe(const IndexEntry& entry, const ClusterRecord& cluster) {
  return two_in_service(cluster, [&](MachineId id) {
    const auto disturbed = cluster.disturbed_at.find(id);
    return entry.is_held_by(id) && (disturbed == cluster.disturbed_at.end() || disturbed->second <= entry.checked_at);
  });
}

bool is_tombstone_safe(const Plan& plan, const ClusterRecord& cluster, const RunReports& reports) {
  return two_in_service(cluster, [&](MachineId id) { return reports.has_saved(id, plan.version.sequence); });
}

}  // namespace tidelock
