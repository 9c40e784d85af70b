// Which machine runs which node. Pure functions of their arguments.
#pragma once

#include <span>

#include "graph/account.hpp"

namespace tidelock {

// Makes the busiest machine as idle as it can, counting processor, network, disk and memory. Every machine gets a node
// while there are enough, unless the network would then miss the graph's rate and fewer machines are clearly faster.
// A machine with a slow network gets none if the others can do without it. A link with little slack is not cut.
//
// A MachineId is a position in `machines`, of which at least one is usable. A node that names a usable machine runs
// there. Of the rest, those that `keep` puts on a usable machine stay there. `keep` is empty, or has an entry, possibly
// kNoMachine, for each node.
std::vector<MachineId> place(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> keep);

}  // namespace tidelock
