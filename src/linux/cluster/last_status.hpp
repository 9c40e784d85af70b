// The status of a run in a folder whose cluster is not running.
#pragma once

#include "linux/cluster/cluster_location.hpp"

namespace tidelock {

// By whoever watched the run until its cluster ended.
void save_last_status(const std::string& dir, const Status& status);
// What the machines' folders show now, with the counts of the last that was saved. Throws Failure or BadInput.
Status load_last_status(const ClusterLocation& cluster);
// Before the folder's agents start. Any of those counts may have been shown, so the machines are to recall them.
void keep_last_counts(const std::string& dir);

}  // namespace tidelock
