// Which machine runs which node. A pure function of its arguments.
#pragma once

#include <span>

#include "graph/graph.hpp"

namespace tidelock {

struct Candidate {
  std::string name;
  std::uint32_t cores = 1;
  bool usable = false;
};

// Balances CPU, bandwidth and disk, and keeps heavy neighbours together. A MachineId is a position in `machines`, of
// which at least one is usable. A node that names a usable machine runs there. Of the rest, those that `keep` puts on
// a usable machine stay there. `keep` is empty, or has an entry, possibly kNoMachine, for each node.
std::vector<MachineId> place(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> keep);

}  // namespace tidelock
