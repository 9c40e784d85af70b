// Puts into words how the runs stand. Nothing here decides whether they are safe; see coordinator/runs/needs.hpp.
#pragma once

#include "cluster/status.hpp"
#include "coordinator/runs/needs.hpp"

namespace tidelock {

// Adds to a status that has the machines.
void describe_run(const Plan& plan, const RunReports& reports, const OpenRun& run, const RunNeeds& needs,
                  Status& status);
// Adds the problems of all runs but the one that the status is about.
void describe_shared_feeds(const Plan& guest, const Plan& host, Status& status);
void describe_other_runs(const std::vector<RunNeeds>& runs, Status& status);
// What a machine is needed for, such as "feed dish of run dusk".
std::string describe(const Reliance& reliance, bool is_up);

// Those that are versions of one run.
void describe_forks(const std::vector<IndexEntry>& runs, Status& status);
// For a run that awaits disks; see coordinator/logs/proof.hpp.
std::string why_it_cannot_go_on(const Plan& plan, const Graph& graph, const ClusterRecord& cluster,
                                const std::string& next_name);
// Whether every machine that is up has said what it holds of the run.
bool has_read_disks(const Plan& plan, const RunReports& reports);
// Whether a machine that has just come is still reading a disk that may raise the count of a log whose end is in doubt.
bool awaits_a_count(const Plan& plan, const RunReports& reports);

}  // namespace tidelock
