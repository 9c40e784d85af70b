#pragma once

#include "graph/catalog.hpp"
#include "graph/graph.hpp"

namespace tidelock {

// Adds the plugin's stages to the catalog. Its code is loaded from memory, so what runs is exactly what was hashed, and
// stays loaded until the process ends. Throws BadInput if the hash, the code or its version is wrong.
void load_plugin(const Plugin& plugin, Catalog& catalog);

}  // namespace tidelock
