// The graph as placement sees it: nodes that belong on one machine are one unit, and only those links are left that it
// could pay to keep inside a machine.
#pragma once

#include "graph/account.hpp"

namespace tidelock {

using UnitId = std::uint32_t;

struct Unit {
  Load apart;                    // With a machine to itself.
  MachineId fixed = kNoMachine;  // Where it has to be.
  std::vector<std::uint32_t> links;
};

struct Units {
  std::vector<Unit> units;
  std::vector<LinkSpec> links;  // Between two units.
  std::vector<UnitId> of_node;
};

// `fixed` has a machine, or kNoMachine, for each node. Nodes that are fixed apart stay apart.
Units units_of(const Account& account, std::span<const MachineId> fixed);

}  // namespace tidelock
