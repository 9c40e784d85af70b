// Whether two graphs mean the same by the feeds and the streams that both of them name.
#pragma once

#include "graph/graph.hpp"

namespace tidelock::radio {

// `graph` is a correlator that reads the feeds of `host`, or a recording that takes over from it. Throws BadInput if
// it would take the samples for those of another antenna, band or time.
void check_shared_input(const Graph& graph, const Graph& host);

}  // namespace tidelock::radio
