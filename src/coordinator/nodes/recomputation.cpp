#include "coordinator/nodes/recomputation.hpp"

#include "coordinator/facts/survey.hpp"
#include "coordinator/logs/catch_up.hpp"

namespace tidelock {
namespace {
constexpr Duration kLeastPatience = 3s;
constexpr Duration kShorteningPeriod = 100ms;  // A new client cannot load a plan that changes at every step.
constexpr Duration kRestartPause =
    1s;  // The scrub finds damage a little at a time, and each find would begin the replay anew.

// The rounds up to `end` that the machines which are up cannot give. Nothing while one of those has yet to say.
std::optional<RoundSet> unreadable(const Plan& plan, const RunReports& reports, LogId log, const Segment& segment,
                                   Round end = kForever) {
  const auto is_silent = [&](const Holder& holder) {
    return plan.machines[holder.machine].up && reports.copy_on(holder, log, segment.epoch) == nullptr;
  };
  if (std::ranges::any_of(segment.holders, is_silent)) return std::nullopt;
  const Rounds rounds = segment.rounds.within({0, end});
  return Survey(plan, reports, log, segment, rounds).coverage.readable().missing(plan.logs[log].kept(rounds));
}

// Where a holder has yet to answer, the plan's word stands.
RoundSet missing_output(const Plan& plan, const RunReports& reports, LogId log) {
  RoundSet missing;
  for (const Segment& segment : plan.logs[log].sealed) {
    const RoundSet kept = plan.logs[log].kept(segment.rounds);
    missing.add(unreadable(plan, reports, log, segment).value_or(kept.within(plan.logs[log].recompute)));
  }
  return missing;
}

// By feed: the rounds at which a replay would come to a stand.
std::vector<RoundSet> missing_input(const Plan& plan, const Graph& graph, const RunReports& reports,
                                    const Progress& progress) {
  std::vector<RoundSet> gaps;
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const LogLayout& layout = plan.logs[feed];
    RoundSet& missing = gaps.emplace_back(layout.lost);
    missing.add(layout.pinned.missing({0, layout.trimmed}));
    const auto add = [&](const Segment& segment) {
      missing.add(unreadable(plan, reports, feed, segment, progress.committed(feed)).value_or(RoundSet{}));
    };
    std::ranges::for_each(layout.sealed, add);
    if (layout.tail.is_being_sealed()) add(layout.tail.as_segment());
  }
  return gaps;
}

// The rounds that a node would run in a replay from that cut. The other parts of the graph start from their own.
Rounds reach_of(const Plan& plan, const Graph& graph, const CutKeeper& cuts, const std::vector<RoundSet>& gaps,
                NodeId node, Round cut) {
  const CutShape& shape = cuts.shape();
  std::vector<Round> stops(graph.nodes.size(), kForever);
  for (LogId feed = 0; feed < gaps.size(); ++feed) {
    const NodeId input = graph.log(feed).node;
    const Round start = shape.part[input] == shape.part[node] ? cut : cuts.usable(shape.part[input]).value_or(cut);
    stops[input] = gaps[feed].next(shape.round_at(input, start));
  }
  const bool in_step = plan.clock().pacing == Pacing::barrier;
  return {shape.round_at(node, cut), in_step ? std::ranges::min(stops) : resting_rounds(graph, stops)[node]};
}

bool gives_other_bytes(const Plan& plan) {
  return plan.failed() && plan.failure_cause.kind == FailureCause::Kind::nondeterminism;
}

// Of the outputs whose nodes have to go back for old rounds: how far they could be by now.
MendingTurns::Outputs held_up_outputs(const Plan& plan, const RunReports& reports, const Recomputation::Facts& facts) {
  const Graph& graph = facts.graph;
  const CutShape& shape = facts.cuts.shape();
  std::set<PartId> going_back;
  for (LogId log = graph.feeds.size(); log < plan.logs.size(); ++log) {
    const NodeId node = graph.log(log).node;
    const std::optional<Round> latest = facts.cuts.usable(shape.part[node]);
    if (latest && plan.logs[log].recompute.next(0) < shape.round_at(node, *latest)) going_back.insert(shape.part[node]);
  }
  std::vector<RoundSet> gaps = missing_input(plan, graph, reports.lenient(), facts.progress);
  for (LogId feed = 0; feed < gaps.size(); ++feed) gaps[feed].add({facts.progress.committed(feed), kForever});
  auto due = static_cast<double>(plan.options.rounds);
  if (plan.options.clock.rate > 0 && facts.schedule_age)
    due = std::clamp(to_seconds(*facts.schedule_age) * plan.options.clock.rate, 0.0, due);
  MendingTurns::Outputs outputs;
  for (LogId log = graph.feeds.size(); log < plan.logs.size(); ++log) {
    const NodeId node = graph.log(log).node;
    if (!going_back.contains(shape.part[node])) continue;
    const Rounds reach = reach_of(plan, graph, facts.cuts, gaps, node, *facts.cuts.usable(shape.part[node]));
    outputs[log] = {facts.progress.committed(log),
                    std::min({reach.end, static_cast<Round>(due) + facts.rest.lead(node), plan.options.rounds})};
  }
  return outputs;
}

// Those that are missing, and those on the way to the first of them. A replay leaves records, which shorten that way.
Round rounds_to_replay(const Plan& plan, const Recomputation::Facts& facts, LogId log) {
  const RoundSet& missing = plan.logs[log].recompute;
  if (missing.empty()) return 0;
  const NodeId node = facts.graph.log(log).node;
  const CutShape& shape = facts.cuts.shape();
  Round from = 0;
  for (const Round cut : facts.cuts.starts(shape.part[node])) {
    if (shape.round_at(node, cut) <= missing.next(0)) from = shape.round_at(node, cut);
  }
  return missing.next(0) - from + missing.count();
}

bool feeds_are_known(const Plan& plan) {
  return std::ranges::all_of(plan.logs, [](const LogLayout& log) {
    return !log.is_feed || log.tail.is_final() || log.tail.state == TailState::open;
  });
}

}  // namespace

