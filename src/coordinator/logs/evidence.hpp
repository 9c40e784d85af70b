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

// By node: how many rounds it has surely run, or for an input node been given.
std::vector<Round> rounds_shown(const Plan& plan, const Graph& graph, const CutShape& shape, const RunReports& reports,
                                const Progress& progress);

// Whether its members' processes can no longer vouch for the feed's end.
bool needs_evidence(const Plan& plan, const LogLayout& log);

// Raises the marks of those feeds. What the run's guests have read counts too. For a plugin's output the evidence is
// what status has shown, and the checkpoints on the disks.
void weigh_evidence(const Plan& plan, const Graph& graph, const CutShape& shape, const RunReports& reports,
                    const std::map<LogId, Round>& read_by_guests, Progress& progress);

// Whether every machine that is up has seen the present plan, and has read what its disk holds of the outputs.
bool all_evidence_is_in(const Plan& plan, const RunReports& reports);

}  // namespace tidelock
