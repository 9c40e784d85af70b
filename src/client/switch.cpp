#include "client/switch.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <cmath>

#include "graph/late_start.hpp"

namespace tidelock {
namespace {

constexpr Duration kLookPeriod = 200ms;
constexpr double kSecondsToListen = 10;  // For the next recording's receivers, before its guests need them.
constexpr double kSecondsAhead = 60;     // It begins no sooner, since two of each run need twice the room.
constexpr Duration kWaitingFeed = 5s;    // A failover takes less.

struct Pair {
  const NextRun& next;
  Status old;
  std::optional<Status> begun;  // The next, if an earlier command has submitted it.
};

class Switch {
 public:
  Switch(SwitchConsole& console, const SwitchOrder& order) : console_(console), order_(order) {
    runs_ = console.ask({Verb::list}).runs;
    for (const NextRun& next : order.next) add(next);
    for (const Pair& guest : guests_) {
      if (guest.old.options.guest->host != host_) throw BadInput("those runs do not all belong to one recording");
    }
    SwitchConsole::Run host = fetch(host_);
    host_plan_ = std::move(host.plan);
    host_graph_ = std::move(host.graph);
    if (!start_time_of(host_graph_))
      throw BadInput(fmt::format("the graph of run {} has no `start`, so its rounds have no times", host_plan_.name));
    if (recording_) check_recording();
  }

  void run() {
    is_waiting_ = order_.gives_up && recording_ && has_waiting_feed();
    choose_time();
    while (!is_waiting_ && logged(status(host_)) + lead_ + rounds_of(kSecondsAhead) < at_round_) {
      if (!is_under_way(status(host_).state)) throw Failure(fmt::format("run {} has ended", host_plan_.name));
      await_feeds(5 * kLookPeriod);
    }
    if (recording_) start_recording();
    for (const Pair& guest : guests_) start_guest(guest);
    for (const Pair& guest : guests_) end_guest(guest);
    if (recording_) end_recording();
  }

 private:
  Round end_of_results(const Graph& graph, Round end) { return console_.results_of(graph, {0, end}).end; }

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
    const Round settling = first - std::min(first, console_.results_of(graph, {first, kForever}).first);
    return settling + longest_lead(graph) + idle_lead(graph, cut_shape(graph));
  }

  Round rounds_of(double seconds) const { return static_cast<Round>(std::ceil(seconds * host_graph_.rate)); }

  Status status(RunId run) {
    Status status = console_.ask({.run = run, .links_of = kNoLinks});
    if (status.phase != Phase::normal) throw Failure(kNeedsRecovery);
    return status;
  }

  std::optional<Status> status_of(const std::string& name) {
    const auto run = std::ranges::find(runs_, name, &RunSummary::name);
    return run != runs_.end() ? std::optional(status(run->run)) : std::nullopt;
  }

