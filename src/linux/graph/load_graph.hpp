// Reading a graph file, and the other small files that a user names.
#pragma once

#include <string>

#include "graph/catalog.hpp"
#include "graph/graph.hpp"

namespace tidelock {

struct LoadedGraph {
  Graph graph;
  Catalog catalog;  // The stages built in, and those of the graph's plugins.
};

// A file that the user named. Throws BadInput.
std::string read_file(const std::string& path);

// Reads and checks a graph file, and loads the plugins that it names. Throws BadInput.
LoadedGraph load_graph(const std::string& path);
LoadedGraph load_graph(std::string_view text, const std::string& path);  // As if that file held `text`.

}  // namespace tidelock
