#include "client/switch.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <cmath>

#include "client/guest_planner.hpp"
#include "client/seam.hpp"
#include "cluster/follower_pins.hpp"
#include "graph/expiry.hpp"
#include "graph/late_start.hpp"
#include "graph/results.hpp"

namespace tidelock {
namespace {

constexpr Duration kLookPeriod = 200ms;
constexpr double kSecondsToListen = 10;  // For the next recording's receivers, before its guests need them.
constexpr double kSecondsAhead = 60;     // It begins no sooner, since two of each run need twice the room.
constexpr Duration kComplaintPeriod = 30s;

struct Pair {
  const NextRun& next;
  Status old;
  Graph old_graph;
  std::optional<Status> begun;  // The next, if an earlier command has submitted it.
  RunOptions carried;           // For the next.
};

// What a step waits for.
struct Obstacle {
  std::string text;    // Empty if there is none.
  Round progress = 0;  // While this rises, the step is given more time.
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
    for (const Pair& guest : guests_) check_guest(guest.next.graph);
  }

  // Every refusal comes before the first start. No run ends before its successor has taken over.
  void run() {
    if (order_.gives_up && recording_) given_up_ = waiting_feeds();
    choose_time();
    if (const std::string reason = why_too_late(); !reason.empty()) throw BadInput(reason);
    if (recording_) plan_next(*recording_);
    for (Pair& guest : guests_) plan_next(guest);
    console_.tell(fmt::format("it goes over at {0}; if this is interrupted, give it again with --at {0}", at_));

    if (!is_giving_up()) await_time();
    if (recording_) start_recording();
    if (const std::string reason = why_too_late(); !reason.empty()) throw Failure("nothing has ended, since " + reason);
    for (const Pair& guest : guests_) start_guest(guest);
    for (const Pair& guest : guests_) end_guest(guest);
    make_next_guest_the_latest();
    if (recording_) end_recording();
  }

 private:
  bool is_giving_up() const { return !given_up_.empty(); }
  bool has_a_guest_begun() const {
    return std::ranges::any_of(guests_, [](const Pair& guest) { return guest.begun.has_value(); });
  }

  Round end_of_results(const Graph& graph, Round end) { return console_.results_of(graph, {0, end}).end; }

  // The rounds of the next run's outputs that have the results of the same input as those of the old one's.
  Rounds in_next(const Pair& pair, Rounds rounds) {
    const ResultsOf old = [&](Rounds sampled) { return console_.results_of(pair.old_graph, sampled); };
    const Round first = console_.results_of(pair.next.graph, {input_before(old, rounds.first), kForever}).first;
    if (rounds.end >= kForever) return {first, kForever};
    return {first, std::min(kForever, end_of_results(pair.next.graph, input_before(old, rounds.end - 1) + 1))};
  }

  Round end_of(const Pair& guest) {
    return end_of_results(guest.old_graph, first_round_used(guest.next.graph, at_round_));
  }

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

  // A feed that was given up has samples from its own end on. One that is far behind, and has none, was silent.
  Round first_to_record(const Status& host) const {
    const Round longest = logged(host);
    Round first = longest;
    for (const LogId feed : given_up_) {
      const LogStatus& log = host.logs.at(feed);
      if (host_graph_.nodes.at(log.node).is_attended()) continue;
      const auto has_rounds = [](const ReceiverStatus& each) { return each.report.unlogged.count() > 1; };
      const Round earliest =
          std::ranges::any_of(log.receivers, has_rounds) ? 0 : longest - std::min(longest, rounds_of(kSecondsAhead));
      first = std::min(first, std::max(log.committed, earliest));
    }
    return first;
  }

  bool gives_up_all_antennas() const {
    for (LogId feed = 0; feed < host_graph_.feeds.size(); ++feed) {
      if (!given_up_.contains(feed) && !host_graph_.nodes[host_graph_.feeds[feed].node].is_attended()) return false;
    }
    return is_giving_up();
  }

