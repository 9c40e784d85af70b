// What must hold between one map and the next. It is checked before every write to etcd, since a crash costs only time,
// and a wrong decision would be obeyed by every machine.
#pragma once

#include "cluster/cluster_map.hpp"

namespace tidelock {

// Throws BrokenInvariant.
void check_sequel(const ClusterMap& before, const ClusterMap& after);

}  // namespace tidelock
