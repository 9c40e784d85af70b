#include "cli/common/guest_flags.hpp"

#include <fmt/format.h>

#include "cli/common/submission.hpp"
#include "cli/common/succession.hpp"
#include "client/guest_planner.hpp"
#include "client/present_round.hpp"
#include "graph/guest_span.hpp"
#include "log/frame_joiner.hpp"
#include "log/reader.hpp"

namespace tidelock::cli {
namespace {

constexpr std::string_view kNow = "now";

bool is_time(const std::string& text) { return text != kNow && text.find_first_not_of("0123456789") != text.npos; }

Rounds rounds_given(const SpanOptions& span, const Plan& host, const Graph& hosts_graph, Round now) {
  const auto parse = [&](const std::string& text, Round otherwise) {
    return text.empty() ? otherwise : text == kNow ? now : parse_round(text, host, hosts_graph, true);
  };
  const Rounds given{parse(span.from, 0), parse(span.to, kForever)};
  if (given.empty()) throw BadInput(fmt::format("there are no rounds from {} up to {}", given.first, given.end));
  return given;
}

// A round is one of the outputs. A time is when the input was sampled, and its results may come later.
Rounds output_rounds(const SpanOptions& span, const Graph& graph, Rounds given) {
  const Rounds results = results_of(graph, given);
  return {is_time(span.from) ? results.first : given.first, is_time(span.to) ? results.end : given.end};
}

std::optional<Round> first_result_from_round_0(const Graph& graph, Rounds sampled, const Guest& guest) {
  for (const Instrument* instrument : Instrument::all()) {
    if (const std::optional<Round> first = instrument->first_result(graph, sampled, guest.begins())) return first;
  }
  return std::nullopt;
}

// One of those committed rounds that has samples. Flags may go on for hours, so it reads only a few frames: the last,
// then ever further back, and the first.
std::optional<Round> find_samples(ClientSession& session, const Status& host, LogId feed, Rounds rounds) {
  LogReader reader(session.view().access(), feed);
  reader.note_committed(rounds.end);
  for (Round round = rounds.end, back = 1; round > rounds.first; back *= 2) {
    round = rounds.end - std::min(back, rounds.count());
    std::optional<bool> has_samples;
    reader.read({round, round + 1},
                [&](const Frames& frames) { has_samples = !frames.records.empty() && !is_flagged(frames.at(round)); });
    session.run_until([&] { return has_samples.has_value(); }, ClientSession::kPatience);
    if (!has_samples) {
      throw Failure(fmt::format("feed {} cannot be read, so `now` is not known; try again, or give a round or a time",
                                host.logs[feed].name));
    }
    if (*has_samples) return round;
  }
  return std::nullopt;
}

Round logged_by_now(ClientSession& session, const Status& host, const Guest& guest) {
  PresentRound present;
  for (const LogStatus& log : host.logs) {
    if (log.is_feed && guest.follows(log.name)) present.add_feed(log.committed, log.flagged);
  }
  // The counts do not say where the flags are. Those of a feed that goes further may be from an earlier outage.
  for (LogId feed = 0; feed < host.logs.size(); ++feed) {
    const LogStatus& log = host.logs[feed];
    while (log.is_feed && guest.follows(log.name) && present.get() < log.committed) {
      const std::optional<Round> sampled = find_samples(session, host, feed, {present.get(), log.committed});
      if (!sampled) break;
      present.add_feed(log.committed, log.committed - *sampled - 1);
    }
  }
  return present.get();
}

// 0 if there is none.
RunId run_named(ClientSession& session, const std::string& name) {
  const std::vector<RunSummary> runs = session.ask({Verb::list}).runs;
  const auto named = std::ranges::find(runs, name, &RunSummary::name);
  return named != runs.end() ? named->run : 0;
}

std::optional<Guest> guest_named(ClientSession& session, const std::string& name) {
  const RunId run = run_named(session, name);
  return run != 0 ? session.ask({.run = run, .links_of = kNoLinks}).options.guest : std::nullopt;
}

// A name may have been mistyped, and the run would then wait in silence.
void name_unfed_inputs(const Graph& graph, const RunOptions& options) {
  std::vector<std::string> names;
  for (LogId log = 0; graph.is_feed(log) && !options.synthetic; ++log) {
    const LogSpec& feed = graph.log(log);
    if (!options.guest->follows(feed.name) && !options.sources.contains(log) && !graph.nodes[feed.node].is_attended())
      names.push_back(feed.name);
  }
  if (names.empty()) return;
  fmt::print(stderr, "run {} lacks {}, which this run must be fed itself, from round {}\n", options.guest->host_name,
             first_few(names), options.guest->cut());
}

bool is_same(const InheritedList& one, const InheritedList& other) {
  return std::tie(one.node, one.parameter, one.values) == std::tie(other.node, other.parameter, other.values);
}

void withdraw(ClientSession& session, RunId run, Duration timeout) {
  session.ask({Verb::stop, run}, timeout);
  session.ask({Verb::remove, run}, timeout);
}

}  // namespace

void GuestFlags::add_to(CLI::App& app) {
  auto* feeds_of = app.add_option("--feeds-of", host, "Follow that run's feeds of the same names, and its schedule")
                       ->type_name("RUN")
                       ->check([](const std::string& name) { return name.empty() ? "name a run" : ""; });
  app.add_option("--from", span.from, "Begin at this round of that run, or with what was sampled at this time")
      ->type_name("R|UTC|now")
      ->needs(feeds_of);
  app.add_option("--to", span.to, "End before this round, or with what was sampled before this time")
      ->type_name("R|UTC|now")
      ->excludes("--rounds");
  app.add_option("--after", after, "Go on with the field, gains and flags that were ordered for that run, or with none")
      ->type_name("RUN|none")
      ->needs(feeds_of);
}

void GuestFlags::resolve(const ClusterLocation& cluster, Graph& graph, const std::string& name,
                         RunOptions& options) const {
  set_inherited_lists(graph, {});  // It may have been copied from another guest.
  set_guest_span(graph, 0);
  if (host.empty()) {
    if (span.to == kNow) throw BadInput("--to now needs --feeds-of");
    if (is_time(span.to) && !start_time_of(graph))
      throw BadInput("the graph has no `start`, so it cannot end at a time; give --rounds");
    if (!span.to.empty()) options.rounds = output_rounds(span, graph, rounds_given(span, {.name = name}, graph, 0)).end;
    return;
  }
  ClusterLocation location = cluster;
  location.run = {host};
  ClientSession session(location.resolve());
  session.run_status();  // It refuses a run that there is not.
  session.await_observation();
  const Graph hosts_graph = session.graph();
  Guest& guest = options.guest.emplace(plan_guest(graph, session.view().plan(), hosts_graph));
  for (const Instrument* instrument : Instrument::all()) instrument->check_host(graph, hosts_graph);

  const Status status = session.run_status();
  const std::optional<Guest> before = guest_named(session, name);
  const auto began_or = [&](Round otherwise) { return before ? before->from : otherwise; };
  const Round now =
      span.to == kNow || (span.from == kNow && !before) ? logged_by_now(session, status, guest) : began_or(0);
  const Rounds given = rounds_given(span, session.view().plan(), hosts_graph, now);
  const Rounds rounds = output_rounds(span, graph, given);
  guest.from = span.from.empty() || span.from == kNow ? began_or(rounds.first) : rounds.first;
  Round sampled_from = 0;  // If that is later than its stages begin, in round 0.
  if (is_time(span.from) && began_or(kForever) != guest.from) {
    if (const std::optional<Round> first = first_result_from_round_0(graph, given, guest)) {
      guest.from = *first;
      sampled_from = given.first;
    }
  }
  const Graph resumed = before ? graph_of_run(cluster, name) : Graph{};
  if (before && before->from == guest.from && guest.from != 0 && before->begins() == 0)
    sampled_from = guest_span_of(resumed);
  if (sampled_from > 0) {
    set_guest_span(graph, sampled_from);
    guest.stage_lead = std::max(guest.stage_lead, guest.from);
    guest.lead = std::max(guest.lead, guest.from);
  }
  if (!span.to.empty()) options.rounds = rounds.end;
  if (options.rounds <= guest.from) {
    throw BadInput(fmt::format("it would begin at round {}, and end at {}; rounds are counted as in run {}", guest.from,
                               options.rounds, host));
  }
  const std::vector<InheritedList> lists = before ? inherited_lists(resumed) : inherit(cluster, after, graph, options);
  if (before && !after.empty() && (lists.empty() ? !inherit(cluster, after, graph, options).empty() : after == "none"))
    throw BadInput(fmt::format("run {} began with other orders than --after {} gives; delete it first", name, after));
  set_inherited_lists(graph, lists);
  if (!after.empty() && after != "none") guest.after = run_named(session, after);
  options.clock.rate = status.options.clock.rate;
  std::erase_if(options.sources, [&](const auto& source) { return guest.follows(graph.log(source.first).name); });
  name_unfed_inputs(graph, options);
}

Status GuestFlags::submit(const ClusterLocation& cluster, ClientSession& session, Graph graph, const std::string& name,
                          const RunOptions& options, Duration timeout) const {
  if (!options.guest || run_named(session, name_of_run(name, graph)) != 0)
    return submit_and_await(session, graph, name, options, timeout);
  for (const Time deadline = session.loop().now() + timeout;;) {
    const Status status = session.submit(graph, name, options, timeout);
    std::vector<InheritedList> lists;
    try {
      lists = inherit(cluster, after, graph, options);
    } catch (const std::exception&) {
      withdraw(session, status.run, timeout);
      throw;
    }
    if (std::ranges::is_permutation(lists, inherited_lists(graph), is_same))
      return await_start(session, status, deadline);
    withdraw(session, status.run, timeout);
    if (session.loop().now() > deadline)
      throw Failure(fmt::format("run {} keeps getting orders; submit this when they have all been logged", after));
    set_inherited_lists(graph, lists);
  }
}

}  // namespace tidelock::cli
