#include <fmt/format.h>

#include "cli/command.hpp"
#include "core/suggest.hpp"
#include "graph/determinism.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  std::string graph;
  std::string stage;
  Round rounds = 2000;
  std::uint32_t synthetic = 0;
};

std::vector<NodeId> nodes_to_test(const Graph& graph, const std::string& stage) {
  std::vector<NodeId> nodes;
  std::vector<std::string> others;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    const std::string& name = graph.nodes[node].stage;
    if (stage.empty() || name == stage) nodes.push_back(node);
    if (std::ranges::find(others, name) == others.end()) others.push_back(name);
  }
  if (nodes.empty()) throw BadInput(fmt::format("no node runs stage '{}'; {}", stage, suggest(stage, others)));
  return nodes;
}

std::string_view explain(Divergence::Cause cause) {
  switch (cause) {
    case Divergence::Cause::unwritten: return "depends on what the frame held before; write every byte in every round";
    case Divergence::Cause::unrepeatable:
      return "differs for the same input; use no clock, global, random device or uninitialised memory";
    case Divergence::Cause::lost_state:
      return "differs after a restore; list in state() all that a round leaves behind";
  }
  return {};
}

int verify(const Options& options) {
  const auto [graph, catalog] = load_graph(options.graph);
  const std::vector<NodeId> nodes = nodes_to_test(graph, options.stage);
  if (const auto found =
          find_divergence(graph, catalog, synthetic_feeds(graph, options.synthetic), nodes, options.rounds)) {
    const NodeSpec& node = graph.nodes[found->node];
    throw Failure(fmt::format("node '{}' (stage '{}'), round {}: byte {} of port {} {}", node.name, node.stage,
                              found->round, found->byte, found->port, explain(found->cause)));
  }
  fmt::print("deterministic: {} of {} nodes tested for {} rounds, twice over and across save and restore\n",
             nodes.size(), graph.nodes.size(), options.rounds);
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("graph", options->graph, "A graph file that uses the stage")->required();
  app.add_option("--stage", options->stage, "Test only the nodes that run this stage");
  app.add_option("--rounds", options->rounds, "Enough to cover the graph's delays and the stage's longest period")
      ->check(CLI::Range(Round{1}, kForever))
      ->capture_default_str();
  app.add_option("--synthetic", options->synthetic, "The seed of the noise that feeds input nodes");
  return [options] { return verify(*options); };
}

const Command kCommand(Group::graph, "verify-stage", "Test that a graph's stages give the same bytes every time",
                       define);

}  // namespace
}  // namespace tidelock::cli
