// Works out which of a graph's inputs another run has.
#pragma once

#include "cluster/plan.hpp"

namespace tidelock {

// A guest from round 0. A feed that the cluster attends carries orders, and is always its own. Throws BadInput.
Guest plan_guest(const Graph& graph, const Plan& host, const Graph& hosts_graph);

}  // namespace tidelock
