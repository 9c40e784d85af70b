// What each machine is believed to deliver, from what its agent has measured.
//
// Only a machine at which work has waited has shown its limit. Any other is taken to be as fast as is usual, or
// somewhat faster than it has been. While no machine has shown a limit, nothing is known of any.
#pragma once

#include "cluster/cluster_map.hpp"
#include "coordinator/health/roll.hpp"
#include "graph/account.hpp"

namespace tidelock {

struct Speed {
  Wire wire;
  double share_of_cores = 1;     // That its host really gives it.
  bool has_shown_limit = false;  // Of its network.
  bool network_is_full = false;  // Just now.
  bool cores_are_full = false;
};

// By machine. Machines that all have one address share everything, and so do not differ.
std::vector<Speed> believed_speeds(const ClusterRecord& cluster, const Roll& roll);

}  // namespace tidelock
