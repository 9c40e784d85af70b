// A node is one thread, so no number of machines helps one whose round takes too long on their kind of processor.
#pragma once

#include <functional>
#include <tidelock/processor.hpp>

#include "graph/catalog.hpp"
#include "graph/graph.hpp"

namespace tidelock {

// A warning about the slowest node, if by its stage's own estimate it cannot keep the rate. A stage that `catalog`
// lacks is taken at the estimate that the graph has.
std::optional<std::string> warn_of_slow_nodes(const Graph& graph, const Catalog& catalog, double rate,
                                              const std::function<Processor(NodeId)>& processor_of);

}  // namespace tidelock
