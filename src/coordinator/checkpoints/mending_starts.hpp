// Which records of stretches a run may go back to, for output that has to be computed again.
#pragma once

#include "cluster/directive.hpp"
#include "cluster/plan.hpp"
#include "graph/cut.hpp"

namespace tidelock {

// For each unbroken span of the part's input that has such output: the first cut that has records, and the last
// before that output. Nothing while all output is there.
std::set<Round> mending_starts(const Plan& plan, const Graph& graph, const CutShape& shape,
                               const std::vector<LogId>& logs_of_part, const std::vector<Shelf>& records);

}  // namespace tidelock
