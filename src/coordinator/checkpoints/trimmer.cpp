#include "coordinator/checkpoints/trimmer.hpp"

#include <fmt/format.h>

#include <cmath>

namespace tidelock {
namespace {
constexpr Duration kTrimPeriod = 2s;

Round reached_by(NodeId node, const Plan& plan, const Progress& progress) {
  return std::max(node < plan.furthest.size() ? plan.furthest[node] : 0,
                  node < progress.furthest.size() ? progress.furthest[node] : 0);
}

// The stretch begins anew whenever the plan's count of flags rises, so it can grow while that is all there are. An
// earlier release's plan may have a count, and no stretch.
void note_unflagged(Plan& plan, LogId feed, const Progress::Mark& mark, Round end) {
  Rounds& unflagged = plan.logs[feed].unflagged;
  const Round noted = plan.flagged.contains(feed) ? plan.flagged.at(feed).total : 0;
  if (noted > 0 && unflagged.first == 0) unflagged.first = mark.committed;
  unflagged.end = std::max(unflagged.first, mark.flagged == noted ? end : unflagged.end);
}

}  // namespace

std::string why_it_cannot_resume(const Plan& plan, const Graph& graph, const Progress& progress,
                                 const CutKeeper& cuts) {
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const LogLayout& log = plan.logs[feed];
    const NodeId node = graph.log(feed).node;
    if (log.borrowed || log.trimmed <= reached_by(node, plan, progress) || cuts.usable(cuts.shape().part[node]))
      continue;
    return fmt::format(
        "run {} cannot go on: its disks filled after it had failed, so {} starts at round {}, beyond its graph; submit "
        "the graph under another --name",
        plan.name, log.title(), log.trimmed);
  }
  return {};
}

// The present generation may have started before the safe cut, if that became usable only after the rewind.
Round Trimmer::round_now(const Plan& plan, NodeId node) const {
  const NodeReport& report = progress_.nodes[node];
  if (report.generation == plan.generation) return report.round;
  const Generation cell = plan.cell_with(node).began;
  const bool is_kept = cell != 0 && cell != plan.generation;  // It need not have reached the others' cut.
  return plan.cuts.empty() || is_kept ? 0 : plan.cuts[cuts_.shape().part[node]];
}

// A new head is told nothing by a writer that has finished. But none ever has more than its window unacknowledged.
Round Trimmer::heard_by_writer(const Plan& plan, const RunReports& reports, LogId feed) {
  Round& heard = heard_[feed];
  if (const Holding* head = reports.holding(plan.logs[feed].tail.head(), feed)) heard = std::max(heard, head->heard);
  const Round committed = progress_.committed(feed);
  heard = std::min(heard, committed);
  return std::max(heard, committed - std::min<Round>(committed, kLogWindowBytes / plan.logs[feed].frame_bytes + 1));
}

// Input from the safe cut on is what a rewind replays, so it stays whatever the retention setting says. So does input
// that its node has yet to read, or that its writer may yet resend, to be compared. New input comes before what only a
// graph that has failed would read, and before a second chance for old output.
Round Trimmer::unwanted_input(const Plan& plan, const RunReports& reports, LogId feed, bool is_out_of_room) {
  const NodeId node = graph_.log(feed).node;
  const PartId part = cuts_.shape().part[node];
  const Round committed = progress_.committed(feed);
  const Round old =
      std::min(committed - std::min(committed, plan.options.retain), heard_by_writer(plan, reports, feed));
  if (plan.failed() && old > reached_by(node, plan, progress_)) return old;
  const Round read = std::min({old, round_now(plan, node), cuts_.needed_from(part)});
  return is_out_of_room ? read : std::min(read, cuts_.start_of_outputs(part, plan));
}

// One round for all feeds, since a guest waits for the last of its own, and a pin begins where every log has rounds.
// A run with no rate has no real time for a guest to keep.
Round Trimmer::unwanted_by_guests(const Plan& plan, const Others& others) const {
  const double rate = plan.options.clock.rate > 0 ? plan.options.clock.rate : graph_.rate;
  if (others.is_out_of_room || rate <= 0 || others.needed_by_guests.empty()) return kForever;
  Round needed = kForever;
  Round trimmed = kForever;
  double sampled = std::ceil(rate * to_seconds(kTrimPeriod));
  for (const auto& [feed, first] : others.needed_by_guests) {
    needed = std::min(needed, first);
    trimmed = std::min(trimmed, turns_.at(feed).trimmed);
    sampled = std::min(sampled, static_cast<double>(turns_.at(feed).grown));
  }
  return std::max(needed - std::min(needed, plan.options.retain), trimmed + static_cast<Round>(sampled));
}

void Trimmer::begin_turn(const Plan& plan, Time now) {
  turn_ends_ = now + kTrimPeriod;
  turns_.resize(plan.logs.size());
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const Round committed = progress_.committed(log);
    turns_[log] = {plan.logs[log].trimmed, committed, Rounds{turns_[log].committed, committed}.count()};
  }
}

bool Trimmer::trim(Plan& plan, const RunReports& reports, const Others& others, Time now) {
  if (plan.options.retain == kForever) return false;
  bool any = false;
  if (now >= turn_ends_) begin_turn(plan, now);
  const Round past_guests = unwanted_by_guests(plan, others);
  Round followed_end = kForever;
  for (const auto& [feed, first] : others.needed_by_guests)
    followed_end = std::min(followed_end, progress_.committed(feed));
  for (LogId log = plan.logs.size(); log-- > 0;) {  // The outputs first, since the feeds go by them.
    LogLayout& layout = plan.logs[log];
    if (layout.borrowed) continue;
    // Once in each turn, which spares etcd. A log that is recovering as the turn begins does not miss it.
    if (layout.trimmed > turns_.at(log).trimmed) continue;
    const PartId part = cuts_.shape().part[graph_.log(log).node];
    const Round committed = progress_.committed(log);
    // Output before the cut's own would hold input back to an earlier one, though nobody has asked for it.
    const Round cut = cuts_.needed_from(part);
    const Round needed = cuts_.are_records_sparse(plan) ? cuts_.shape().round_at(graph_.log(log).node, cut) : cut;
    // A feed that no guest follows does not wait for one that has fallen behind it.
    const Round lead = others.needed_by_guests.contains(log) ? 0 : committed - std::min(committed, followed_end);
    const Round unwanted = layout.is_feed
                               ? std::min(unwanted_input(plan, reports, log, others.is_out_of_room), past_guests + lead)
                               : std::min(committed - std::min(committed, plan.options.retain), needed);
    if (unwanted > layout.trimmed) {
      any = true;
      layout.trimmed_under = plan.options.retain;
      if (layout.is_feed) note_unflagged(plan, log, progress_.logs[log], unwanted);
    }
    layout.trim(unwanted, others.held);
  }
  if (any) plan.trimmed_under = std::min(plan.trimmed_under, plan.options.retain);
  return any;
}

}  // namespace tidelock
