// The graph file, as docs/graph-file.md describes it.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "graph/catalog.hpp"
#include "graph/graph.hpp"

namespace tidelock {

// Finds the plugin that the file calls `name`, and adds its stages to the catalog in use. May throw BadInput.
using PluginLoader = std::function<Plugin(const std::string& name)>;

// Throws BadInput, as `path:line: problem; remedy`. `path` is only for those messages. Without a loader, the catalog
// must already have the stages of any plugins, and Graph::plugins stays empty.
Graph parse_graph(std::string_view text, const std::string& path, const Catalog& catalog,
                  const PluginLoader& load_plugin = {});

// For a graph that has been given other code for these stages. Their nodes' parameters are read from its text again,
// since those that it leaves out may now have other fallbacks. Throws BadInput.
void read_params_again(Graph& graph, const std::vector<StageType>& types, bool from_plugin);
// Puts a list of integers back as the graph's text has it, or else empties it, in the built-in stages that have it.
void read_list_again(Graph& graph, const std::string& name);

}  // namespace tidelock
