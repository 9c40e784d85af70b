// When a feed's members have restarted, all their disks may be old, and none can tell. But no node runs a round
// before its input is committed, so whatever the graph has made of that input shows how much there was: the frames that
// an agent has fetched, the round that a node has reached, a snapshot of a checkpoint, a record of an output.
//
// It is gathered only then, from the usual reports, so a healthy cluster pays nothing for it.
#pragma once

#include "coordinator/facts/progress.hpp"

namespace tidelock {

// Raises the nodes' rounds, since a link's writer is never more than its delay behind its reader.
void spread_upstream(const Graph& graph, std::vector<Round>& rounds);

// Raises the marks of the feeds whose members' processes can no longer vouch for them.
void weigh_evidence(const Plan& plan, const Graph& graph, const CutShape& shape, const RunReports& reports,
                    Progress& progress);

// Whether every machine that is up has seen the present plan, and has read what its disk holds of the outputs.
bool all_evidence_is_in(const Plan& plan, const RunReports& reports);

}  // namespace tidelock
