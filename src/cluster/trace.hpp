// A trace of the clocks, as tools/plot_trace.py reads it: a line of JSON for the graph, and then one for each sample.
#pragma once

#include "cluster/status.hpp"

namespace tidelock {

std::string trace_heading(const Status& status);
std::string trace_sample(const Status& status, Duration since_start);

}  // namespace tidelock
