// The text of a graph file, drawn from a seed. Its machines are named as SimCluster names them.
#pragma once

#include <string>

#include "world/random.hpp"

namespace tidelock::sim {

// Up to six nodes, with cycles, self-links and parallel links, and sometimes in unconnected parts.
std::string draw_small_graph(Random& random, std::uint32_t machines, std::uint64_t most_frame_bytes);

// The same, and a part of one to four nodes for each machine.
std::string draw_wide_graph(Random& random, std::uint32_t machines);

// A small one, fed by dozens of nodes in trees on one or two machines. Most trees make branches
// (agent/cell/crowding.hpp).
std::string draw_crowded_graph(Random& random, std::uint32_t machines, std::uint64_t most_frame_bytes);

}  // namespace tidelock::sim
