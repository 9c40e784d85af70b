// What sets a re-run's steering apart from any other run's, and what it asks of the runs that lend to it.
#pragma once

#include "coordinator/runs/run_steering.hpp"
#include "graph/placement.hpp"

namespace tidelock {

// The rounds of a run that its pins, and the re-runs that are under way, need.
RoundSet held_rounds(const Plan& plan, const ClusterMap& map);
// One of those re-runs, or a guest that is under way, or null.
const Plan* borrower_of(RunId run, const ClusterMap& map);

// Each gives the reason, or nothing. The first is asked at its submission, for which its lenders must be open.
std::string why_rerun_is_refused(const Rerun& rerun, const std::string& meaning, const ClusterMap& map);
std::string why_rerun_fails(const Plan& plan, const Graph& graph, const CutShape& shape, const Ties& ties);

// Whether a re-run may compute. One that has ended may only to mend its output, and if its input is still there.
bool can_borrow(const Plan& plan, const Graph& graph, const CutShape& shape, const Ties& ties);
// Nothing holds an ended replay's input. One that is to be mended notes where that now begins.
void follow_lenders(Plan& plan, const Graph& graph, const Ties& ties);

// Makes the logs of a re-run that has just started begin where it does.
void borrow_logs(Plan& plan, const Graph& graph, const CutShape& shape);
// One that had failed may have been resumed from an earlier checkpoint.
void borrow_earlier_input(Plan& plan, const Graph& graph, const CutShape& shape);

// A run that begins at a checkpoint keeps it, since nothing else leads to its first rounds. An audit has its source's.
void retain_first_checkpoint(Plan& plan, const CutShape& shape);

// When an audit rewinds or ends. What it has compared so far will not be reported again, so the plan must have that.
void note_compared(Plan& plan, const Progress& progress);
// Whether an audit has compared every node to its end, or up to the first difference.
bool has_verdict(const Plan& plan, const Progress& progress);
// The cut that an audit's nodes may go up to. Their records wait in memory until they have been compared.
Round audit_ceiling(const Plan& plan, const Graph& graph, const CutShape& shape, const Progress& progress);

}  // namespace tidelock
