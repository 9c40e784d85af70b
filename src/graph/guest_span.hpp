// Stages that run from round 0 take all their results for settled. So a guest that runs them from there, but is to
// begin later, says so in its graph: in the table [guest], which is no part of `graph_checksum`.
#pragma once

#include "graph/graph.hpp"
#include "graph/section.hpp"

namespace tidelock {

// Raises the parameter `begins` of the built-in stages to that table's `from`, if the file has it. Throws BadInput.
void read_guest_span(const Section& file, Graph& graph);

// The first round of the input whose results it is to have, or 0 if it does not say.
Round guest_span_of(const Graph& graph);
// In its text too, since an archive has only that. 0 takes the table out. Throws BadInput.
void set_guest_span(Graph& graph, Round from);

}  // namespace tidelock
