// How many frames that have been read a cell keeps on each link to another cell.
#pragma once

#include "cluster/plan.hpp"
#include "graph/cut.hpp"

namespace tidelock {

// Enough to reach back to the latest cut, if `budget_bytes` allow. The agents of one computer share those, and
// so do a machine's cells: it gives the links of them all.
std::map<LinkId, std::uint32_t> size_histories(const Graph& graph, const CutShape& shape, const Plan& plan,
                                               MachineId self, std::uint64_t budget_bytes);

}  // namespace tidelock
