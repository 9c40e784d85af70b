// Keeps every deletion on two disks. If the last that had it were replaced, an old etcd would bring the run back.
//
// Every machine that is up saves a tombstone while its run is open, so most have copies to spare. The run is opened
// again only when fewer than two of those machines can still be counted on.
#pragma once

#include "coordinator/runs/run_index.hpp"

namespace tidelock {

// Of a deleted run that is closed: whether two machines in service have had its tombstone, and not come or gone since.
bool is_tombstone_safe(const IndexEntry& entry, const ClusterRecord& cluster);

}  // namespace tidelock
