#include "coordinator/runs/guests.hpp"

#include <fmt/format.h>

#include <unordered_map>

#include "coordinator/logs/catch_up.hpp"
#include "coordinator/logs/evidence.hpp"
#include "coordinator/runs/borrowed_input.hpp"

namespace tidelock {
namespace {

constexpr Position kNoVersion{kForever, 0};  // No plan follows from it.

// Calls visit(the guest's log, the host's).
void for_each_shared_feed(const Plan& plan, const Plan& host, const auto& visit) {
  std::unordered_map<std::string_view, LogId> theirs;
  for (LogId log = 0; log < host.logs.size() && host.logs[log].is_feed; ++log) theirs[host.logs[log].name] = log;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const auto found = theirs.find(plan.logs[log].name);
    if (plan.logs[log].borrowed && found != theirs.end()) visit(log, found->second);
  }
}

// `ends` is by feed. The oldest cut is folded into the next, of which no version knows that does not know of it.
void note_cut(Plan& plan, const Graph& graph, std::vector<Round> ends, Position now) {
  constexpr std::size_t kMostCuts = 8;
  const std::vector<Round> by_node = rounds_from_input(graph, ends);
  while (ends.size() < plan.logs.size()) ends.push_back(by_node[graph.log(ends.size()).node]);
  std::vector<InputCut>& cuts = plan.as_guest.cuts;
  cuts.push_back({plan.stamp_at(now), std::move(ends)});
  if (cuts.size() <= kMostCuts) return;
  for (LogId log = 0; log < std::min(cuts[0].ends.size(), cuts[1].ends.size()); ++log)
    cuts[1].ends[log] = std::min(cuts[0].ends[log], cuts[1].ends[log]);
  cuts.erase(cuts.begin());
}

void note_forced_end(Plan& plan, const Graph& graph, LogId feed, Epoch epoch) {
  std::map<LogId, std::uint32_t> outputs;
  for (LogId log = graph.feeds.size(); log < plan.logs.size(); ++log) {
    const Tail& tail = plan.logs[log].tail;
    const bool is_over =
        tail.state == TailState::open ? !plan.is_present(tail.ensemble.head()) : tail.is_being_sealed();
    outputs[log] = number_of(tail.epoch) + (is_over ? 1 : 0);
  }
  std::vector<ForcedEnds>& forced = plan.as_guest.forced;
  if (forced.empty() || forced.back().outputs != outputs) forced.push_back({{}, std::move(outputs)});
  forced.back().epochs.try_emplace(feed, epoch);
}

// By node. It goes by the host's ends as they are now, since a disk may have brought those rounds back.
std::vector<Round> rounds_allowed(const Plan& plan, const Graph& graph, const Plan& host, const ForcedEnds& forced) {
  std::vector<Round> ends(graph.feeds.size(), kForever);
  for_each_shared_feed(plan, host, [&](LogId log, LogId theirs) {
    const std::map<Epoch, EpochEnd>& all = host.logs[theirs].epoch_ends;
    const auto end = forced.epochs.contains(log) ? all.find(forced.epochs.at(log)) : all.end();
    if (end != all.end() && !end->second.guessed_from.empty())
      ends[log] = std::max(end->second.round, plan.options.guest->from);
  });
  return rounds_from_input(graph, ends);
}

bool has_output_beyond(const Plan& plan, const Graph& graph, const Plan& host, const ForcedEnds& forced) {
  const std::vector<Round> by_node = rounds_allowed(plan, graph, host, forced);
  for (LogId log = graph.feeds.size(); log < plan.logs.size() && forced.outputs.contains(log); ++log) {
    const auto is_beyond = [&](const Segment& segment) {
      return number_of(segment.epoch) < forced.outputs.at(log) && segment.rounds.end > by_node[graph.log(log).node];
    };
    if (std::ranges::any_of(plan.logs[log].sealed, is_beyond)) return true;
  }
  return false;
}

// Says whether an operator has ended a feed short of what the guest has read.
bool follow_ends(Plan& plan, const Graph& graph, const Plan& host, const auto& read_of, Position now) {
  std::map<LogId, Epoch> last_ends;
  std::vector<Round> ends(graph.feeds.size(), kForever);
  bool is_cut_short = false;
  for_each_shared_feed(plan, host, [&](LogId log, LogId theirs) {
    const std::map<Epoch, EpochEnd>& all = host.logs[theirs].epoch_ends;
    const std::optional<std::map<LogId, Epoch>>& noted = plan.as_guest.last_ends;
    if (noted && noted->contains(log)) last_ends[log] = noted->at(log);
    for (auto end = last_ends.contains(log) ? all.upper_bound(last_ends[log]) : all.begin(); end != all.end(); ++end) {
      if (end->second.is_foreign) continue;
      last_ends[log] = end->first;
      if (!noted) continue;
      ends[log] = std::min(ends[log], end->second.round);
      if (end->second.guessed_from.empty()) continue;
      note_forced_end(plan, graph, log, end->first);
      is_cut_short |= read_of(log) > std::max(end->second.round, plan.logs[log].trimmed);
    }
  });
  plan.as_guest.last_ends = std::move(last_ends);
  if (std::ranges::any_of(ends, [](Round end) { return end != kForever; })) note_cut(plan, graph, std::move(ends), now);
  return is_cut_short;
}

void follow_schedule(Plan& plan, const Plan& host) {
  plan.host_was_rescheduled |= host.state != RunState::deleted && !host.has_had_one_schedule();
  if (plan.ended() || host.origin_unix_ns == 0) return;
  if (std::exchange(plan.options.clock.rate, host.options.clock.rate) != host.options.clock.rate) plan.halt();
  plan.origin_unix_ns = host.origin_unix_ns;
}

}  // namespace

