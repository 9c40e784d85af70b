// The life of an archive worker's process. See archive/worker_messages.hpp.
#pragma once

#include "linux/cluster/cluster_location.hpp"

namespace tidelock {

// Returns only if it is unable.
void work_on_archive(ClusterLocation cluster);

}  // namespace tidelock