  SwitchConsole::Run fetch(RunId id) {
    SwitchConsole::Run run = console_.fetch(status(id));
    if (run.plan.forked_from != 0)
      throw BadInput(fmt::format("run {} is a fork; submit the next run yourself", run.plan.name));
    return run;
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

  void add(const NextRun& next) {
    const std::optional<Status> before = status_of(next.old);
    if (!before) throw BadInput(fmt::format("the cluster has no run named {}; `tidelock runs` lists them", next.old));
    Pair pair{next, *before, status_of(next.name)};
    if (!names_.insert(next.old).second || !names_.insert(next.name).second)
      throw BadInput("each run may be named once, and each next one needs a name of its own");
    const std::optional<Guest>& guest = before->options.guest;
    const auto could_be_next = [&](const Status& run) {
      return is_under_way(run.state) && (guest ? run.options.guest.has_value() : run.options.from != 0);
    };
    if (pair.begun && !could_be_next(*pair.begun))
      throw BadInput(fmt::format("there is already a run named {}; choose another name", next.name));
    const Graph old_graph = fetch(before->run).graph;
    if (guest) {
      lead_ = std::max(lead_, lead_of(next.graph));
      if (host_ == 0) host_ = guest->host;
      return guests_.push_back(std::move(pair));
    }
    const auto is_recording = [](const Graph& graph) {
      return graph.feeds.size() == graph.nodes.size() && graph.outputs.empty();
    };
    if (recording_ || !before->options.is_original() || !is_recording(old_graph) || !is_recording(next.graph)) {
      throw BadInput(
          fmt::format("a switch takes one recording and its guests, and {} or {} is neither", next.old, next.name));
    }
    host_ = before->run;
    recording_.emplace(std::move(pair));
  }

  void check_recording() {
    const Graph& graph = recording_->next.graph;
    if (start_time_of(graph) != start_time_of(host_graph_) || graph.rate != host_graph_.rate) {
      throw BadInput(fmt::format("run {} has start = {} and rate = {}; write the next recording with the same",
                                 host_plan_.name, *start_time_of(host_graph_), host_graph_.rate));
    }
    for (const Pair& guest : guests_) console_.check_host(guest.next.graph, graph);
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
    for (const Time deadline = console_.now() + kWaitingFeed;; console_.wait(kLookPeriod)) {
      const Status now = status(host_);
      const auto is_open = [](const LogStatus& log) { return log.open; };
      if (!is_under_way(now.state) || std::ranges::all_of(now.logs, is_open)) return false;
      all_wait_ = std::ranges::none_of(
          now.logs, [&](const LogStatus& log) { return log.open && !host_graph_.nodes.at(log.node).is_attended(); });
      if (console_.now() > deadline) return true;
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
    at_ = order_.at;
    if (at_ == "now") {
      if (std::ranges::any_of(guests_, has_begun))
        throw BadInput("this switch has begun; give the --at that was printed then");
      const Round margin = recording_ && recording_->begun && !is_waiting_ ? lead_ + rounds_of(kSecondsToListen) : 0;
      at_ = first_second_from(std::max(earliest, logged(status(host_)) + margin));
    }
    if (at_.find(':') == std::string::npos)
      throw BadInput("--at takes a time in UTC, such as 2027-03-01T14:00:00, or now");
    at_round_ = console_.round_at(at_, {host_plan_, host_graph_});
    if (at_round_ < earliest)
      throw BadInput(
          fmt::format("the next recording could not have the samples for that; give --at {} or later, or now",
                      first_second_from(earliest)));
    console_.tell(fmt::format("it goes over at {0}; if this is interrupted, give it again with --at {0}", at_));
  }

  void start_recording() {
    const Status old = status(host_);
    const Round from = recording_->begun ? recording_->begun->options.from : first_to_record(old);
    const RunId next = console_.start_recording(recording_->next, old.options, from);
    console_.tell(fmt::format("run {} records from round {}", recording_->next.name, from));
    const bool has_gone_on = std::ranges::any_of(guests_, [](const Pair& guest) { return guest.begun.has_value(); });
    if (is_waiting_) return await_receivers(next, old);
    if (!has_gone_on && is_under_way(old.state)) await_samples(next, old);
  }

  // The old recording's receivers are closed with it, and that is next.
  void await_receivers(RunId run, const Status& old) {
    const auto is_heard = [](const LogStatus& log) {
      return std::ranges::any_of(log.receivers, [](const ReceiverStatus& each) {
        return each.report.reception == Reception::hearing && each.report.pid != 0;
      });
    };
    const auto has_yet_to_hear = [&](const LogStatus& log) {
      const auto same = std::ranges::find(old.logs, log.name, &LogStatus::name);
      return same != old.logs.end() && is_heard(*same) && !is_heard(log);
    };
    const Time deadline = console_.now() + from_seconds(kSecondsToListen);
    while (console_.now() < deadline && std::ranges::any_of(status(run).logs, has_yet_to_hear))
      console_.wait(kLookPeriod);
  }

  // Of every antenna that both recordings have, and that the old one hears.
  void await_samples(RunId run, const Status& before) {
    const Time deadline = console_.now() + order_.patience;
    for (std::vector<std::string> unheard;; console_.wait(kLookPeriod), unheard.clear()) {
      const Status next = status(run);
      const Status old = status(host_);
      bool is_too_late = console_.now() > deadline;
      for (LogId feed = 0; feed < next.logs.size(); ++feed) {
        const LogStatus& log = next.logs[feed];
        const auto same = std::ranges::find(old.logs, log.name, &LogStatus::name);
        if (same == old.logs.end() || recording_->next.graph.nodes[log.node].is_attended() ||
            !recording_->next.graph.sources.contains(feed))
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
                      recording_->next.name, first_few(unheard)));
    }
  }

  void start_guest(const Pair& guest) {
    const std::string& host = recording_ ? recording_->next.name : host_plan_.name;
    const Round from = console_.start_guest(guest.next, guest.old.options, host, at_);
    console_.tell(fmt::format("run {} goes on from round {}", guest.next.name, from));
  }

  void end_guest(const Pair& guest) {
    if (!is_under_way(status(guest.old.run).state)) return;
    const SwitchConsole::Run old = fetch(guest.old.run);
    RunOptions options = old.plan.options;
    options.rounds = std::min(options.rounds, end_of_results(old.graph, first_round_used(guest.next.graph, at_round_)));
    if (is_waiting_ || old.plan.failed() || options.rounds <= options.guest->from) return stop(guest.old);
    if (options.rounds < old.plan.options.rounds) console_.submit_again(old, options);
    console_.tell(fmt::format("run {} ends at round {}", old.plan.name, options.rounds));
  }

  // Now and then it says what is in the way.
  void await_feeds(Duration time) {
    console_.wait(time);
    const Status host = status(host_);
    const auto closed = std::ranges::find(host.logs, false, &LogStatus::open);
    if (closed == host.logs.end() || !is_under_way(host.state)) all_open_at_ = console_.now();
    if (console_.now() - all_open_at_ < 6 * kWaitingFeed) return;
    all_open_at_ = console_.now();
    console_.tell(fmt::format("feed {} waits, and so does this; `tidelock status --run {}` has the way out",
                              closed->name, host.name));
  }

  // An antenna that has yet to be logged up to the switch.
  bool is_short() {
    const Status old = status(host_);
    const auto lags = [&](const LogStatus& log) {
      const bool is_supplied = host_plan_.options.sources.contains(static_cast<LogId>(&log - old.logs.data()));
      return is_supplied && !host_graph_.nodes.at(log.node).is_attended() && !(log.open && log.is_silent) &&
             log.committed < at_round_;
    };
    return is_under_way(old.state) && (logged(old) < at_round_ || std::ranges::any_of(old.logs, lags));
  }

  void end_recording() {
    const auto goes_on = [&](const Pair& guest) { return is_under_way(status(guest.old.run).state); };
    while (!is_waiting_ && (is_short() || std::ranges::any_of(guests_, goes_on))) await_feeds(kLookPeriod);
    if (const Status next = status_now(recording_->next.name); !is_logging(next.state))
      throw Failure(fmt::format("run {} has ended, so run {} goes on", next.name, host_plan_.name));
    stop(recording_->old);
    if (!is_waiting_) set_last_round();
  }

  // A receiver that was away has not heard of the stop. Its later samples must not wait for the old recording.
  void set_last_round() {
    const Round shortest = ends_of(status(host_)).first;
    console_.ask({.verb = Verb::stop, .run = host_, .options = {.rounds = std::max(at_round_, shortest)}});
  }

  Status status_now(const std::string& name) {
    runs_ = console_.ask({Verb::list}).runs;
    const std::optional<Status> found = status_of(name);
    if (!found) throw Failure(fmt::format("run {} has been deleted", name));
    return *found;
  }

  void stop(const Status& run) {
    console_.ask({Verb::stop, run.run});
    console_.tell(fmt::format("run {} has ended, and keeps what it has", run.name));
  }

  SwitchConsole& console_;
  const SwitchOrder& order_;
  Time all_open_at_ = console_.now();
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

}  // namespace

void switch_runs(SwitchConsole& console, const SwitchOrder& order) { Switch(console, order).run(); }

}  // namespace tidelock
