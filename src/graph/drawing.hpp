// Moves input nodes to given machines, with as little else as it takes.
#pragma once

#include "graph/placement.hpp"

namespace tidelock {

// `placement` with each input node of `inputs` on its machine, which may be where it is. The nodes that its thick links
// tie to it come along, and whatever else was on a machine that gains or loses one is placed afresh.
std::vector<MachineId> place_inputs(const Graph& graph, std::span<const Candidate> machines,
                                    std::span<const MachineId> placement, const std::map<NodeId, MachineId>& inputs);

}  // namespace tidelock
