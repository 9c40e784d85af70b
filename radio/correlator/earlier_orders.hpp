// Hands the orders that a run was given to the stages of another graph, which start in the middle of it.
#pragma once

#include <functional>

#include "graph/graph.hpp"

namespace tidelock::radio {

bool takes_orders(const Graph& graph);

// A node's state in the source's checkpoint at the cut, or nothing if the source began there with new stages.
using StateOf = std::function<std::optional<Buffer>(NodeId)>;

// Sets the stages' `orders`. Throws BadInput if the source cannot tell them all, or they would mean something else.
void pass_on_orders(const Graph& source, Round cut, const StateOf& state_of, Graph& graph);

}  // namespace tidelock::radio
