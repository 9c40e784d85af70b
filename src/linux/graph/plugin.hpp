#pragma once

#include "graph/catalog.hpp"
#include "graph/graph.hpp"

namespace tidelock {

// A plugin's code is loaded from memory, so what runs is exactly what was hashed, and
// stays loaded until the process ends. Throws BadInput if the hash, the code or its version is wrong.
std::vector<StageType> stages_in(const Plugin& plugin);
inline void load_plugin(const Plugin& plugin, Catalog& catalog) { catalog.add(stages_in(plugin), true); }

}  // namespace tidelock
