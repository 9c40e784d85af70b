// What the pieces of an audit on a cluster come to.
#pragma once

#include "cluster/status.hpp"
#include "cluster/verdict.hpp"

namespace tidelock {

// The pieces are done, and in order. They are all that were planned, unless the last has found a difference.
Verdict verdict_of(const Graph& graph, Rounds span, const std::vector<Status>& pieces);

}  // namespace tidelock
