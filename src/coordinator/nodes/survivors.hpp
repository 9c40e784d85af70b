// Which cells live on into a new generation, and where the others start.
//
// Frame r of a link has one value, whoever computes it and however often. So a cell that starts again from a cut needs
// only its own snapshots, and the frames since then from its writers' histories. No other node need have reached that
// cut, so long as the cell's readers have received the frames before it.
// A cell goes back as well if it is such a writer and its history is too short, or such a reader and lacks some frames.
// With an old cut that is every cell. Nodes that come to a machine start in a new cell, beside those that it has.
// See journal/recovery/confined-recovery.md.
#pragma once

#include "coordinator/checkpoints/cut_keeper.hpp"
#include "coordinator/checkpoints/stretch_keeper.hpp"

namespace tidelock {

// Of one run on one machine, since each has a history and trunks of its own. To make room for another, the smallest
// goes back and joins it, but never the oldest.
inline constexpr std::size_t kMostCells = 4;

struct Restart {
  std::vector<bool> survives;  // By node.
  std::vector<Round> cuts;     // By part; see Plan.
  std::vector<Round> passed;
};

// What a restart is chosen from. `plan` is that of the generation that is ending, and `placement` the next one's.
struct RestartFacts {
  const Plan& plan;
  const std::vector<MachineId>& placement;
  const Graph& graph;
  const RunReports& reports;
  const Progress& progress;
  const CutKeeper& cuts;
  const StretchKeeper& stretches;
};

// That which takes the fewest nodes back, and of those the least far. Every node could start from the `whole` cuts.
Restart choose_restart(const RestartFacts& facts, const std::vector<Round>& whole);

}  // namespace tidelock
