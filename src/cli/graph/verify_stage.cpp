#include <fmt/format.h>
#include <sys/mman.h>

#include <fstream>
#include <sstream>

#include "cli/command.hpp"
#include "core/codec.hpp"
#include "core/suggest.hpp"
#include "graph/determinism.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/os/process.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  std::string graph;
  std::string stage;
  Round rounds = 2000;
  std::uint32_t synthetic = 0;
  bool no_noise = false;
  bool is_second = false;
};

// What the first process hands the second, on its standard input.
struct Trial {
  std::string text;  // The graph's file may have been a pipe.
  Transcripts in_graph;
  Transcripts on_noise;
  TL_FIELDS(text, in_graph, on_noise)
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
    case Divergence::Cause::process:
      return "differs in another process; use no process id, address or time of loading, and keep no pointer in the "
             "state";
  }
  return {};
}

std::string name_of(const NodeSpec& node) { return fmt::format("node '{}' (stage '{}')", node.name, node.stage); }

void report(const Graph& graph, const StageVerdict& verdict, std::string_view setting) {
  const auto& found = verdict.divergence;
  if (!found) return;
  const std::string where = found->cause == Divergence::Cause::process
                                ? "its output"
                                : fmt::format("byte {} of port {}", found->byte, found->port);
  throw Failure(fmt::format("{}{}, round {}: {} {}", name_of(graph.nodes[found->node]), setting, found->round, where,
                            explain(found->cause)));
}

Trial try_here(const Options& options, const LoadedGraph& loaded, const std::vector<NodeId>& nodes,
               const Trial& earlier) {
  const auto& [graph, catalog] = loaded;
  StageVerdict in_graph =
      try_in_graph(graph, catalog, synthetic_feeds(graph, options.synthetic), nodes, options.rounds, earlier.in_graph);
  report(graph, in_graph, "");
  Trial trial = {graph.text, std::move(in_graph.transcripts)};
  for (const NodeId node : nodes) {
    const NodeSpec& spec = graph.nodes[node];
    if (!catalog.from_plugin(spec.stage) || spec.inputs.empty()) continue;
    bool constant = in_graph.constant.contains(node);
    if (!options.no_noise) {
      StageVerdict on_noise = try_on_noise(graph, catalog, node, options.synthetic, options.rounds, earlier.on_noise);
      report(graph, on_noise, " with noise on its inputs");
      constant = constant && on_noise.constant.contains(node);
      trial.on_noise.merge(on_noise.transcripts);
    }
    if (!constant) continue;
    throw Failure(
        fmt::format("{} was not put to the test: its output stayed the same; raise --rounds, or try it in a "
                    "graph that gives it input that it acts on",
                    name_of(spec)));
  }
  return trial;
}

// A new program, not a fork, so that its addresses and its libraries' globals are new too. It reports what it finds.
int try_in_second_process(const Options& options, const Trial& trial) {
  const Fd file(or_fail(memfd_create("trial", MFD_CLOEXEC), "make a file in memory"));
  write_fully(file.get(), encode(trial).view());
  ProcessOptions second = {
      .argv = {"tidelock", "verify-stage", "--second-process", fmt::format("--rounds={}", options.rounds),
               fmt::format("--synthetic={}", options.synthetic)},
      .program = kRunningProgram,
      .input = file.get()};
  if (!options.stage.empty()) second.argv.push_back("--stage=" + options.stage);
  if (options.no_noise) second.argv.emplace_back("--no-noise");
  second.argv.insert(second.argv.end(), {"--", options.graph});
  EventLoop loop;
  ExitStatus status;
  const Process process(loop, second, [&](ExitStatus ended) {
    status = ended;
    loop.stop();
  });
  loop.run();
  if (status.signal != 0)
    throw Failure(fmt::format("a second process, which took over the stages' state, {}; keep no pointer in the state",
                              status.text()));
  return status.code;
}

int verify_again(const Options& options) {
  std::ostringstream bytes;
  bytes << std::ifstream("/proc/self/fd/0", std::ios::binary).rdbuf();
  const auto earlier = decode<Trial>(Buffer(std::move(bytes).str()));
  const LoadedGraph loaded = load_graph(earlier.text, options.graph);
  try_here(options, loaded, nodes_to_test(loaded.graph, options.stage), earlier);
  return 0;
}

int verify(const Options& options) {
  const LoadedGraph loaded = load_graph(options.graph);
  const std::vector<NodeId> nodes = nodes_to_test(loaded.graph, options.stage);
  if (const int code = try_in_second_process(options, try_here(options, loaded, nodes, {}))) return code;
  fmt::print("deterministic: {} of {} nodes tested for {} rounds, in two processes and across save and restore\n",
             nodes.size(), loaded.graph.nodes.size(), options.rounds);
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
  app.add_flag("--second-process", options->is_second)->group("");
  return [options] { return options->is_second ? verify_again(*options) : verify(*options); };
}

const Command kCommand(Group::graph, "verify-stage", "Test that a graph's stages give the same bytes every time",
                       define);

}  // namespace
}  // namespace tidelock::cli
