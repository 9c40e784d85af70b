// How one graph differs from another.
#pragma once

#include "graph/graph.hpp"

namespace tidelock {

// Whether they have the same nodes, links, feeds and outputs, so that one's frames and cuts fit the other.
bool have_same_shape(const Graph& a, const Graph& b);

// Of two that have: a few words for each stage or parameter that `after` has changed.
std::vector<std::string> changed_parameters(const Graph& before, const Graph& after);

}  // namespace tidelock
