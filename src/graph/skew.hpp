// Nodes that combine frames from different rounds of the sources. That is legal, but in a correlator it is usually a
// slip.
#pragma once

#include "graph/graph.hpp"

namespace tidelock {

struct Skew {
  NodeId node = 0;
  LinkId early = 0;  // Two of its inputs, and the total delay of the shortest path from a source through each.
  LinkId late = 0;
  Round early_delay = 0;
  Round late_delay = 0;
};

// By node: the total delay of the shortest path from a source, or kForever if there is none.
std::vector<Round> find_lags(const Graph& graph);

// In the order of the nodes. Feedback is late by nature, and is left out.
std::vector<Skew> find_skews(const Graph& graph);

// What is wrong, and what would fix it.
std::string describe(const Graph& graph, const Skew& skew);
std::string remedy_for(const Graph& graph, const Skew& skew);

}  // namespace tidelock
