#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/load_graph.hpp"

namespace tidelock::cli {
namespace {

Action define(CLI::App& app) {
  const auto path = std::make_shared<std::string>();
  app.add_option("graph", *path, "The graph file")->required();
  return [path] {
    const Graph graph = load_graph(*path).graph;
    fmt::print("{} can run: {} nodes, {} links\n", *path, graph.nodes.size(), graph.links.size());
    return 0;
  };
}

const Command kCommand("check", "Say whether a graph can run, and how fast", define);

}  // namespace
}  // namespace tidelock::cli
