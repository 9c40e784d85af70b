// A user's stage may give other bytes the second time. Where a copy of the output is left, the log's head sees that.
// Where none is, the frames must be checked before they get there; see agent/cell/replay_check.hpp.
#pragma once

#include "graph/graph.hpp"
#include "log/layout.hpp"

namespace tidelock {

// By node: whether its stage is a plugin's, or the frames of such a node reach it.
std::vector<bool> follows_from_plugins(const Graph& graph);

// By output that follows from a plugin: the rounds that are being made again, and that a reader may have had.
using CheckedRounds = std::map<LogId, RoundSet>;
CheckedRounds rounds_to_check(const Directory& run, const Graph& graph);

// The sealed rounds of a log that a machine which is away may yet bring back.
RoundSet rounds_away(const Directory& run, LogId log, std::span<const MachineId> forgotten);

// The rounds of an output that a cell which began now would run while their saved copies are away.
RoundSet rounds_out_of_reach(const Directory& run, LogId log, std::span<const MachineId> forgotten);

}  // namespace tidelock