const Plan* guest_of(RunId host, const ClusterMap& map) {
  for (const auto& [run, plan] : map.runs) {
    if (plan.options.guest && plan.options.guest->host == host && (plan.under_way() || plan.computes())) return &plan;
  }
  return nullptr;
}

std::string why_guest_is_refused(const RunOptions& options, const Plan& host, bool is_resumed) {
  const Guest& guest = *options.guest;
  if (!options.is_original() || options.rounds <= guest.from) return "a guest needs at least one round of its own";
  if (host.state == RunState::deleted) return fmt::format("run {} has been deleted", guest.host_name);
  std::size_t found = 0;
  for (const LogLayout& log : host.logs) {
    if (!log.is_feed || log.borrowed || !guest.follows(log.name)) continue;
    ++found;
    if (is_resumed || log.keeps({guest.cut(), options.rounds})) continue;
    return fmt::format("{} of run {} starts at round {}: earlier rounds were trimmed; give --from now, or {} or later",
                       log.title(), host.name, log.trimmed, log.trimmed + guest.lead);
  }
  return found == guest.feeds.size() ? "" : fmt::format("run {} lacks some of those feeds", host.name);
}

std::string why_host_is_lost(const Plan& plan, const Plan& host) {
  const std::string& name = plan.options.guest->host_name;
  if (host.state == RunState::deleted) return fmt::format("run {} has been deleted", name);
  const bool may_be_known = (host.unproven && plan.lender_stamp != kNoVersion) || has_rival(plan, host, true);
  if ((host.seen.includes(plan.lender_stamp) || may_be_known) && !has_rival(plan, host, false)) return {};
  return fmt::format("since a recovery, run {} may have other input than run {} has read; see `tidelock runs`", name,
                     plan.name);
}

std::string why_input_is_in_doubt(const Plan& plan, const Plan& host) {
  if (std::string reason = why_host_is_lost(plan, host); !reason.empty() || !has_rival(plan, host, true)) return reason;
  return fmt::format("run {} is being compared with another version of it; try again in a minute", host.name);
}

bool has_input_of(const Plan& plan, const Graph& graph, const Plan& host, const Erased& deletion) {
  std::vector<Round> common(graph.feeds.size(), kForever);
  for_each_shared_feed(plan, host, [&](LogId log, LogId theirs) {
    common[log] = 0;
    if (!deletion.ends.contains(theirs)) return;
    for (const auto& [epoch, end] : deletion.ends.at(theirs)) {
      const Segment* same = end.is_foreign ? nullptr : host.logs[theirs].find_segment(epoch);
      if (same != nullptr) common[log] = std::max(common[log], std::min(end.round, same->rounds.end));
    }
  });
  const std::vector<Round> allowed = rounds_from_input(graph, common);
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    const NodeId node = graph.log(log).node;
    const Round reached = node < plan.furthest.size() ? plan.furthest[node] : 0;
    if (std::max(reached, graph.is_feed(log) ? 0 : plan.logs[log].tail.first) > allowed[node]) return false;
  }
  return true;
}

bool awaits_fork_check(const Plan& plan, const ClusterMap& map) {
  const Plan* host = plan.options.guest ? map.find(plan.options.guest->host) : nullptr;
  return host != nullptr && has_rival(plan, *host, true);
}

void share_feeds(Plan& plan, const Graph& graph, const CutShape& shape) {
  const Guest& guest = *plan.options.guest;
  for (LogId id = 0; id < plan.logs.size(); ++id) {
    LogLayout& log = plan.logs[id];
    log.borrowed = log.is_feed && guest.follows(log.name);
    log.trimmed = log.tail.first =
        std::max(shape.round_at(graph.log(id).node, guest.cut()), log.is_feed ? 0 : guest.from);
  }
}

