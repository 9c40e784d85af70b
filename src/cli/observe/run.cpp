#include <fmt/format.h>

#include <csignal>

#include "cli/command.hpp"
#include "cli/common/processor_flag.hpp"
#include "cli/common/run_flags.hpp"
#include "cli/common/watch_run.hpp"
#include "linux/cluster/last_status.hpp"
#include "linux/cluster/local_cluster.hpp"
#include "linux/disk/stored_plans.hpp"
#include "linux/graph/known_code.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  std::string graph;
  std::string dir;
  RunFlags run;
  std::string http;
  bool json = false;
};

struct Interrupted {
  int signal = 0;
};

// Ctrl-C is how a run with no last round is ended, and those who follow it should know. A second one does not wait.
void stop_if_possible(ClientSession& session, Status& status) {
  try {
    status = session.ask({Verb::stop}, 3s);
    await_seals(session, status);
  } catch (const Failure&) {
  } catch (const Interrupted&) {
  }
}

// Input cannot be had again, so the cluster outlasts a graph that has failed, for as long as more may come.
void go_on_logging(ClientSession& session, Status& status) {
  const auto awaits_input = [&] {
    const auto is_short = [&](const LogStatus& log) { return log.is_feed && log.committed < status.options.rounds; };
    return status.state == RunState::failed_but_logging && !status.options.synthetic &&
           (status.logs.empty() || std::ranges::any_of(status.logs, is_short));
  };
  if (awaits_input()) fmt::print(stderr, "the graph has failed: {}\n{}\n", status.failure, describe_logging(status));
  while (awaits_input()) {
    session.run_for(200ms);
    if (Status latest = session.ask({}, kNever); latest.phase == Phase::normal) status = std::move(latest);
  }
  if (status.state == RunState::failed_but_logging) status = session.ask({Verb::stop});
}

int run(const Options& options) {
  const Graph graph = load_graph(options.graph).graph;
  RunOptions run = options.run.resolve(graph, std::nullopt);
  require_room(graph, run.machines);
  ProcessorFlag().warn(graph, built_in_stages(), run.clock.rate);
  remember_code(graph);

  EventLoop loop;
  for (const int signal : {SIGINT, SIGTERM}) loop.on_signal(signal, [signal] { throw Interrupted{signal}; });
  Status status;
  bool interrupted = false;
  // It keeps the folder locked until the last status is saved, since whoever finds the lock free reads that next.
  LocalCluster cluster(
      loop,
      {.dir = options.dir, .machines = run.machines, .http = options.http, .hold_agents = true, .hold_trims = true});
  std::optional<ClientSession> session;
  try {
    cluster.on_ready = [&] { loop.stop(); };
    loop.run();
    Request request = session.emplace(cluster.access(), &loop).prepare(graph, options.run.name, run, 300s);
    const auto keep_own_options = [&] {
      request.options = run = options.run.resolve(graph, session->options_in_etcd(request.name, 300s));
    };
    if (session->view().cluster().phase == Phase::normal) keep_own_options();
    session->apply_before_agents(request, [&] { note_resumption(options.dir, request.name); });
    cluster.start_agents();
    if (session->recover(run.machines, 300s)) {
      fmt::print(stderr, "etcd's records have been rebuilt from the machines' folders\n");
      keep_own_options();
    }
    options.run.warn(graph, run);
    status = session->submit(graph, request, 300s);
    cluster.let_trim();  // After a recovery, the run has gone on under its old retention until now.
    fmt::print(stderr, "watch it at {}\n", cluster.page_url());
    do {
      watch_until_ended(*session, status);
      go_on_logging(*session, status);
    } while (status.state == RunState::running);  // Somebody has submitted it again.
    await_seals(*session, status);
  } catch (const Interrupted& by) {
    const bool has_no_end = run.rounds == kForever || status.state == RunState::failed_but_logging;
    if (by.signal == SIGINT && has_no_end && status.run != 0) stop_if_possible(*session, status);
    interrupted = true;
    fmt::print(stderr, "interrupted; the same command resumes it\n");
  }

  for (const RunSummary& other : status.others_under_way())
    fmt::print(stderr, "run {} has not ended, and goes on when this cluster is next started\n", other.name);
  for (MachineStatus& machine : status.machines) machine.machine.up &= !interrupted;
  if (status.run != 0) save_last_status(options.dir, status);
  if (options.json) fmt::print("{}\n", to_json(status));
  if (has_failed(status.state)) throw Failure(status.failure);
  return interrupted && run.rounds != kForever ? 1 : 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->run.options.machines = 3;
  app.add_option("graph", options->graph, "The graph file")->required();
  app.add_option("--dir", options->dir, "Where the cluster keeps everything")->required()->type_name("DIR");
  options->run.add_to(app);
  app.add_option("--machines", options->run.options.machines, "How many machines to play (default: 3)")
      ->check(CLI::Range(2, 10'000));
  app.add_option("--http", options->http, "Where to serve the web page (default: a free loopback port)")
      ->type_name("HOST:PORT");
  app.add_flag("--json", options->json, "Print the final status");
  return [options] { return run(*options); };
}

const Command kCommand(Group::observe, "run", "Start a whole cluster on this machine, and run a graph on it", define);

}  // namespace
}  // namespace tidelock::cli
