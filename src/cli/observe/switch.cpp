// Goes over from some runs to their successors. No run is changed: the next begins beside it, and only then does it
// end. Each step is a submission or a stop that may be repeated, so the command keeps no state of its own.
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <cmath>

#include "cli/command.hpp"
#include "cli/common/guest_flags.hpp"
#include "cli/common/run_flags.hpp"
#include "cli/common/submission.hpp"
#include "graph/late_start.hpp"
#include "linux/graph/known_code.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::cli {
namespace {

constexpr Duration kLookPeriod = 200ms;
constexpr double kSecondsToListen = 10;  // For the next recording's receivers, before its guests need them.
constexpr double kSecondsAhead = 60;     // It begins no sooner, since two of each run need twice the room.
constexpr Duration kWaitingFeed = 5s;    // A failover takes less.

struct Options {
  ClusterOptions cluster;
  std::vector<std::tuple<std::string, std::string, std::string>> next;
  std::string at;
  std::optional<Round> retain;
  double wait_s = 300;
};

struct Pair {
  Status old;
  std::string name;  // Of the next,
  Graph graph;
  std::optional<Status> begun;  // which an earlier command may have submitted.
};

Round end_of_results(const Graph& graph, Round end) { return results_of(graph, {0, end}).end; }

// Of the input, by a graph that begins with what is sampled from that round on. A correlator waits for its next
// integration, and the run before it must go as far.
Round first_round_used(const Graph& graph, Round from) {
  constexpr Round kLongestWait = Round{1} << 32;
  const Round first_result = end_of_results(graph, from);
  for (Round step = kLongestWait; step > 0; step /= 2) {
    if (end_of_results(graph, from + step) == first_result) from += step;
  }
  return from;
}

// How long before its first sample such a guest may begin to read.
Round lead_of(const Graph& graph) {
  const Round first = first_round_used(graph, Round{1} << 32);
  const Round settling = first - std::min(first, results_of(graph, {first, kForever}).first);
  return settling + longest_lead(graph) + idle_lead(graph, cut_shape(graph));
}

class Switch {
 public:
  explicit Switch(const Options& options) : options_(options), session_(options.cluster.resolve()) {
    if (options.cluster.is_stopped()) throw BadInput("the cluster is not running");
    runs_ = session_.ask({Verb::list}).runs;
    for (const auto& [old, name, file] : options.next) add(old, name, file);
    for (const Pair& guest : guests_) {
      if (guest.old.options.guest->host != host_) throw BadInput("those runs do not all belong to one recording");
    }
    choose(host_);
    host_plan_ = session_.view().plan();
    host_graph_ = session_.graph();
    if (!start_time_of(host_graph_))
      throw BadInput(fmt::format("the graph of run {} has no `start`, so its rounds have no times", host_plan_.name));
    if (recording_) check_recording();
  }

  void run() {
    is_waiting_ = recording_ && has_waiting_feed();
    choose_time();
    while (!is_waiting_ && logged(status(host_)) + lead_ + rounds_of(kSecondsAhead) < at_round_) {
      if (!is_under_way(status(host_).state)) throw Failure(fmt::format("run {} has ended", host_plan_.name));
      session_.run_for(5 * kLookPeriod);
    }
    if (recording_) start_recording();
    for (const Pair& guest : guests_) start_guest(guest);
    for (const Pair& guest : guests_) end_guest(guest);
    if (recording_) end_recording();
  }

 private:
  Duration patience() const { return from_seconds(options_.wait_s); }
  Round rounds_of(double seconds) const { return static_cast<Round>(std::ceil(seconds * host_graph_.rate)); }

  Status status(RunId run) {
    Status status = session_.ask({.run = run, .links_of = kNoLinks}, patience());
    if (status.phase != Phase::normal) throw Failure(kNeedsRecovery);
    return status;
  }

  std::optional<Status> status_of(const std::string& name) {
    const auto run = std::ranges::find(runs_, name, &RunSummary::name);
    return run != runs_.end() ? std::optional(status(run->run)) : std::nullopt;
  }

