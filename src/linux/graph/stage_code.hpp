// A graph carries the code of its built-in stages as it does its plugins. So a run is made by one code from its first
// round to its last, whatever is installed meanwhile, and any later Tidelock can run it again.
#pragma once

#include "graph/catalog.hpp"
#include "graph/graph.hpp"

namespace tidelock {

// Those of this program's families of stages that the graph uses, each as a plugin.
std::vector<Plugin> own_code_for(const Graph& graph);
// Whether this program has all of it linked in, and so need not load it.
bool is_own_code(const std::vector<Plugin>& built_in);

// The stages of exactly this code. Throws BadInput if it cannot be loaded.
Catalog stages_of(const std::vector<Plugin>& built_in, const std::vector<Plugin>& plugins = {});

}  // namespace tidelock
