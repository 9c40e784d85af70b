#include "coordinator/runs/reruns.hpp"

#include <fmt/format.h>

#include "coordinator/runs/borrowed_input.hpp"
#include "coordinator/runs/guests.hpp"

namespace tidelock {
namespace {

constexpr Round kMostStretchesAhead = 16;
constexpr std::uint64_t kBytesAhead = 64 * kMiB;  // Of one node's records.

bool borrows_from(const Plan& plan, RunId run) {
  return plan.borrows() && std::ranges::count(plan.options.lenders(), run) > 0;
}

using Reads = std::function<bool(const LogLayout& feed)>;

// Why the lender's feeds, or else its outputs, cannot give those rounds.
std::string obstacle(const Plan& lender, bool feeds, Rounds rounds, const Reads& reads,
                     const std::optional<Guest>& guest = {}) {
  if (lender.state == RunState::deleted) return fmt::format("run {} has been deleted", lender.name);
  for (const LogLayout& log : lender.logs) {
    if (log.is_feed != feeds || (log.borrowed && lender.options.guest) || (guest && !guest->follows(log.name)))
      continue;
    if (feeds && (!log.keeps(rounds) || log.lost.overlaps(rounds)) && !reads(log)) continue;
    if (log.borrowed) return fmt::format("run {} does not have {}", lender.name, log.title());
    if (!log.keeps(rounds))
      return fmt::format("{} starts at round {}: earlier rounds were trimmed", log.title(), log.trimmed);
    if (log.lost.overlaps(rounds))
      return fmt::format("{} has lost every copy of rounds {}", log.title(), log.lost.to_string());
  }
  return {};
}

std::string other_history(const Plan& borrower, const Plan& feeds) {
  if (!borrower.options.rerun || feeds.state == RunState::deleted) return {};
  if (feeds.seen.includes(borrower.lender_stamp)) {
    if (!may_have_replaced_input(feeds, borrower)) return {};
    return fmt::format("since a recovery or a forced seal, run {} may have other input than run {} has read",
                       feeds.name, borrower.name);
  }
  return fmt::format(
      "run {} was made from another version of run {}, which is now a run of its own; see `tidelock runs`",
      borrower.name, feeds.name);
}

std::string obstacle(const Rerun& rerun, const Plan& source, const Plan& feeds, const Plan* host, Rounds needed,
                     const Reads& reads) {
  if (std::string reason = other_history(source, feeds); !reason.empty()) return reason;
  const Round end = rerun.ends.empty() ? 0 : std::ranges::max(rerun.ends);
  const Rounds input{needed.first, std::min({end, rerun.input_end, needed.end})};
  if (host != nullptr && feeds.options.guest) {
    if (std::string reason = why_input_is_in_doubt(feeds, *host); !reason.empty()) return reason;
    if (std::string reason = obstacle(*host, true, input, reads, feeds.options.guest); !reason.empty()) return reason;
  }
  const std::string reason = obstacle(feeds, true, input, reads);
  return reason.empty() ? obstacle(source, false, {rerun.span.first, rerun.audit ? end : 0}, reads) : reason;
}

// An ended replay needs no input beyond the output that it has lost, so a pin may have all that it takes.
Round needed_end(const Plan& plan) {
  Round end = 0;
  for (const LogLayout& log : plan.logs) end = std::max({end, log.lost.end(), log.recompute.end()});
  return plan.ended() && end > 0 ? end : kForever;
}

bool has_lenders(const Rerun& rerun, const Ties& ties) {
  return ties.source != nullptr && ties.feeds != nullptr && (rerun.host == 0 || ties.host != nullptr);
}

}  // namespace

RoundSet held_rounds(const Plan& plan, const ClusterMap& map) {
  RoundSet held;
  for (const auto& [name, pin] : plan.pins) held.add(pin.held);
  for (const auto& [run, other] : map.runs) {
    if (borrows_from(other, plan.run)) held.add(other.options.rerun->held);
  }
  return held;
}

const Plan* borrower_of(RunId run, const ClusterMap& map) {
  const auto found = std::ranges::find_if(map.runs, [&](const auto& other) { return borrows_from(other.second, run); });
  return found == map.runs.end() ? guest_of(run, map) : &found->second;
}

// A replay needs no output, so where there are no feeds only its checkpoint shows that trimming has overtaken it.
std::string why_rerun_is_refused(const Rerun& rerun, const std::string& meaning, const ClusterMap& map) {
  const Plan& source = map.runs.at(rerun.source);
  // Another graph may read only the feeds that are left. That is checked once it has been loaded.
  const auto is_left = [&](const LogLayout& log) { return log.is_feed && log.keeps({rerun.cut(), rerun.cut() + 1}); };
  const bool may_choose = rerun.blank && !rerun.audit && meaning != source.meaning &&
                          std::ranges::any_of(map.runs.at(rerun.feeds).logs, is_left);
  const auto reads = [&](const LogLayout& feed) { return !may_choose || is_left(feed); };
  if (std::string reason =
          obstacle(rerun, source, map.runs.at(rerun.feeds), map.find(rerun.host), {rerun.cut(), kForever}, reads);
      !reason.empty())
    return reason;
  const StretchId id = rerun.cut() / source.stride;
  if (rerun.blank || rerun.cuts == source.first_cuts() || source.stretches_wanted().covers({id, id + 1})) return {};
  return fmt::format("run {} no longer has its checkpoint at round {}: it was trimmed", source.name, rerun.cut());
}

std::string why_rerun_fails(const Plan& plan, const Graph& graph, const CutShape& shape, const Ties& ties) {
  const Rerun& rerun = *plan.options.rerun;
  if (rerun.ends.size() != graph.nodes.size() || rerun.cuts.size() != shape.parts)
    return "the re-run was planned for another graph";
  if (!has_lenders(rerun, ties)) return {};
  if (std::string reason = other_history(plan, *ties.feeds); !reason.empty() && !ties.feeds->unproven) return reason;
  Round first = rerun.cut();
  for (LogId feed = 0; feed < plan.logs.size() && graph.is_feed(feed) && plan.ended(); ++feed)
    first = std::max(first, plan.logs[feed].trimmed);
  const auto reads = [&](const LogLayout& feed) {
    return std::ranges::count(graph.feeds, feed.name, &LogSpec::name) > 0;
  };
  if (std::string reason = obstacle(rerun, *ties.source, *ties.feeds, ties.host, {first, needed_end(plan)}, reads);
      !reason.empty())
    return reason;
  for (const LogLayout& log : plan.logs) {
    const Plan& lender = log.is_feed ? *ties.feeds : *ties.source;
    const bool is_shared = log.is_feed && ties.host != nullptr && ties.host->find_same_log(log);
    if (log.borrowed && !is_shared && !lender.find_same_log(log))
      return fmt::format("run {} has no {} with frames of that size", lender.name, log.title());
  }
  return {};
}

bool can_borrow(const Plan& plan, const Graph& graph, const CutShape& shape, const Ties& ties) {
  if (!plan.ended()) return true;
  return plan.is_replay_to_be_mended() && has_lenders(*plan.options.rerun, ties) && !ties.feeds->unproven &&
         why_rerun_fails(plan, graph, shape, ties).empty();
}

void follow_lenders(Plan& plan, const Graph& graph, const Ties& ties) {
  if (!plan.is_replay_to_be_mended() || !has_lenders(*plan.options.rerun, ties)) return;
  const Round end = std::min(std::ranges::max(plan.options.rerun->ends), plan.options.rerun->input_end);
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    LogLayout& log = plan.logs[feed];
    const Plan* lender = ties.feeds->find_same_log(log) ? ties.feeds : ties.host;
    const std::optional<LogId> theirs = lender != nullptr ? lender->find_same_log(log) : std::nullopt;
    if (!theirs) continue;
    const RoundSet before = log.kept({0, end});
    if (before.empty()) continue;
    follow_trimming(log, lender->logs[*theirs], {before.next(0), end});
    if (plan.computes() && log.kept({0, end}) != before) plan.halt();
  }
}