  void choose(RunId run) {
    const Status chosen = status(run);
    session_.view().choose({chosen.name, run});
    session_.await_observation();
    if (session_.view().plan().forked_from != 0)
      throw BadInput(fmt::format("run {} is a fork; submit the next run yourself", chosen.name));
  }

  // Of the old recording's antennas: from the end of the shortest feed to that of the longest.
  Rounds ends_of(const Status& host) const {
    Rounds ends{kForever, 0};
    for (const LogStatus& log : host.logs) {
      if (!log.is_feed || host_graph_.nodes.at(log.node).is_attended()) continue;
      ends = {std::min(ends.first, log.committed), std::max(ends.end, log.committed)};
    }
    return ends;
  }
  Round logged(const Status& host) const { return ends_of(host).end; }

  // While all feeds wait, each has samples from its own end on. One that was far behind the rest was silent.
  Round first_to_record(const Status& host) const {
    const Rounds ends = ends_of(host);
    if (!is_waiting_ || !all_wait_) return ends.end;
    return std::max(ends.first, ends.end - std::min(ends.end, rounds_of(kSecondsAhead)));
  }

  void add(const std::string& old, const std::string& name, const std::string& file) {
    const std::optional<Status> before = status_of(old);
    if (!before) throw BadInput(fmt::format("the cluster has no run named {}; `tidelock runs` lists them", old));
    Pair pair{*before, name, load_graph(file).graph, status_of(name)};
    pair.name = name_of_run(name, pair.graph);
    if (!names_.insert(old).second || !names_.insert(pair.name).second)
      throw BadInput("each run may be named once, and each next one needs a name of its own");
    const std::optional<Guest>& guest = before->options.guest;
    if (pair.begun && (guest ? !pair.begun->options.guest : pair.begun->options.from == 0))
      throw BadInput(fmt::format("there is already a run named {}; choose another name", name));
    remember_code(pair.graph);
    choose(before->run);
    if (guest) {
      lead_ = std::max(lead_, lead_of(pair.graph));
      if (host_ == 0) host_ = guest->host;
      return guests_.push_back(std::move(pair));
    }
    const auto is_recording = [](const Graph& graph) {
      return graph.feeds.size() == graph.nodes.size() && graph.outputs.empty();
    };
    if (recording_ || !before->options.is_original() || !is_recording(session_.graph()) || !is_recording(pair.graph))
      throw BadInput(fmt::format("a switch takes one recording and its guests, and {} or {} is neither", old, file));
    host_ = before->run;
    recording_ = std::move(pair);
  }

  void check_recording() {
    const Graph& graph = recording_->graph;
    if (start_time_of(graph) != start_time_of(host_graph_) || graph.rate != host_graph_.rate) {
      throw BadInput(fmt::format("run {} has start = {} and rate = {}; write the next recording with the same",
                                 host_plan_.name, *start_time_of(host_graph_), host_graph_.rate));
    }
    for (const Instrument* instrument : Instrument::all()) {
      for (const Pair& guest : guests_) instrument->check_host(guest.graph, graph);
    }
    for (const RunSummary& run : runs_) {
      if (!is_under_way(run.state) || names_.contains(run.name)) continue;
      const RunOptions other = status(run.run).options;
      if (other.guest && other.guest->host == host_ && other.rounds > logged(recording_->old)) {
        throw BadInput(
            fmt::format("run {0} follows run {1} too, and would get no more input; give it a --next, or stop it",
                        run.name, host_plan_.name));
      }
    }
  }

  // Then the old runs cannot get as far as the switch, and their samples wait in the receivers.
  bool has_waiting_feed() {
    for (const Time deadline = session_.loop().now() + kWaitingFeed;; session_.run_for(kLookPeriod)) {
      const Status now = status(host_);
      const auto is_open = [](const LogStatus& log) { return log.open; };
      if (!is_under_way(now.state) || std::ranges::all_of(now.logs, is_open)) return false;
      all_wait_ = std::ranges::none_of(
          now.logs, [&](const LogStatus& log) { return log.open && !host_graph_.nodes.at(log.node).is_attended(); });
      if (session_.loop().now() > deadline) return true;
    }
  }

