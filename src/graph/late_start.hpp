// How a graph begins after round 0, as a guest does, or a replay through another graph.
//
// If it *begins* in round b, the stages of its sources start then, and every other stage in the round in which their
// first frame can reach it. That follows from the delays alone, so no bound changes the bytes.
// Its nodes start at a cut all the same, which the bounds do shape. Until its stage starts, a node writes zeros.
#pragma once

#include "graph/cut.hpp"

namespace tidelock {

// By node: the first round of its stage. If it begins in round 0, no stage waits.
std::vector<Round> stage_starts(const Graph& graph, Round begins);
// How long after its beginning every output has input by every path. Until then some link gives zeros.
Round longest_lead(const Graph& graph);
// How much earlier its first cut is, so that no node starts after its stage. Only a loop that no source feeds needs
// any.
Round idle_lead(const Graph& graph, const CutShape& shape);
// By part: the first cut at which no stage is waiting any more.
std::vector<Round> first_running_cuts(const Graph& graph, const CutShape& shape, Round begins);

}  // namespace tidelock
