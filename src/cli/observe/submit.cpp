#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/run_flags.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  std::string graph;
  ClusterOptions cluster;
  RunFlags run;
  double wait_s = 300;
};

int submit(const Options& options) {
  const std::string& name = options.run.name.empty() ? options.cluster.run.name : options.run.name;
  if (!options.cluster.run.name.empty() && options.cluster.run.name != name)
    throw BadInput("--name and --run name different runs; give only one of them");
  const Graph graph = load_graph(options.graph).graph;
  const RunOptions run = options.run.resolve(graph);
  ClientSession session(options.cluster.resolve());
  const Time deadline = session.loop().now() + from_seconds(options.wait_s);
  Time complain_at = session.loop().now() + 5s;
  Status status = session.submit(graph, name, run, from_seconds(options.wait_s));
  while (status.state == RunState::starting || (status.state == RunState::running && !status.started)) {
    const std::string reason = status.problems.empty() ? "the nodes are starting" : status.problems.back();
    if (session.loop().now() > deadline) throw Failure("the graph is submitted, but does not run yet: " + reason);
    if (session.loop().now() > complain_at) {
      fmt::print(stderr, "{}\n", reason);
      complain_at = session.loop().now() + 30s;
    }
    status = session.ask({});
    if (status.phase != Phase::normal) throw Failure(kNeedsRecovery);
  }
  if (status.state == RunState::failed) throw Failure(status.failure);
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("graph", options->graph, "The graph file")->required();
  options->cluster.add_to(app);
  options->run.add_to(app);
  app.add_option("--machines", options->run.options.machines, "How many agents to wait for")
      ->check(CLI::Range(2, 1 << 20));
  app.add_option("--wait", options->wait_s, "How many seconds to wait for them")->capture_default_str();
  return [options] { return submit(*options); };
}

const Command kCommand(Group::observe, "submit", "Start a graph on a cluster of agents", define);

}  // namespace
}  // namespace tidelock::cli