void Recomputation::steer(Plan& plan, const RunReports& reports, const Facts& facts) {
  if (!reports.all_in() || reports.calling_roll()) return;
  const Progress& progress = facts.progress;
  const CutKeeper& cuts = facts.cuts;
  if (!generation_ && recomputes(plan)) outdated_ = plan.generation;  // The last coordinator may have thought so.
  if (std::exchange(generation_, plan.generation) != plan.generation) restart_at_ = loop_.now() + kRestartPause;
  has_failed_ &= plan.failed();
  if (gives_other_bytes(plan)) std::ranges::for_each(plan.logs, await_abandoned_disks);
  bool can_rewind = may_replay(plan);
  for (PartId part = 0; part < cuts.shape().parts; ++part) can_rewind &= !cuts.starts(part).empty();
  std::vector<RoundSet> gaps;
  std::set<PartId> changed;
  std::set<PartId> astray;  // Its present replay cannot reach what is wanted.
  for (LogId log = graph_->feeds.size(); log < plan.logs.size(); ++log) {
    LogLayout& layout = plan.logs[log];
    if (layout.is_from_plugin) continue;
    const RoundSet missing = can_rewind ? missing_output(plan, reports, log) : RoundSet{};
    if (missing.empty()) missing_since_.erase(log);
    if (missing.empty() && layout.recompute.empty() && layout.owed_end == 0 && !layout.catching_up()) continue;

    const NodeId node = graph_->log(log).node;
    const PartId part = cuts.shape().part[node];
    if (gaps.empty()) gaps = missing_input(plan, *graph_, reports.lenient(), progress);
    const auto reach_from = [&](Round cut) { return reach_of(plan, *graph_, cuts, gaps, node, cut); };
    RoundSet within_reach;
    Round from = 0;
    for (const Round cut : cuts.starts(part)) {
      within_reach.add(reach_from(cut));
      if (cuts.shape().round_at(node, cut) <= missing.next(0)) from = cut;
    }
    RoundSet wanted = overdue(plan, log, missing, reports, from).within(within_reach);
    if (wanted != layout.recompute && !wanted.empty() && wanted == missing && layout.recompute.covers(wanted)) {
      const bool is_time = loop_.now() >= shorten_at_[log];
      is_time ? void(shorten_at_[log] = loop_.now() + kShorteningPeriod) : void(wanted = layout.recompute);
    }
    if (wanted != layout.recompute) {
      const bool has_grown = !layout.recompute.covers(wanted);
      const bool may_leap = wanted.empty() && cuts.usable(part) > progress.nodes[node].round;
      changed.insert(part);
      if (has_grown) outdated_ = plan.generation;
      if ((layout.recompute.empty() && has_grown && mends(plan)) || may_leap) plan.halt();
    }
    if (!wanted.empty() && (plan.cuts.empty() || !reach_from(plan.cuts[part]).contains(wanted.next(0))))
      astray.insert(part);
    // Also if it is another output that has changed, and has kept the part at this cut so far.
    if (changed.contains(part) && astray.contains(part) && mends(plan)) plan.halt();
    layout.recompute = wanted;
    for (const Rounds run : wanted.runs()) layout.lost.remove(run), layout.suspect.remove(run);
    if (!plan.ended()) continue;

    const Round ceiling = layout.least_sure_end();
    const bool is_bounded = feeds_are_known(plan) && (ceiling < plan.most_rounds || is_fed(*graph_, log));
    // Rounds that a disk has brought back are sooner copied, and one new round would shut them out.
    const bool catches_up =
        !layout.returned && can_rewind && is_bounded && reach_from(cuts.starts(part).back()).end >= ceiling;
    const Round owed_end = std::max(wanted.end(), catches_up && ceiling < kForever ? ceiling : 0);
    if (owed_end > std::exchange(layout.owed_end, owed_end)) plan.halt();
  }
  take_turns(plan, reports, facts);
  // At every step until the generation is over, since this plan may never be written.
  if (outdated_ == plan.generation && recomputes(plan) && mends(plan) && loop_.now() >= restart_at_) plan.halt();
}

