#include "client/switch.hpp"

#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/guest_flags.hpp"
#include "cli/common/handover.hpp"
#include "cli/common/run_flags.hpp"
#include "cli/common/submission.hpp"
#include "cli/common/succession.hpp"
#include "client/sample_probe.hpp"
#include "linux/graph/known_code.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::vector<std::tuple<std::string, std::string, std::string>> next;
  std::string at;
  std::optional<Round> retain;
  double wait_s = 300;
  bool gives_up = false;
};

class Console final : public SwitchConsole {
 public:
  explicit Console(const Options& options)
      : options_(options), patience_(from_seconds(options.wait_s)), session_(options.cluster.resolve()) {}

  Time now() override { return session_.loop().now(); }
  void wait(Duration time) override { session_.run_for(time); }
  void tell(const std::string& line) override { fmt::print(stderr, "{}\n", line); }
  Status ask(const Request& request) override { return session_.ask(request, patience_); }

  Run fetch(const Status& run) override {
    session_.view().choose({run.name, run.run});
    session_.await_observation();
    return {session_.view().plan(), session_.graph()};
  }

  std::set<LogId> have_samples(const Status& run, const std::map<LogId, Round>& rounds) override {
    session_.view().choose({run.name, run.run});
    if (!session_.run_until([&] { return !session_.view().plan().logs.empty(); }, kLongestFailover)) return {};
    const SampleProbe probe(session_.view(), rounds);
    session_.run_until([&] { return probe.is_done(); }, kLongestFailover);
    return probe.with_samples();
  }

  RunId start_recording(const NextRun& next, const RunOptions& old, Round from) override {
    const RunFlags flags{.options = {.rounds = old.rounds, .from = from}, .wishes = {.retain = options_.retain}};
    return submit_and_await(session_, next.graph, next.name, flags.resolve(next.graph, old), patience_).run;
  }

  Round start_guest(const NextRun& next, const RunOptions& old, const std::string& host,
                    const std::string& at) override {
    Graph graph = next.graph;
    const GuestFlags guest{.host = host, .span = {.from = at}, .after = next.old};
    const RunOptions options = RunFlags{.options = {.rounds = old.rounds}}.resolve(
        graph, old, [&](RunOptions& run) { guest.resolve(options_.cluster, graph, next.name, run); });
    RunFlags{.wishes = {.retain = options.retain}}.warn(graph, options);
    guest.submit(options_.cluster, session_, graph, next.name, options, patience_);
    return options.first_round();
  }

  void submit_again(const Run& run, const RunOptions& options) override {
    const std::uint64_t id = session_.loop().random() | 1;
    const Plan& plan = run.plan;
    session_.submit(run.graph, {Verb::submit, 0, id, plan.name, plan.graph, plan.meaning, options}, patience_);
  }

  Round round_at(const std::string& time, const Run& recording) override {
    return parse_round(time, recording.plan, recording.graph, true);
  }
  Rounds results_of(const Graph& graph, Rounds sampled) override { return cli::results_of(graph, sampled); }
  void check_options(const Graph& graph, const RunOptions& options) override {
    RunFlags{.options = {.rounds = options.rounds}}.resolve(graph, options, [&](RunOptions& run) {
      if (options.guest) run.sources.clear();  // Most are its host's.
    });
  }
  void check_host(const Graph& guest, const Graph& recording) override {
    for (const Instrument* instrument : Instrument::all()) instrument->check_host(guest, recording);
  }

 private:
  const Options& options_;
  Duration patience_;
  ClientSession session_;
};

// A guest's submission would refuse the same, but only once the next recording had been started.
void check_inheritance(Console& console, const ClusterLocation& cluster, const SwitchOrder& order) {
  const std::vector<RunSummary> runs = console.ask({Verb::list}).runs;
  for (const NextRun& next : order.next) {
    const auto old = std::ranges::find(runs, next.old, &RunSummary::name);
    if (old == runs.end() || std::ranges::count(runs, next.name, &RunSummary::name) > 0) continue;
    if (!console.ask({.run = old->run, .links_of = kNoLinks}).options.guest) continue;
    for (const Handover* handover : Handover::all()) {
      const OrdersSoFar so_far = orders_so_far(cluster, next.old, *handover);
      Round now = 0;
      for (const LogStatus& log : so_far.status.logs) now = std::max(now, log.committed);
      handover->inherit(so_far.graph, so_far.orders, now, next.graph);
    }
  }
}

int run(const Options& options) {
  SwitchOrder order{.at = options.at, .patience = from_seconds(options.wait_s), .gives_up = options.gives_up};
  for (const auto& [old, name, file] : options.next) {
    Graph graph = load_graph(file).graph;
    remember_code(graph);
    order.next.push_back({old, name_of_run(name, graph), std::move(graph)});
  }
  Console console(options);
  if (options.cluster.is_stopped()) throw BadInput("the cluster is not running");
  // Machines are away then, and the old orders may be with them. The sky must not wait for those.
  if (!order.gives_up) check_inheritance(console, options.cluster, order);
  switch_runs(console, order);
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.remove_option(app.get_option("--run"));
  app.add_option("--next", options->next, "A run, the name of the one that follows it, and that one's graph file")
      ->required()
      ->type_name("RUN NAME FILE")
      ->allow_extra_args(false);
  app.add_option("--at", options->at, "The time of the first sample that the next guests work on")
      ->required()
      ->type_name("UTC|now");
  app.add_option("--retain", options->retain, "Of the next recording (default: as the old one)")
      ->type_name("N")
      ->check(is_round());
  // Frees the samples that wait behind a closed feed; there is no speed to measure. Off, since a feed is also closed
  // during a slow failover, and the old runs would then lack their last rounds for nothing. Turn it on when status
  // names it. See journal/observatory/going-over-to-the-next-run.md.
  app.add_flag("--give-up", options->gives_up, "If a feed waits, stop the old runs where they are");
  app.add_option("--wait", options->wait_s, "How many seconds a step may get no further")->capture_default_str();
  app.footer(
      "It starts the next recording and its guests, which keep the old ones' options, end, pins and orders, and only\n"
      "then ends those. If it is interrupted, both go on, and the same command finishes it.");
  return [options] { return run(*options); };
}

const Command kCommand(Group::observe, "switch", "Go over to the next recording or correlator, and lose no sample",
                       define);

}  // namespace
}  // namespace tidelock::cli