void borrow_logs(Plan& plan, const Graph& graph, const CutShape& shape) {
  const Rerun& rerun = *plan.options.rerun;
  for (LogId id = 0; id < plan.logs.size(); ++id) {
    LogLayout& log = plan.logs[id];
    log.borrowed = log.is_feed || rerun.audit;
    const NodeId node = graph.log(id).node;
    const Round first = shape.round_at(node, rerun.cuts[shape.part[node]]);
    log.trimmed = log.tail.first = log.borrowed ? first : std::max(first, rerun.span.first);
  }
}

void borrow_earlier_input(Plan& plan, const Graph& graph, const CutShape& shape) {
  for (LogId id = 0; graph.is_feed(id); ++id) {
    const NodeId node = graph.log(id).node;
    LogLayout& log = plan.logs[id];
    log.trimmed = log.tail.first =
        std::min(log.trimmed, shape.round_at(node, plan.options.rerun->cuts[shape.part[node]]));
    log.pinned = {};
  }
}

void retain_first_checkpoint(Plan& plan, const CutShape& shape) {
  const std::vector<Round> cuts = plan.first_cuts();
  if (plan.is_audit() || cuts.size() != shape.parts) return;
  plan.retained.clear();
  for (const Round cut : cuts) plan.retained.push_back(cut == 0 ? std::vector<Round>{} : std::vector{cut});
}

void note_compared(Plan& plan, const Progress& progress) {
  if (!plan.is_audit()) return;
  plan.findings.compared.add(progress.compared);
  for (const Round cut : plan.cuts) {
    if (cut > plan.options.rerun->cut()) plan.findings.compared.seams[cut / plan.stride] = cut;
  }
}

bool has_verdict(const Plan& plan, const Progress& progress) {
  const Round far_enough = plan.findings.first ? plan.findings.first->round + 1 : kForever;
  for (NodeId node = 0; node < progress.audited.size(); ++node) {
    if (progress.audited[node] < std::min(plan.end_of(node), far_enough)) return false;
  }
  return true;
}

Round audit_ceiling(const Plan& plan, const Graph& graph, const CutShape& shape, const Progress& progress) {
  Round least = kForever;
  std::uint64_t record_bytes = 1;
  for (NodeId node = 0; node < progress.audited.size(); ++node) {
    const Round round = progress.audited[node];
    if (round < plan.end_of(node)) least = std::min(least, round - std::min(round, shape.offset[node]));
    record_bytes = std::max(record_bytes, graph.nodes[node].state_bytes + 4 * plan.stride);
  }
  const Round stretches = std::clamp<Round>(kBytesAhead / record_bytes, 2, kMostStretchesAhead);
  // The sources must be able to run on while the deepest node reaches the end of a stretch.
  return std::min(kForever, std::max(least, plan.options.rerun->cut()) + stretches * plan.stride + shape.depth());
}

}  // namespace tidelock
