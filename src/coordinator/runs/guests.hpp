// What sets a guest's steering apart from any other run's. All of it reads the host's plan, and none of it changes
// that.
#pragma once

#include "coordinator/runs/run_steering.hpp"

namespace tidelock {

// One that is under way, or null.
const Plan* guest_of(RunId host, const ClusterMap& map);

// Each gives the reason, or nothing. A guest that is resumed may have a checkpoint in place of its first input.
std::string why_guest_is_refused(const RunOptions& options, const Plan& host, bool is_resumed);
std::string why_host_is_lost(const Plan& plan, const Plan& host);
// A guest can wait while a fork of its host is compared. Whatever else reads its input again cannot.
std::string why_input_is_in_doubt(const Plan& plan, const Plan& host);

// Whether its host has a fork that has yet to be compared with it, and whose input the guest may have read.
bool awaits_fork_check(const Plan& plan, const ClusterMap& map);

// Makes the logs of a guest that has just started begin where it does.
void share_feeds(Plan& plan, const Graph& graph, const CutShape& shape);
// Gives the guest its host's schedule, and notes which rounds of the shared feeds there still are. So its checkpoints
// are judged just as if it had trimmed them itself. Fails it if the host is lost.
void follow_host(Plan& plan, const Graph& graph, const CutShape& shape, const RunReports& reports, const Ties& ties,
                 Progress& progress);
// Raises `ends`, by the host's feed, to what the guest has surely read of the host's present history.
void add_input_read(const Plan& plan, const RunSteering& run, const RunReports& reports, const Plan& host,
                    std::map<LogId, Round>& ends);
// Lowers `firsts`, by the host's feed, to where the guest would go back to. `run` is null until it is being steered. A
// guest that has ended, or that trimming has overtaken, needs nothing.
void add_input_needed(const Plan& plan, const RunSteering* run, const Plan& host, std::map<LogId, Round>& firsts);
// For a guest with no checkpoint to go on from. Nothing while a machine that is away may have one.
std::string why_guest_fell_out(const Plan& plan, const Graph& graph, const CutKeeper& cuts, const Progress& progress,
                               bool none_missing);

// Those whose abandoned tails may have saved rounds from input that an operator has since given up. To catch up would
// put other bytes in their place, so they wait. If those machines bring such rounds back, the guest fails.
std::set<LogId> outputs_past_forced_ends(const Plan& plan, const Graph& graph, const Plan& host);

// Whether `host`, which has outlived that deletion, is known to have all that the guest has read of the deleted
// version.
bool has_input_of(const Plan& plan, const Graph& graph, const Plan& host, const Erased& deletion);

}  // namespace tidelock
