// What an operator does to machines: drain one, put it back, forget it, or spread the work afresh.
//
// None of it has a protocol of its own. Steering treats a drained machine as a dead one that still answers, so its work
// moves by the paths that every failure takes, without the wait to notice a failure.
#pragma once

#include "coordinator/runs/open_run.hpp"

namespace tidelock {

// Changes `cluster` as asked. Returns why not, or nothing.
std::string set_standing(const std::string& name, Standing standing, ClusterRecord& cluster);

// Spreads the run afresh, once that would take only one rewind.
void rebalance(std::uint64_t request, Plan& plan, const RunReports& reports, const OpenRun& run);

// Names another coordinator, if the present one is being drained, or a machine that only coordinates is up.
void hand_over_if_better(ClusterRecord& cluster, const FailureDetector& detector);

}  // namespace tidelock