void follow_host(Plan& plan, const Graph& graph, const CutShape& shape, const RunReports& reports, const Ties& ties,
                 Progress& progress) {
  if (ties.host == nullptr) return;
  const Plan& host = *ties.host;
  const Rounds span{plan.options.guest->cut(), plan.most_rounds};
  // Rounds that a seal has cut off may be in a fork that turns out to have the same bytes.
  const bool may_be_undone = !reports.all_plans_taken_in() || has_rival(plan, host, true);
  std::vector<Round> shown;
  const auto read_of = [&](LogId feed) -> Round {
    // A version from before the seal meets it anew. Its nodes are halted, and its outputs are judged below.
    if (plan.unproven && may_be_undone) return 0;
    // A disk that has just brought such evidence may have the host's input too.
    if (!reports.all_plans_taken_in()) return progress.furthest[graph.log(feed).node];
    if (shown.empty()) shown = rounds_shown(plan, graph, shape, reports, progress);
    return shown[graph.log(feed).node];
  };
  bool is_astray =
      follow_ends(plan, graph, host, read_of, ties.next) || host.unexplained_switch() > plan.lender_stamp.sequence;
  for (const ForcedEnds& forced : plan.as_guest.forced) {
    if (!may_be_undone) is_astray |= has_output_beyond(plan, graph, host, forced);
  }
  follow_schedule(plan, host);
  for_each_shared_feed(plan, host, [&](LogId log, LogId theirs) {
    follow_trimming(plan.logs[log], host.logs[theirs], span);
    const Tail& tail = host.logs[theirs].tail;
    is_astray |= tail.is_final() && progress.furthest[graph.log(log).node] > std::max(tail.first, span.first);
    if (ties.host_progress != nullptr && theirs < ties.host_progress->logs.size())
      progress.logs[log].committed = std::max(progress.committed(log), ties.host_progress->committed(theirs));
  });
  if (is_astray && !host.unproven) plan.lender_stamp = kNoVersion;
  if (std::string reason = why_host_is_lost(plan, host); !reason.empty() && !plan.ended()) plan.fail(std::move(reason));
}

std::set<LogId> outputs_past_forced_ends(const Plan& plan, const Graph& graph, const Plan& host) {
  std::set<LogId> outputs;
  if (!why_host_is_lost(plan, host).empty()) return outputs;  // It has failed, and computes nothing any more.
  for (const ForcedEnds& forced : plan.as_guest.forced) {
    const std::vector<Round> by_node = rounds_allowed(plan, graph, host, forced);
    for (const auto& [log, later_epochs] : forced.outputs) {
      for (const Abandoned& old : plan.logs.at(log).abandoned) {
        if (number_of(old.epoch) < later_epochs && old.ceiling > by_node[graph.log(log).node]) outputs.insert(log);
      }
    }
  }
  return outputs;
}

void add_input_read(const Plan& plan, const RunSteering& run, const RunReports& reports, const Plan& host,
                    std::map<LogId, Round>& ends) {
  if (run.progress().logs.size() != run.graph().log_count() || !plan.has_started() || plan.forked_from != 0) return;
  if (!host.seen.includes(plan.lender_stamp) || may_have_had_other_input(host)) return;
  const std::vector<Round> shown = rounds_shown(plan, run.graph(), run.cuts().shape(), reports, run.progress());
  for_each_shared_feed(plan, host, [&](LogId log, LogId theirs) {
    const Round read = shown[run.graph().log(log).node];
    // Its nodes stand at its first round before that has come.
    if (read > plan.options.guest->from) ends[theirs] = std::max(ends[theirs], read);
  });
}

void add_input_needed(const Plan& plan, const RunSteering* run, const Plan& host, std::map<LogId, Round>& firsts) {
  if (plan.ended() || host.options.retain == kForever) return;
  const bool is_counted = run != nullptr && run->progress().logs.size() == run->graph().log_count();
  for_each_shared_feed(plan, host, [&](LogId log, LogId theirs) {
    Round first = plan.options.guest->cut();
    if (is_counted) {
      const NodeId node = run->graph().log(log).node;
      if (host.logs[theirs].trimmed > std::max(first, run->progress().furthest[node])) return;
      first = std::max(first, run->cuts().needed_from(run->cuts().shape().part[node]));
    }
    Round& least = firsts.try_emplace(theirs, first).first->second;
    least = std::min(least, first);
  });
}

std::string why_guest_fell_out(const Plan& plan, const Graph& graph, const CutKeeper& cuts, const Progress& progress,
                               bool none_missing) {
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const LogLayout& log = plan.logs[feed];
    const NodeId node = graph.log(feed).node;
    if (!log.borrowed || log.trimmed <= plan.options.guest->cut() || cuts.usable(cuts.shape().part[node])) continue;
    if (!none_missing && log.trimmed <= progress.furthest[node]) continue;
    return fmt::format(
        "it has fallen out of the retention of run {}: {} starts at round {}, after its last checkpoint; submit it "
        "under another --name, with --from now",
        plan.options.guest->host_name, log.title(), log.trimmed);
  }
  return {};
}

}  // namespace tidelock
