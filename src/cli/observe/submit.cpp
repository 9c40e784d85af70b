#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/guest_flags.hpp"
#include "cli/common/handover.hpp"
#include "cli/common/orders_flag.hpp"
#include "cli/common/run_flags.hpp"
#include "graph/graph_file.hpp"
#include "graph/slow_nodes.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/graph/known_code.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  std::string graph;
  std::string like;
  std::string orders;
  ClusterOptions cluster;
  RunFlags run;
  GuestFlags guest;
  double wait_s = 300;
  bool json = false;
};

void add_host_and_span(const Options& options, Graph& graph, const std::string& name, RunOptions& run) {
  const double rate = run.clock.rate;
  options.guest.resolve(options.cluster, graph, name_of_run(name, graph), run);
  if (options.run.wishes.rate && run.clock.rate != rate)
    fmt::print(stderr, "it keeps to the schedule of run {}, and not to --rate\n", options.guest.host);
}

// With the very code that it ran. Options that are not given anew are that run's too, unless the copy is resumed.
std::pair<Graph, RunOptions> copy_of_run(const Options& options, const std::string& name) {
  ClusterLocation location = options.cluster;
  location.run = {options.like};
  ClientSession session(location.resolve());
  RunOptions old = session.run_status().options;
  if (!session.run_until([&] { return session.view().plan().run != 0; }, ClientSession::kPatience))
    throw Failure("cannot fetch the plan of run " + options.like);
  Graph graph = session.graph();
  set_inherited_lists(graph, {});
  for (const Handover* handover : Handover::all()) {
    for (const std::string& parameter : handover->parameters) {
      if (old.rerun) read_list_again(graph, parameter);  // That was the state of the run that it repeats.
    }
  }
  if (start_time_of(graph)) {
    fmt::print(stderr,
               "the new run keeps the start time of run {}, which suits a recording; live input needs a graph with a "
               "new one\n",
               options.like);
  }
  const auto amend = [&](RunOptions& run) {
    if (!run.synthetic) run.synthetic = old.synthetic;
    run.sources = session.view().plan().options.sources;
    add_host_and_span(options, graph, name, run);
  };
  const auto own = session.options_of(name, from_seconds(options.wait_s));
  const RunOptions amended = options.run.resolve(graph, own.value_or(old), amend);
  return {graph, amended};
}

std::pair<Graph, RunOptions> graph_from_file(const Options& options, const std::string& name,
                                             const std::function<ClientSession&()>& session) {
  Graph graph = load_graph(options.graph).graph;
  if (!options.orders.empty()) graph = load_graph(OrdersFlag::obey(graph, options.orders, false), options.graph).graph;
  remember_code(graph);  // Unlike that of --like, it has not come from the cluster.
  const auto own = session().options_of(name_of_run(name, graph), from_seconds(options.wait_s));
  const RunOptions amended =
      options.run.resolve(graph, own, [&](RunOptions& run) { add_host_and_span(options, graph, name, run); });
  return {graph, amended};
}

void warn_if_too_slow(const Graph& graph, const Status& status) {
  if (status.nodes.size() != graph.nodes.size()) return;
  const auto processor_of = [&](NodeId node) {
    const MachineId machine = status.nodes[node].machine;
    const std::string name = machine < status.machines.size() ? status.machines[machine].machine.processor : "";
    return processor_named(name).value_or(Processor::avx512);
  };
  const auto warning = warn_of_slow_nodes(graph, built_in_stages(), status.options.clock.rate, processor_of);
  if (warning) fmt::print(stderr, "{}\n", *warning);
}

int submit(const Options& options) {
  const std::string& name = options.run.name.empty() ? options.cluster.run.name : options.run.name;
  if (!options.cluster.run.name.empty() && options.cluster.run.name != name)
    throw BadInput("--name and --run name different runs; give only one of them");
  if (options.graph.empty() && options.like.empty()) throw BadInput("give a graph file, or --like RUN");
  if (const std::string& after = options.guest.after; !options.orders.empty() && !after.empty() && after != "none") {
    throw BadInput(
        fmt::format("--orders cannot go with --after {0}, whose orders would replace the file's; add what you need of "
                    "`tidelock orders --run {0}` to the file and give --after none, or give the file to `operate`",
                    after));
  }
  std::optional<ClientSession> opened;  // Only once the graph has been found sound.
  const auto session = [&]() -> ClientSession& { return opened ? *opened : opened.emplace(options.cluster.resolve()); };
  const auto [graph, run] = options.like.empty() ? graph_from_file(options, name, session) : copy_of_run(options, name);
  options.run.warn(graph, run);
  const Status status =
      options.guest.submit(options.cluster, session(), graph, name, run, from_seconds(options.wait_s));
  warn_if_too_slow(graph, status);
  if (options.json) fmt::print("{}\n", to_json(status));
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  auto* graph = app.add_option("graph", options->graph, "The graph file");
  options->cluster.add_to(app);
  options->run.add_to(app);
  options->guest.add_to(app);
  app.add_option("--like", options->like, "Instead of a file: the graph and the options of this run")
      ->type_name("RUN")
      ->excludes(graph)
      ->needs("--name");
  OrdersFlag::add_to(app, options->orders, "--like");
  app.add_option("--machines", options->run.options.machines, "How many agents to wait for")
      ->check(CLI::Range(2, 1 << 20));
  app.add_option("--wait", options->wait_s, "How many seconds to wait for them")->capture_default_str();
  app.add_flag("--json", options->json, "Print the status once it runs");
  return [options] { return submit(*options); };
}

const Command kCommand(Group::observe, "submit", "Start a graph on a cluster of agents", define);

}  // namespace
}  // namespace tidelock::cli