  // The receivers have let go of all that has been logged.
  Round earliest_round() {
    if (recording_ && recording_->begun && !is_waiting_) return recording_->begun->options.from + lead_;
    if (!recording_) return 0;
    return logged(status(host_)) + lead_ + (is_waiting_ && all_wait_ ? 0 : rounds_of(kSecondsToListen));
  }

  std::string first_second_from(Round round) const {
    const auto seconds = static_cast<std::int64_t>(std::ceil(static_cast<double>(round) / host_graph_.rate));
    return fmt::format("{:%FT%T}", fmt::gmtime(*start_time_of(host_graph_) + seconds));
  }

  void choose_time() {
    const auto has_begun = [](const Pair& guest) { return guest.begun.has_value(); };
    const Round earliest = std::ranges::any_of(guests_, has_begun) ? 0 : earliest_round();
    at_ = options_.at;
    if (at_ == "now") {
      if (std::ranges::any_of(guests_, has_begun))
        throw BadInput("this switch has begun; give the --at that was printed then");
      const Round margin = recording_ && recording_->begun && !is_waiting_ ? lead_ + rounds_of(kSecondsToListen) : 0;
      at_ = first_second_from(std::max(earliest, logged(status(host_)) + margin));
    }
    if (at_.find(':') == std::string::npos)
      throw BadInput("--at takes a time in UTC, such as 2027-03-01T14:00:00, or now");
    at_round_ = parse_round(at_, host_plan_, host_graph_, true);
    if (at_round_ < earliest)
      throw BadInput(
          fmt::format("the next recording could not have the samples for that; give --at {} or later, or now",
                      first_second_from(earliest)));
    fmt::print(stderr, "it goes over at {0}; if this is interrupted, give it again with --at {0}\n", at_);
  }

  RunOptions options_for(const Pair& pair, const std::function<void(RunOptions&)>& amend) const {
    RunFlags flags;
    const RunOptions& old = pair.old.options;
    flags.options = {.clock = old.clock,
                     .retain = old.retain,
                     .stride = old.stride,
                     .fixed_heads = old.fixed_heads,
                     .bridge_s = old.bridge_s};
    return flags.resolve(pair.graph, amend);
  }

  void start_recording() {
    const Status old = status(host_);
    const RunOptions options = options_for(*recording_, [&](RunOptions& run) {
      run.clock.rate = old.options.clock.rate;
      run.retain = options_.retain.value_or(run.retain);
      run.from = recording_->begun ? recording_->begun->options.from : first_to_record(old);
    });
    const RunId next = submit_and_await(session_, recording_->graph, recording_->name, options, patience()).run;
    fmt::print(stderr, "run {} records from round {}\n", recording_->name, options.from);
    const bool has_gone_on = std::ranges::any_of(guests_, [](const Pair& guest) { return guest.begun.has_value(); });
    if (!is_waiting_ && !has_gone_on && is_under_way(old.state)) await_samples(next, old);
  }

  // Of every antenna that both recordings have, and that the old one hears.
  void await_samples(RunId run, const Status& before) {
    const Time deadline = session_.loop().now() + patience();
    for (std::vector<std::string> unheard;; session_.run_for(kLookPeriod), unheard.clear()) {
      const Status next = status(run);
      const Status old = status(host_);
      bool is_too_late = session_.loop().now() > deadline;
      for (LogId feed = 0; feed < next.logs.size(); ++feed) {
        const LogStatus& log = next.logs[feed];
        const auto same = std::ranges::find(old.logs, log.name, &LogStatus::name);
        if (same == old.logs.end() || recording_->graph.nodes[log.node].is_attended() ||
            !recording_->graph.sources.contains(feed))
          continue;
        if (same->is_silent || same->flagged > before.logs.at(same - old.logs.begin()).flagged + rounds_of(1)) continue;
        const Round heard_from = next.options.from + log.flagged;
        const bool is_late = heard_from + lead_ > at_round_;
        if (is_late || log.committed <= heard_from) unheard.push_back(log.name);
        is_too_late |= is_late;
      }
      if (unheard.empty()) return;
      if (!is_too_late) continue;
      throw Failure(
          fmt::format("nothing has ended, since run {0} has not heard {1} in time; see `tidelock status --run {0}`, "
                      "and then stop and delete it, or give a later --at",
                      recording_->name, first_few(unheard)));
    }
  }

