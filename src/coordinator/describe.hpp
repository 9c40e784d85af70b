// How one run stands, for status and for deciding when to close it.
#pragma once

#include "cluster/status.hpp"
#include "coordinator/open_run.hpp"
#include "coordinator/working_set.hpp"

namespace tidelock {

// Adds to a status that has the machines.
void describe_run(const Plan& plan, const RunReports& reports, const OpenRun& run, Status& status);

// Whether every machine that is up has said what it holds of the run.
bool has_read_disks(const Plan& plan, const RunReports& reports);
// Whether a machine that has just come is still reading a disk that may raise the count of a log whose end is in doubt.
bool awaits_a_count(const Plan& plan, const RunReports& reports);

// In all of these, `run` is null if it is not being steered.

// Whether its own status would find nothing wrong with what it has saved.
bool is_redundant(const Plan& plan, const RunReports& reports, const OpenRun* run);
Checkup examine(const Plan& plan, const RunReports& reports, const OpenRun* run);

// What its logs take on all disks together.
std::uint64_t bytes_of(const Plan& plan, const OpenRun* run);

}  // namespace tidelock
