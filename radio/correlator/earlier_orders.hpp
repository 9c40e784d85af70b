// Hands the orders that a run was given to the stages of another graph, which start in the middle of it.
#pragma once

#include <functional>

#include "graph/guest_span.hpp"
#include "radio/stages/orders.hpp"

namespace tidelock::radio {

bool has_filter_banks(const Graph& graph);
bool takes_orders(const Graph& graph);

// The one field that `graph` follows, if that is not what the source had planned. It then holds throughout, in place of
// any scans that were ordered. A graph with several scans, or none of its own choosing, has the orders on top.
std::optional<Scan> new_centre(const Graph& source, const Graph& graph);
bool plans_other_fields(const Graph& source, const Graph& graph);

// A node's state in the source's checkpoint at the cut, or nothing if the source began there with new stages.
using StateOf = std::function<std::optional<Buffer>(NodeId)>;

// Throws BadInput if a replay through `graph` from that cut would lack a value that the source began with, or could not
// obey one of `all_orders`. It asks for those only if it must.
void check_replay(const Graph& source, Round cut, const std::function<LoggedOrders()>& all_orders, const Graph& graph);

// Sets the stages' `orders`, and the `order_grid` that those and the feed's were given on.
// Throws BadInput if the source cannot tell them all, or they would mean something else.
void pass_on_orders(const Graph& source, Round cut, const StateOf& state_of, Graph& graph);

// Those in the source's checkpoint at the cut. Throws BadInput.
LoggedOrders orders_before(const Graph& source, Round cut, const StateOf& state_of);
// For a guest that takes over from the source, and goes on to take orders of its own. Antennas are matched by name,
// and channels by frequency.
// Throws BadInput if they would mean something else.
std::vector<InheritedList> inherit_orders(const Graph& source, const LoggedOrders& orders, Round begins,
                                          const Graph& graph);

}  // namespace tidelock::radio
