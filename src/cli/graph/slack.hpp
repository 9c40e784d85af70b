// What `check` says of the time that a graph's links hold.
#pragma once

#include "graph/graph.hpp"

namespace tidelock::cli {

// `where` is by node, or empty if the graph has not been placed.
void print_slack(const Graph& graph, const std::vector<MachineId>& where);

}  // namespace tidelock::cli
