// Which code an archive was made with. A plugin is in the archive; a built-in stage is known by the hash of its
// sources.
#pragma once

#include <map>
#include <string>

#include "graph/graph.hpp"

namespace tidelock::archive {

// For each built-in stage that the graph uses, the hash that it has in this program.
std::map<std::string, std::string> built_in_code(const Graph& graph);

}  // namespace tidelock::archive
