// The corrections that a run has had, from a checkpoint and then from its control feed. The cluster need not be
// running, and the run may be a replay, whose feeds are another's.
#pragma once

#include "linux/cluster/cluster_location.hpp"
#include "radio/stages/orders.hpp"

namespace tidelock::radio {

struct OrdersAtCut {
  Round cut = 0;  // Of the checkpoint. Orders that were replaced before it are left out.
  LoggedOrders orders;
};

// All that bear on that span of the antennas' rounds. The run must have a control feed. Throws BadInput or Failure.
OrdersAtCut logged_corrections(const ClusterLocation& cluster, const Graph& graph, Rounds sampled);

// The antennas' rounds from its last checkpoint on, for a replay or a run whose cluster is not running.
Rounds last_stretch(const ClusterLocation& cluster);

}  // namespace tidelock::radio
