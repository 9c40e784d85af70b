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
  bool no_noise = false;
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
    case Divergence::Cause::grouping:
      return "differs when rounds are taken together; treat each round the same wherever it falls in a step";
  }
  return {};
}

std::string name_of(const NodeSpec& node) { return fmt::format("node '{}' (stage '{}')", node.name, node.stage); }

void report(const Graph& graph, const StageVerdict& verdict, std::string_view setting) {
  const auto& found = verdict.divergence;
  if (!found) return;
  throw Failure(fmt::format("{}{}, round {}: byte {} of port {} {}", name_of(graph.nodes[found->node]), setting,
                            found->round, found->byte, found->port, explain(found->cause)));
}

int verify(const Options& options) {
  const auto [graph, catalog] = load_graph(options.graph);
  const std::vector<NodeId> nodes = nodes_to_test(graph, options.stage);
  const StageVerdict in_graph =
      try_in_graph(graph, catalog, synthetic_feeds(graph, options.synthetic), nodes, options.rounds);
  report(graph, in_graph, "");
  for (const NodeId node : nodes) {
    const NodeSpec& spec = graph.nodes[node];
    if (!catalog.from_plugin(spec.stage) || spec.inputs.empty()) continue;
    bool constant = in_graph.constant.contains(node);
    if (!options.no_noise) {
      const StageVerdict on_noise = try_on_noise(graph, catalog, node, options.synthetic, options.rounds);
      report(graph, on_noise, " with noise on its inputs");
      constant = constant && on_noise.constant.contains(node);
    }
    if (!constant) continue;
    throw Failure(
        fmt::format("{} was not put to the test: its output stayed the same; raise --rounds, or try it in a "
                    "graph that gives it input that it acts on",
                    name_of(spec)));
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
  // Spares a stage that fails on noise; no gain in time was measured. Off, since noise reaches code that the graph's
  // own frames may not. Turn it on for a stage that needs well-formed frames. It has no journal entry; see
  // docs/tutorial-stage.md.
  app.add_flag("--no-noise", options->no_noise, "For a stage that cannot take noise straight on its inputs");
  return [options] { return verify(*options); };
}

const Command kCommand(Group::graph, "verify-stage", "Test that a graph's stages give the same bytes every time",
                       define);

}  // namespace
}  // namespace tidelock::cli
