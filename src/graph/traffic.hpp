// What a placement asks of each machine, and of each pair, in one round. For people; placement has its own prices.
#pragma once

#include <span>

#include "graph/graph.hpp"

namespace tidelock {

struct MachineTraffic {
  double bytes_in = 0;
  double bytes_out = 0;
  double work_ns = 0;  // By the stages' own estimates, and without what the network costs.
  std::vector<NodeId> nodes;

  double bytes() const { return bytes_in + bytes_out; }
};

struct Traffic {
  std::vector<MachineTraffic> machines;
  std::map<std::pair<MachineId, MachineId>, double> link_bytes;  // From one machine to another.
};

// Besides the links, a machine takes in its nodes' feeds, sends out their outputs, and sends shards or copies of both
// to be logged. Those are taken to fall evenly on all.
Traffic traffic_of(const Graph& graph, std::span<const MachineId> placement, std::size_t machines);

}  // namespace tidelock