  void start_guest(const Pair& guest) {
    Graph graph = guest.graph;
    GuestFlags flags{
        .host = recording_ ? recording_->name : host_plan_.name, .span = {.from = at_}, .after = guest.old.name};
    const RunOptions options =
        options_for(guest, [&](RunOptions& run) { flags.resolve(options_.cluster, graph, guest.name, run); });
    submit_and_await(session_, graph, guest.name, options, patience());
    fmt::print(stderr, "run {} goes on from round {}\n", guest.name, options.guest->from);
  }

  void end_guest(const Pair& guest) {
    if (!is_under_way(status(guest.old.run).state)) return;
    choose(guest.old.run);
    const Plan plan = session_.view().plan();
    const Graph graph = session_.graph();
    RunOptions options = plan.options;
    options.rounds = std::min(options.rounds, end_of_results(graph, first_round_used(guest.graph, at_round_)));
    if (is_waiting_ || plan.failed() || options.rounds <= options.guest->from) return stop(guest.old);
    if (options.rounds < plan.options.rounds) {
      const std::uint64_t id = session_.loop().random() | 1;
      session_.submit(graph, {Verb::submit, 0, id, plan.name, plan.graph, plan.meaning, options}, patience());
    }
    fmt::print(stderr, "run {} ends at round {}\n", plan.name, options.rounds);
  }

  void end_recording() {
    const auto goes_on = [&](const Pair& guest) { return is_under_way(status(guest.old.run).state); };
    const auto is_short = [&] {
      const Status old = status(host_);
      return is_under_way(old.state) && logged(old) < at_round_;
    };
    while (!is_waiting_ && (is_short() || std::ranges::any_of(guests_, goes_on))) session_.run_for(kLookPeriod);
    if (const Status next = status_now(recording_->name); !is_logging(next.state))
      throw Failure(fmt::format("run {} has ended, so run {} goes on", next.name, host_plan_.name));
    stop(recording_->old);
  }

  Status status_now(const std::string& name) {
    runs_ = session_.ask({Verb::list}, patience()).runs;
    const std::optional<Status> found = status_of(name);
    if (!found) throw Failure(fmt::format("run {} has been deleted", name));
    return *found;
  }

  void stop(const Status& run) {
    session_.ask({Verb::stop, run.run}, patience());
    fmt::print(stderr, "run {} has ended, and keeps what it has\n", run.name);
  }

  const Options& options_;
  ClientSession session_;
  std::vector<RunSummary> runs_;
  std::set<std::string> names_;
  std::optional<Pair> recording_;
  std::vector<Pair> guests_;
  RunId host_ = 0;  // Of the old guests.
  Round lead_ = 0;  // The longest of the next ones.
  Plan host_plan_;
  Graph host_graph_;
  bool is_waiting_ = false;  // Some feed of it is closed,
  bool all_wait_ = false;    // or all are.
  std::string at_;
  Round at_round_ = 0;
};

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
  app.add_option("--wait", options->wait_s, "How many seconds to allow for each step")->capture_default_str();
  app.footer(
      "It starts the next recording and its guests, which keep the old ones' options and orders, and only then ends\n"
      "those. If it is interrupted, both go on, and the same command finishes it.");
  return [options] {
    Switch(*options).run();
    return 0;
  };
}

const Command kCommand(Group::observe, "switch", "Go over to the next recording or correlator, and lose no sample",
                       define);

}  // namespace
}  // namespace tidelock::cli