  void add(const NextRun& next) {
    const std::optional<Status> before = status_of(next.old);
    if (!before) throw BadInput(fmt::format("the cluster has no run named {}; `tidelock runs` lists them", next.old));
    Pair pair{next, *before, {}, status_of(next.name), before->options};
    if (!names_.insert(next.old).second || !names_.insert(next.name).second)
      throw BadInput("each run may be named once, and each next one needs a name of its own");
    const std::optional<Guest>& guest = before->options.guest;
    const auto could_be_next = [&](const Status& run) {
      return is_under_way(run.state) && (guest ? run.options.guest.has_value() : run.options.from != 0);
    };
    if (pair.begun && !could_be_next(*pair.begun))
      throw BadInput(fmt::format("there is already a run named {}; choose another name", next.name));
    pair.old_graph = fetch(before->run).graph;
    if (guest) {
      lead_ = std::max(lead_, lead_of(next.graph));
      if (host_ == 0) host_ = guest->host;
      return guests_.push_back(std::move(pair));
    }
    const auto is_recording = [](const Graph& graph) {
      return graph.feeds.size() == graph.nodes.size() && graph.outputs.empty();
    };
    if (recording_ || !before->options.is_original() || !is_recording(pair.old_graph) || !is_recording(next.graph)) {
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
    console_.check_host(graph, host_graph_);
    for (const RunSummary& run : runs_) {
      if (is_under_way(run.state) && !names_.contains(run.name) && needs_more_input(run.run)) {
        throw BadInput(
            fmt::format("run {0} follows run {1} too, and would get no more input; give it a --next, or stop it",
                        run.name, host_plan_.name));
      }
    }
  }

  bool needs_more_input(RunId run) {
    try {
      const RunOptions other = status(run).options;
      return other.guest && other.guest->host == host_ && other.rounds > logged(recording_->old);
    } catch (const BadInput&) {  // It has just been deleted, as every audit is.
      return false;
    }
  }

  void check_guest(const Graph& guest) {
    const Graph& graph = recording_ ? recording_->next.graph : host_graph_;
    Plan host = host_plan_;
    if (recording_) {
      host.name = recording_->next.name;
      host.logs.clear();
      for (const LogSpec& feed : graph.feeds) {
        LogLayout& log = host.logs.emplace_back();
        log.name = feed.name;
        log.is_feed = true;
        log.frame_bytes = feed.frame_bytes;
      }
    }
    plan_guest(guest, host, graph);
    console_.check_host(guest, graph);
  }

  // Both guests would have those integrations. Once a next guest has begun, the time can no longer be changed.
  std::string why_too_late() {
    if (is_giving_up() || has_a_guest_begun()) return {};
    for (const Pair& guest : guests_) {
      if (status(guest.old.run).progress() <= end_of(guest)) continue;
      return fmt::format("run {} has results beyond that time; give --at {} or later, or now", guest.old.name,
                         first_second_from(round_for_now()));
    }
    return {};
  }

  // The next run ends with the same input as the old one would have. An end at or before the seam was only the old
  // one's own.
  void plan_next(Pair& pair) {
    const Round end = pair.old.options.rounds;
    const bool is_guest = pair.old.options.guest.has_value();
    if (pair.begun) {
      pair.carried.rounds = pair.begun->options.rounds;
      return;
    }
    const bool goes_on = end < kForever && end > (is_guest ? end_of(pair) : at_round_);
    pair.carried.rounds = goes_on ? in_next(pair, {0, end}).end : kForever;
    try {
      check_expiry(pair.next.graph, pair.carried.rounds, pair.carried.retain != kForever);
    } catch (const BadInput&) {
      throw BadInput(fmt::format("run {} would outlast its delay model with the {}", pair.next.name,
                                 goes_on ? "end of run " + pair.old.name + "; write its graph with more --days"
                                         : "retention of run " + pair.old.name + "; first submit that again with a " +
                                               "--to after the switch, or with --retain all"));
    }
    console_.check_options(pair.next.graph, pair.carried);
  }

  // Those that stay closed for longer than a failover. The old runs cannot get as far as the switch then.
  std::set<LogId> waiting_feeds() {
    for (const Time deadline = console_.now() + kLongestFailover;; console_.wait(kLookPeriod)) {
      const Status now = status(host_);
      std::set<LogId> closed;
      for (LogId feed = 0; feed < now.logs.size() && is_under_way(now.state); ++feed) {
        if (!now.logs[feed].open) closed.insert(feed);
      }
      if (closed.empty() || console_.now() > deadline) return closed;
    }
  }

  // The receivers have let go of all that has been logged.
  Round earliest_round() {
    if (!recording_ || has_a_guest_begun()) return 0;
    if (recording_->begun && !is_giving_up()) return recording_->begun->options.from + lead_;
    return round_for_now();
  }

  // It leaves the next receivers the time to listen, and the old guests the time to be told their end.
  Round round_for_now() {
    const Round margin = gives_up_all_antennas() ? 0 : rounds_of(kSecondsToListen);
    return logged(status(host_)) + (recording_ ? lead_ : 0) + margin;
  }

  std::string first_second_from(Round round) const {
    const auto seconds = static_cast<std::int64_t>(std::ceil(static_cast<double>(round) / host_graph_.rate));
    return fmt::format("{:%FT%T}", fmt::gmtime(*start_time_of(host_graph_) + seconds));
  }

  void choose_time() {
    const Round earliest = earliest_round();
    at_ = order_.at;
    if (at_ == "now") {
      if (has_a_guest_begun()) throw BadInput("this switch has begun; give the --at that was printed then");
      at_ = first_second_from(std::max(earliest, round_for_now()));
    }
    if (at_.find(':') == std::string::npos)
      throw BadInput("--at takes a time in UTC, such as 2027-03-01T14:00:00, or now");
    at_round_ = console_.round_at(at_, {host_plan_, host_graph_});
    if (at_round_ < earliest)
      throw BadInput(
          fmt::format("the next recording could not have the samples for that; give --at {} or later, or now",
                      first_second_from(earliest)));
    // Allowing for the rounding up to a second.
    if (is_giving_up() && !has_a_guest_begun() && order_.at != "now" && at_round_ > earliest + rounds_of(2))
      throw BadInput("--give-up stops the old runs at once, so nothing would run until that time; give --at now");
  }

  void await(const std::string& outcome, const std::function<Obstacle()>& look) {
    Round progress = 0;
    Time moved_at = console_.now();
    Time told_at = console_.now();
    for (Obstacle obstacle = look(); !obstacle.text.empty(); obstacle = look()) {
      if (obstacle.progress > progress) moved_at = told_at = console_.now();
      progress = std::max(progress, obstacle.progress);
      if (console_.now() - moved_at > order_.patience)
        throw Failure(fmt::format("{}, since {}", outcome, obstacle.text));
      if (console_.now() - told_at > kComplaintPeriod) {
        told_at = console_.now();
        console_.tell("it waits, since " + obstacle.text);
      }
      console_.wait(kLookPeriod);
    }
  }

  // Until that time has come by the clock, the feeds may well stand still.
  void await_time() {
    const Round ahead = lead_ + rounds_of(kSecondsAhead);
    await("nothing has begun", [&]() -> Obstacle {
      const Status host = status(host_);
      if (logged(host) + ahead >= at_round_) return {};
      if (!is_under_way(host.state)) throw Failure(fmt::format("run {} has ended", host.name));
      console_.wait(4 * kLookPeriod);
      return {fmt::format("run {0} has not got near that time; see `tidelock status --run {0}`", host.name),
              logged(host) + clock_up_to_seam(host)};
    });
  }

  // Rises with the coordinator's clock, until that shows the time of the switch.
  Round clock_up_to_seam(const Status& host) const {
    const auto seam_s = static_cast<std::int64_t>(static_cast<double>(at_round_) / host_graph_.rate);
    return static_cast<Round>(
        std::max<std::int64_t>(0, std::min(host.unix_ms / 1000, *start_time_of(host_graph_) + seam_s)));
  }

  void start_recording() {
    const Status old = status(host_);
    seam_.emplace(console_, old, host_graph_, at_round_, given_up_);
    const Round from = recording_->begun ? recording_->begun->options.from : first_to_record(old);
    next_host_ = console_.start_recording(recording_->next, recording_->carried, from);
    console_.tell(fmt::format("run {} records from round {}", recording_->next.name, from));
    if (!has_a_guest_begun() && is_under_way(old.state)) await_hearing();
    carry_pins(*recording_, at_round_);
  }

  void await_hearing() {
    const auto has_not_heard = [&](const std::vector<std::string>& feeds) {
      return fmt::format(
          "run {0} has not heard {1} in time; see `tidelock status --run {0}`, start any senders of your own for it, "
          "and give a later --at, or stop and delete it",
          recording_->next.name, first_few(feeds));
    };
    await("nothing has ended", [&]() -> Obstacle {
      seam_->look(status(host_), status(next_host_));
      const std::vector<std::string> late = seam_->heard_after(at_round_ - std::min(at_round_, lead_));
      if (!late.empty()) throw Failure("nothing has ended, since " + has_not_heard(late));
      const std::vector<std::string> unheard = seam_->unheard();
      return {unheard.empty() ? "" : has_not_heard(unheard)};
    });
  }

  void start_guest(const Pair& guest) {
    const std::string& host = recording_ ? recording_->next.name : host_plan_.name;
    const Round from = console_.start_guest(guest.next, guest.carried, host, at_);
    console_.tell(fmt::format("run {} goes on from round {}", guest.next.name, from));
    carry_pins(guest, end_of(guest));
  }

  // Those that reach beyond the old run's end. An exporter follows one run, and a guest's pin holds its own input.
  void carry_pins(const Pair& pair, Round old_end) {
    for (const auto& [name, pin] : status(pair.old.run).pins) {
      if (pin.leased || pin.owner || pin.span.end <= old_end || name.starts_with(kFollowerPins)) continue;
      const Status next = status_now(pair.next.name);
      Rounds span = in_next(pair, pin.span).within({next.options.first_round(), next.options.rounds});
      for (const LogStatus& log : next.logs) span.first = std::max(span.first, log.trimmed);
      if (span.empty() || next.pins.contains(name)) continue;
      console_.ask({.verb = Verb::pin, .run = next.run, .name = name, .span = span});
      console_.tell(
          fmt::format("run {} has pin {} too, from round {} up to {}", next.name, name, span.first, span.end));
    }
  }

  void name_exporters(const Status& old, const std::string& next) {
    const auto is_an_exporters = [](const auto& pin) { return pin.first.starts_with(kFollowerPins); };
    if (std::ranges::any_of(old.pins, is_an_exporters))
      console_.tell(fmt::format("`export --follow` ends with run {}; start one for run {}", old.name, next));
  }

  void end_guest(const Pair& guest) {
    const Status before = status(guest.old.run);
    if (!is_under_way(before.state)) return;
    name_exporters(before, guest.next.name);
    const SwitchConsole::Run old = fetch(guest.old.run);
    RunOptions options = old.plan.options;
    options.rounds = std::min(options.rounds, end_of(guest));
    if (is_giving_up() || old.plan.failed() || options.rounds <= options.guest->from) return stop(guest.old);
    if (options.rounds < old.plan.options.rounds) console_.submit_again(old, options);
    console_.tell(fmt::format("run {} ends at round {}", old.plan.name, options.rounds));
    if (const Round saved = status(guest.old.run).progress(); saved > options.rounds) {
      console_.tell(
          fmt::format("it had saved up to round {} by then; run {} has those results too", saved, guest.next.name));
    }
  }

  // An old guest is given its end by a submission, and a command with no --run means the last that was submitted.
  void make_next_guest_the_latest() {
    if (guests_.empty() || is_giving_up()) return;
    const SwitchConsole::Run next = fetch(status_now(guests_.back().next.name).run);
    if (next.plan.state == RunState::running) console_.submit_again(next, next.plan.options);
  }

  Obstacle obstacle_to_end() {
    const Status old = status(host_);
    const Status next = status_now(recording_->next.name);
    if (!is_logging(next.state))
      throw Failure(fmt::format("run {} has ended, so run {} goes on", next.name, host_plan_.name));
    seam_->look(old, next);
    Obstacle obstacle{.progress = seam_->progress() + clock_up_to_seam(old)};
    const auto note = [&](const std::string& run, const std::string& what) {
      obstacle.text = fmt::format("run {0} {1}; see `tidelock status --run {0}`, and give this again", run, what);
    };
    for (const Pair& guest : guests_) {
      const Status now = status(guest.old.run);
      obstacle.progress += now.progress();
      if (is_under_way(now.state) && !is_giving_up()) note(now.name, "has not finished");
    }
    if (!is_under_way(old.state)) return obstacle;
    if (const auto feeds = seam_->not_taken_over(); !feeds.empty())
      note(next.name, fmt::format("has no sample of {} past the switch", first_few(feeds)));
    if (logged(old) < at_round_ && !is_giving_up()) note(old.name, "has not been logged up to the switch");
    if (const auto feeds = seam_->not_finished(); !feeds.empty())
      note(old.name, fmt::format("has not logged {} up to the switch", first_few(feeds)));
    return obstacle;
  }

  void end_recording() {
    await(fmt::format("run {} goes on", host_plan_.name), [&] { return obstacle_to_end(); });
    carry_pins(*recording_, at_round_);  // Those that have been made meanwhile.
    name_exporters(status(host_), recording_->next.name);
    stop(recording_->old);
    if (!is_giving_up()) set_last_round();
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
  std::vector<RunSummary> runs_;
  std::set<std::string> names_;
  std::optional<Pair> recording_;
  std::vector<Pair> guests_;
  RunId host_ = 0;  // Of the old guests.
  Round lead_ = 0;  // The longest of the next ones.
  Plan host_plan_;
  Graph host_graph_;
  std::set<LogId> given_up_;  // Of its feeds.
  RunId next_host_ = 0;
  std::optional<Seam> seam_;
  std::string at_;
  Round at_round_ = 0;
};

}  // namespace

void switch_runs(SwitchConsole& console, const SwitchOrder& order) { Switch(console, order).run(); }

}  // namespace tidelock
