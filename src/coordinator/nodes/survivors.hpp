// Which cells live on into a new generation.
//
// Frame r of a link has one value, whoever computes it and however often. So a cell that starts again from a cut needs
// only its own snapshots, and the frames since then from its writers' histories. Its readers tell it what they have.
// A cell goes back as well if it has yet to pass that cut, or is such a writer and its history is too short.
// With an old cut that is every cell. See journal/recovery/confined-recovery.md.
#pragma once

#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

// By machine. `plan` is that of the generation that is ending, and `placement` and `cuts` are the next one's.
std::vector<bool> choose_survivors(const Plan& plan, const Graph& graph, const CutShape& shape,
                                   const RunReports& reports, const std::vector<MachineId>& placement,
                                   const std::vector<Round>& cuts);

}  // namespace tidelock
