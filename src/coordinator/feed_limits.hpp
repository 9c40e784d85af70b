// With a retention, room is freed only as the graph reads its input and saves outputs and checkpoints. A feed that
// filled the disks with rounds that the graph has yet to read would stop that for good. So each may go only as far
// ahead of the graph as leaves room for those. A limit stands while nobody coordinates, since nothing is trimmed then.
#pragma once

#include "coordinator/run_steering.hpp"

namespace tidelock {

// By open feed: the round before which its head must stop for now. Also without a retention, which may yet be given.
std::map<LogId, Round> feed_limits(const Plan& plan, const RunSteering& run, const RunReports& reports);

}  // namespace tidelock
