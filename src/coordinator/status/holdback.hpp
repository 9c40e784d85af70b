// Which one thing keeps a graph from running faster.
//
// In a graph that is held back nearly every node is waiting, and each machine's report is of a different moment, so
// following who waits for whom mostly finds noise. This goes by what lasts instead: backlogs, rounds and rates.
#pragma once

#include "coordinator/facts/link_counts.hpp"
#include "graph/cut.hpp"

namespace tidelock {

// Nothing while the graph is on its schedule, as far as reports that are `report_period` apart can tell.
std::optional<Holdback> find_holdback(const Graph& graph, const CutShape& shape, const Status& status,
                                      const LinkCounts& links, Duration report_period);

}  // namespace tidelock
