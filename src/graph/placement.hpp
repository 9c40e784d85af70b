// Which machine runs which node. Pure functions of their arguments.
#pragma once

#include <span>

#include "core/bandwidth.hpp"
#include "graph/graph.hpp"

namespace tidelock {

struct Candidate {
  std::string name;
  std::uint32_t cores = 1;
  bool usable = false;
  std::string host;  // Machines that name the same one share its cores. May be empty.
  Bandwidth bandwidth;
  double share = 1;  // Of its cores, that can be counted on.
};

// Makes the busiest machine as idle as it can, counting processor, network, disk and memory. Every machine gets a node
// while there are enough, unless the network would then miss the graph's rate and fewer machines are clearly faster.
//
// A MachineId is a position in `machines`, of which at least one is usable. A node that names a usable machine runs
// there. Of the rest, those that `keep` puts on a usable machine stay there. `keep` is empty, or has an entry, possibly
// kNoMachine, for each node.
std::vector<MachineId> place(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> keep);

// By log: a machine for its second copy, apart from its node's. Needs two usable machines.
std::vector<MachineId> place_backups(const Graph& graph, std::span<const Candidate> machines,
                                     std::span<const MachineId> placement);

}  // namespace tidelock
