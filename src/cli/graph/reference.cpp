#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <future>

#include "cli/command.hpp"
#include "core/suggest.hpp"
#include "graph/reference_run.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/os/fd.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  std::string graph;
  std::vector<std::string> outputs;
  Round rounds = 0;
  std::optional<std::uint32_t> synthetic;
  unsigned threads = 1;
};

constexpr Round kRoundsWorthThreads = 512;

void share_out(std::size_t nodes, unsigned threads, const std::function<void(NodeId)>& task) {
  std::atomic<NodeId> next = 0;
  const auto work = [&] {
    for (NodeId node = next++; node < nodes; node = next++) task(node);
  };
  std::vector<std::future<void>> others;
  while (others.size() + 1 < std::min<std::size_t>(threads, nodes))
    others.push_back(std::async(std::launch::async, work));
  work();
  for (std::future<void>& other : others) other.get();
}

// Its position among the graph's outputs.
std::uint32_t find_output(const Graph& graph, const std::string& name) {
  std::vector<std::string> names;
  for (const LogSpec& output : graph.outputs) {
    if (output.name == name) return static_cast<std::uint32_t>(names.size());
    names.push_back(output.name);
  }
  throw BadInput(fmt::format("the graph has no output named '{}'; {}", name, suggest(name, names)));
}

int print_output(const Options& options) {
  // What a stage prints goes to standard error, and not among the frames.
  const Fd frames(or_fail(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 3), "open the output"));
  or_fail(dup2(STDERR_FILENO, STDOUT_FILENO), "open the output");
  const auto [graph, catalog] = load_graph(options.graph);
  std::vector<std::uint32_t> outputs;
  outputs.reserve(options.outputs.size());
  for (const std::string& name : options.outputs) outputs.push_back(find_output(graph, name));
  if (!graph.feeds.empty() && !options.synthetic) {
    throw BadInput(fmt::format("nothing feeds '{}'; add --synthetic SEED", graph.feeds[0].name));
  }
  ReferenceRun run(graph, catalog, synthetic_feeds(graph, options.synthetic.value_or(0)),
                   options.threads > 1 ? kRoundsWorthThreads : 1);
  while (run.round() < options.rounds) {
    const Round first = run.round();
    run.step(std::min(run.most_rounds(), options.rounds - first),
             std::bind_front(share_out, graph.nodes.size(), options.threads));
    for (Round round = first; round < run.round(); ++round) {
      for (const std::uint32_t output : outputs) write_fully(frames.get(), run.output(output, round));
    }
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("graph", options->graph, "The graph file")->required();
  app.add_option("--rounds", options->rounds, "How many rounds to run")->required()->check(is_round());
  app.add_option("--output", options->outputs, "The output to print; repeat it for a frame of each in turn")
      ->required()
      ->allow_extra_args(false);
  app.add_option("--synthetic", options->synthetic, "Feed every input node with noise from this seed");
  // Four threads ran a correlator of 32 inputs 1.7 to 3.2 times as fast. Off, since a plugin whose stages share a
  // variable would then race. Turn it on for large graphs. See journal/testing/checking-a-campaign.md.
  app.add_option("--threads", options->threads, "Share the nodes among this many; their stages must share no variable")
      ->check(CLI::Range(1, 1024));
  return [options] { return print_output(*options); };
}

const Command kCommand(Group::graph, "reference",
                       "Run a graph in one thread, with no runtime, and print an output's bytes", define);

}  // namespace
}  // namespace tidelock::cli