void Recomputation::take_turns(Plan& plan, const RunReports& reports, const Facts& facts) {
  Round missing = 0;
  for (LogId log = graph_->feeds.size(); log < plan.logs.size(); ++log) missing += rounds_to_replay(plan, facts, log);
  if (missing == 0 || plan.ended() || !plan.computes()) return void(turns_ = {});
  if (turns_.update(loop_.now(), missing, held_up_outputs(plan, reports, facts))) turned_in_ = plan.generation;
  if (turned_in_ >= plan.generation) plan.halt();
}

bool Recomputation::may_replay(const Plan& plan) const {
  if (!plan.failed()) return true;
  return !has_failed_ && plan.options.is_original() && !gives_other_bytes(plan);
}

bool recomputes(const Plan& plan) {
  return std::ranges::any_of(plan.logs, [](const LogLayout& log) { return !log.recompute.empty(); });
}

// Holders that are merely away may come back, and a replay holds up new output. They are given as long as it would
// take, so the wait and the replay together cost at most twice what the better of them would have.
RoundSet Recomputation::overdue(const Plan& plan, LogId log, const RoundSet& missing, const RunReports& reports,
                                Round from) {
  if (missing.empty()) return {};
  const LogLayout& layout = plan.logs[log];
  if (layout.catching_up() && layout.least_sure_end() < kForever && !plan.ended())
    missing_since_.erase(log);  // New output comes first.
  const Time since = missing_since_.try_emplace(log, loop_.now()).first->second;
  const double rate = plan.ended() ? 0 : plan.options.clock.rate;
  const double replay_s = rate > 0 ? static_cast<double>(missing.end() - from) / rate : 0;
  if (to_seconds(loop_.now() - since) > std::max(to_seconds(kLeastPatience), replay_s)) return missing;

  RoundSet certain = layout.recompute;
  certain.add(layout.lost);
  certain.add(layout.suspect);
  const auto may_return = [&](const Holder& holder) {
    return !plan.machines[holder.machine].up && !reports.is_retired(holder.machine);
  };
  for (const Segment& segment : layout.sealed) {
    if (!plan.any_up(segment.holders) && std::ranges::none_of(segment.holders, may_return)) certain.add(segment.rounds);
  }
  return missing.within(certain);
}

}  // namespace tidelock
