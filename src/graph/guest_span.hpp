// Stages that run from round 0 take all their results for settled. So a guest that runs them from there, but is to
// begin later, says so in its graph: in the table [guest], which is no part of `graph_checksum`.
// Nor are the tables [[inherited]], which give nodes the orders of the run that it follows.
#pragma once

#include "graph/graph.hpp"
#include "graph/section.hpp"

namespace tidelock {

// Raises the parameter `begins` of the built-in stages to that table's `from`, if the file has it, and sets the lists
// that are inherited. Throws BadInput.
void read_guest_span(const Section& file, Graph& graph);

// The first round of the input whose results it is to have, or 0 if it does not say.
Round guest_span_of(const Graph& graph);
// In its text too, since an archive has only that. 0 takes the table out. Throws BadInput.
void set_guest_span(Graph& graph, Round from);

// One parameter of one node.
struct InheritedList {
  std::string node;
  std::string parameter;
  std::vector<std::int64_t> values;
};
std::vector<InheritedList> inherited_lists(const Graph& graph);
// In its text too, in place of any that it had, whose parameters are emptied. Call it after set_guest_span().
void set_inherited_lists(Graph& graph, const std::vector<InheritedList>& lists);

}  // namespace tidelock
