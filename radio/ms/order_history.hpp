// The corrections that a set's data had, for its HISTORY.
#pragma once

#include "linux/cluster/cluster_location.hpp"
#include "radio/correlator/correlator.hpp"

namespace tidelock::radio {

// Those in force in the first of the antennas' rounds, and each that took effect in the rest, in the syntax of orders.
// The run must have a control feed. Throws BadInput or Failure.
std::vector<std::string> order_history(const ClusterLocation& cluster, const Graph& graph, Rounds sampled);

}  // namespace tidelock::radio
