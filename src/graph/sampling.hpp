// What a graph's stages say of its antennas' streams, besides their start and rate.
#pragma once

#include <set>

#include "graph/graph.hpp"

namespace tidelock {

struct Sampling {
  std::optional<bool> real;  // Whether a sample is one byte or two.
  Duration flag_silent{};    // For how long a silent antenna may hold the graph up; 0 for ever.
  std::set<LogId> antennas;  // Not the control feed, nor any input of a user's own.
};

// From the parameters `real` and `flag_silent` of built-in stages. A recording has no stages, and so they are taken
// from the graph file in its parameter `instrument`, which may be long.
Sampling sampling_of(const Graph& graph);

}  // namespace tidelock
