#include "client/rerun_planner.hpp"

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "graph/late_start.hpp"
#include "graph/load.hpp"

namespace tidelock {
namespace {

constexpr std::uint32_t kMostAtOnce = 8;
constexpr Round kLeastStretches = 3;  // In a piece, or starting its processes would take longer than its rounds.
constexpr double kLeastShare = 0.75;  // Of the mean. Keeping to its own machines saves a piece about a quarter.

std::string meaning_but_for_code(Graph graph) {
  graph.plugins.clear();
  graph.rate = 0;
  for (NodeSpec& node : graph.nodes) node.machine.clear();
  for (LinkSpec& link : graph.links) link.bound = 0;
  return meaning_of(std::move(graph));
}

bool works(const MachineStatus& each) {
  return each.machine.up && each.machine.cores > 0 && each.standing == Standing::in_service;
}

// How many copies of the graph the machines have cores for, when each goes at the pace of its slowest node.
std::uint32_t room_for(const Graph& graph, const Status& status) {
  const auto is_under_way = [](const RunSummary& run) { return run.state < RunState::done; };
  if (std::ranges::any_of(status.runs, is_under_way)) return 1;
  double cores = 0;
  std::set<std::uint64_t> core_sets;
  for (const MachineStatus& each : status.machines) {
    const Machine& machine = each.machine;
    if (works(each) && (machine.core_set == 0 || core_sets.insert(machine.core_set).second)) cores += machine.cores;
  }
  double all_ns = 0;
  double most_ns = 0;
  for (const Load& load : loads_apart(graph)) all_ns += load.work_ns, most_ns = std::max(most_ns, load.work_ns);
  return static_cast<std::uint32_t>(std::clamp<double>(std::ceil(cores * most_ns / all_ns), 1, kMostAtOnce));
}

// Pieces that keep to machines of their own have far fewer links between machines. But all have the same work, and the
// audit lasts as long as the one with the fewest cores, so the shares must be nearly even.
void share_out_machines(std::vector<RunOptions>& pieces, const Graph& graph, const Status& status) {
  std::vector<MachineId> workers;
  for (MachineId id = 0; id < status.machines.size(); ++id) {
    if (works(status.machines[id])) workers.push_back(id);
  }
  if (pieces.size() < 2 || workers.empty()) return;
  std::vector<double> cores(pieces.size());
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    Rerun& rerun = *pieces[i].rerun;
    const std::size_t first = i * workers.size() / pieces.size();
    rerun.seat = workers[first];
    for (std::size_t each = first; each < (i + 1) * workers.size() / pieces.size(); ++each) {
      rerun.seats = workers[each] + 1 - rerun.seat;
      cores[i] += status.machines[workers[each]].machine.cores;
    }
  }
  const double mean = std::reduce(cores.begin(), cores.end()) / static_cast<double>(cores.size());
  const auto names_machine = [](const NodeSpec& node) { return !node.machine.empty(); };
  if (std::ranges::min(cores) >= kLeastShare * mean && std::ranges::none_of(graph.nodes, names_machine)) return;
  for (RunOptions& piece : pieces) piece.rerun->seats = 0;
}

// What has been trimmed of the others does not matter.
Status with_feeds_of(const Graph& graph, Status lender) {
  std::set<std::string> names;
  for (const LogSpec& feed : graph.feeds) names.insert(feed.name);
  std::erase_if(lender.logs, [&](const LogStatus& log) { return log.is_feed && !names.contains(log.name); });
  return lender;
}

class Planner {
 public:
  Planner(const Original& original, const Graph& graph, const RerunWish& wish)
      : source_(original.status),
        lender_(with_feeds_of(graph, original.feeds)),
        graph_(graph),
        shape_(cut_shape(graph)),
        kept_(source_.kept),
        asked_(wish.asked()),
        audit_(wish.audit),
        fits_(checkpoints_fit(original.graph, graph)),
        at_checkpoint_(fits_ || wish.at_checkpoint),
        feed_ends_(graph.nodes.size(), kForever) {
    TL_ASSERT(fits_ || !audit_);
    if (source_.options.rerun && source_.options.rerun->audit)
      throw BadInput("run " + source_.name + " is an audit, and saves nothing");
    if (source_.logs.empty()) throw BadInput("run " + source_.name + " has not started");
    for (const LogSpec& feed : graph.feeds) {
      const auto theirs = std::ranges::find(original.graph.feeds, feed.name, &LogSpec::name);
      if (theirs != original.graph.feeds.end() && theirs->frame_bytes == feed.frame_bytes) continue;
      throw BadInput(
          fmt::format("the graph must have the same input nodes as run {}, or some of them; that has no '{}' with "
                      "frames of {} bytes",
                      source_.name, feed.name, feed.frame_bytes));
    }
    for (const LogStatus& log : lender_.logs) {
      const auto feed = std::ranges::find(graph.feeds, log.name, &LogSpec::name);
      if (log.is_feed && feed != graph.feeds.end()) feed_ends_[feed->node] = log.committed;
    }
    if (fits_) return;
    kept_.depth = longest_lead(graph);
    idle_lead_ = idle_lead(graph, shape_);
    kept_.first_outputs = last_of(kept_.first) + kept_.depth;  // New stages start at the same cut in every part.
  }

  Rounds span(const RerunWish& wish) const {
    const Round saved = std::min(source_.progress(), computable());
    // A recording, or a graph that has failed, is replayed for the input that it has not made anything of.
    const Round logged = std::min(std::ranges::min(feed_ends_), source_.options.rounds);
    const bool takes_all =
        !audit_ && !graph_.feeds.empty() && (has_failed(source_.state) || source_.logs.back().is_feed);
    const Rounds span{wish.from ? *wish.from : earliest(), wish.to.value_or(wish.to_end_of_input ? computable()
                                                                            : takes_all ? std::max(logged, saved)
                                                                                        : saved)};
    if (const Round most = audit_ ? saved : computable(); span.end > most)
      throw BadInput(fmt::format("run {} has {} only up to round {}", source_.name,
                                 most < computable() ? "been saved" : "input", most));
    if (span.empty())
      throw BadInput(fmt::format("run {} has no rounds from {} up to {}", source_.name, span.first, span.end));
    return span;
  }

  // Each piece goes on from the checkpoint in which the one before must end.
  std::vector<Rounds> divide(Rounds span, std::uint32_t most, Round least_stretches) const {
    const Rounds inner{(span.first + kept_.stride - 1) / kept_.stride,
                       (span.end - std::min(span.end, kept_.depth + 1)) / kept_.stride};
    const Round count = std::clamp<Round>((inner.count() + 1) / least_stretches, 1, most);
    std::vector<Rounds> pieces{span};
    for (Round i = 1; i < count; ++i) {
      const StretchId id = kept_.stretches.next(inner.first + (inner.count() + 1) * i / count);
      if (id > inner.end || id * kept_.stride <= pieces.back().first) continue;
      pieces.back().end = id * kept_.stride;
      pieces.push_back({kept_.first_round(id * kept_.stride), span.end});
    }
    return pieces;
  }

  RunOptions options(Rounds span) const {
    const std::optional<Round> start =
        at_checkpoint_ ? kept_.before(span.first) : span.first - std::min(span.first, kept_.depth);
    const std::optional<Round> cut = start ? std::optional(*start - std::min(*start, idle_lead_)) : std::nullopt;
    // A replay's checkpoints lead to the right bytes only from where its own span began.
    const RunOptions& run = source_.options;
    const bool is_unsettled = fits_ && span.first < run.first_round();
    if (!cut || is_unsettled || !has_input_for({*cut, span.end}) || (audit_ && !keeps(source_, false, span)))
      throw BadInput(fmt::format("run {} can be run again from round {} on, or within a pin; {}", source_.name,
                                 earliest(),
                                 "before that it has been trimmed, or has no checkpoint on the machines that are up"));
    const std::vector<Round> cuts = fits_ ? kept_.cuts_at(*cut, shape_.parts) : std::vector(shape_.parts, *cut);
    Rerun rerun{source_.run, source_.name, lender_.run, audit_, span, asked_, cuts, !fits_ || cut == kept_.blank};
    rerun.begins = fits_ ? run.begins() : *start;
    if (lender_.options.guest) rerun.host = lender_.options.guest->host;
    // An audit goes on to the end of the stretch, if that is kept, to see that it arrives at the checkpoint there.
    const Round most = std::min({source_.progress(), std::max(span.end, kept_until(lender_, true, *cut)),
                                 kept_until(source_, false, span.first)});
    std::vector<Round> stops = feed_ends_from(*cut);
    const std::vector<Round> safe = safe_ends(cuts, span.end);
    for (NodeId node = 0; node < stops.size(); ++node) {
      const Round wanted = std::min(kept_.after(span.end) + shape_.offset[node], most);
      stops[node] = std::min({stops[node], safe[node], audit_ ? wanted : span.end});
    }
    rerun.ends = resting_rounds(graph_, stops);
    rerun.input_end = kept_until(lender_, true, *cut);
    rerun.held = audit_ ? kept_.held(*cut, span.end) : Rounds{*cut, span.end};
    return {
        .rounds = span.end, .clock = {.pacing = Pacing::greedy}, .stride = fits_ ? kept_.stride : 0, .rerun = rerun};
  }

  std::optional<Round> late_start() const {
    const Round input = first_input();
    const std::optional<Round> cut = at_checkpoint_ ? kept_.from(input) : std::nullopt;
    if (!cut || cut == kept_.blank) return std::nullopt;
    const RunOptions& run = source_.options;
    const Round began = run.rerun ? run.rerun->cut() : run.replay ? last_of(run.replay->cuts) : kept_.blank.value_or(0);
    const Round due = began >= input ? began : kept_.after(input);
    const Round outputs = audit_ || run.rerun ? trimmed(source_, false) : 0;
    if (*cut <= due || kept_.first_round(*cut) <= outputs) return std::nullopt;
    return earliest();
  }

 private:
  // By node. The outputs of a run that has failed are ahead of the round in which its stage did. So the same graph goes
  // only as far as it is known to have got, or as it must for the outputs to get to `end`. So do its own re-runs.
  // A run may also be done, or stopped, before such crashes have failed it.
  std::vector<Round> safe_ends(const std::vector<Round>& cuts, Round end) const {
    const RunOptions& run = source_.options;
    std::vector<Round> reached = run.rerun ? run.rerun->ends : run.replay ? run.replay->ends : std::vector<Round>{};
    if (source_.state >= RunState::done) reached.assign(graph_.nodes.size(), 0);
    if (!fits_ || graph_.outputs.empty() || reached.size() != graph_.nodes.size()) {
      reached.assign(graph_.nodes.size(), kForever);
      return reached;
    }
    const Round recorded = kept_.before(source_.progress()).value_or(0);
    for (NodeId node = 0; node < reached.size(); ++node) {
      const Round cut = kept_.cuts_at(recorded, shape_.parts)[shape_.part[node]];
      reached[node] = std::max({reached[node], shape_.round_at(node, std::max(cut, cuts[shape_.part[node]])),
                                node < source_.nodes.size() ? source_.nodes[node].report.round : 0,
                                graph_.nodes[node].outputs.empty() ? 0 : std::max(end, source_.progress())});
    }
    return rounds_needed(graph_, reached);
  }

  static bool keeps(const Status& status, bool feeds, Rounds rounds) {
    return std::ranges::all_of(status.logs,
                               [&](const LogStatus& log) { return log.is_feed != feeds || log.keeps(rounds); });
  }

  // The first round from there on that some log has given up.
  static Round kept_until(const Status& status, bool feeds, Round from) {
    Round end = kForever;
    for (const LogStatus& log : status.logs) {
      if (log.is_feed == feeds && log.pinned.reach(from) < log.trimmed) end = std::min(end, log.pinned.reach(from));
    }
    return end;
  }

  static Round trimmed(const Status& status, bool feeds) {
    Round most = 0;
    for (const LogStatus& log : status.logs) most = std::max(most, log.is_feed == feeds ? log.trimmed : 0);
    return most;
  }

  // A pin may keep a replay's or a guest's input after trimming has passed it.
  Round first_input() const {
    const std::optional<Rerun>& rerun = source_.options.rerun;
    const std::optional<Guest>& guest = source_.options.guest;
    const Rounds used =
        rerun ? Rounds{rerun->cut(), rerun->span.end} : Rounds{guest ? guest->cut() : 0, source_.progress()};
    return (rerun || guest) && has_input_for(used) ? used.first : trimmed(lender_, true);
  }

  Round earliest() const {
    const std::optional<Rerun>& rerun = source_.options.rerun;
    const Round input = first_input() == 0 ? 0 : first_input() + idle_lead_;
    const std::optional<Round> cut = at_checkpoint_ ? kept_.from(input) : input;
    if (!cut) throw BadInput("run " + source_.name + " has been trimmed, and has no checkpoint in what is left");
    const bool outputs_matter = audit_ || rerun;
    return std::max(kept_.first_round(*cut), outputs_matter ? trimmed(source_, false) : source_.options.first_round());
  }

  // By node. From within a pin, the input ends where that does.
  std::vector<Round> feed_ends_from(Round cut) const {
    std::vector<Round> ends = feed_ends_;
    const Round kept_end = kept_until(lender_, true, cut);
    for (const LogSpec& feed : graph_.feeds) ends[feed.node] = std::min(ends[feed.node], kept_end);
    return ends;
  }

  // Whether trimming has left what takes every output from the cut at their start to their end.
  bool has_input_for(Rounds rounds) const {
    if (keeps(lender_, true, rounds)) return true;
    return kept_until(lender_, true, rounds.first) > rounds.first &&
           computable(feed_ends_from(rounds.first)) >= rounds.end;
  }

  // How far every output can get on the input that there is.
  Round computable() const { return computable(feed_ends_); }
  Round computable(const std::vector<Round>& feed_ends) const {
    const std::vector<Round> ends = resting_rounds(graph_, feed_ends);
    Round least = kForever;
    for (const LogSpec& output : graph_.outputs) least = std::min(least, ends[output.node]);
    return least;
  }

  const Status& source_;
  Status lender_;
  const Graph& graph_;
  CutShape shape_;
  KeptCheckpoints kept_;
  Rounds asked_;
  bool audit_;
  bool fits_;  // The source's checkpoints do.
  bool at_checkpoint_;
  Round idle_lead_ = 0;
  std::vector<Round> feed_ends_;  // By node.
};

}  // namespace

Status with_shared_feeds(Status guest, const Status& host) {
  for (const LogStatus& theirs : host.logs) {
    if (!theirs.is_feed || !guest.options.guest->follows(theirs.name)) continue;
    const auto log = std::ranges::find(guest.logs, theirs.name, &LogStatus::name);  // Feeds come first.
    if (log == guest.logs.end()) continue;
    std::tie(log->committed, log->pinned) = std::tie(theirs.committed, theirs.pinned);
    log->trimmed = std::max(theirs.trimmed, guest.options.guest->cut());
    log->pinned.add({theirs.trimmed, log->trimmed});
  }
  return guest;
}

bool checkpoints_fit(const Graph& original, const Graph& graph) {
  return meaning_but_for_code(graph) == meaning_but_for_code(original) &&
         cut_shape(graph).offset == cut_shape(original).offset;
}

std::string missed_machine(const Status& status) {
  for (const MachineStatus& each : status.machines) {
    const bool is_let_go = each.standing == Standing::forgotten || (each.is_released && each.needed_for.empty());
    if (!each.machine.up && each.machine.cores > 0 && !is_let_go) return each.machine.name;
  }
  return {};
}

std::optional<Round> late_start(const Original& original, const Graph& graph, const RerunWish& wish) {
  return wish.from ? std::nullopt : Planner(original, graph, wish).late_start();
}

std::vector<RunOptions> plan_reruns(const Original& original, const Graph& graph, const RerunWish& wish) {
  const Planner planner(original, graph, wish);
  const Rounds span = planner.span(wish);
  if (!wish.audit) return {planner.options(span)};
  const std::vector<Rounds> pieces = wish.at_once > 0
                                         ? planner.divide(span, wish.at_once, 1)
                                         : planner.divide(span, room_for(graph, original.status), kLeastStretches);
  std::vector<RunOptions> runs;
  for (const Rounds piece : pieces) runs.push_back(planner.options(piece));
  share_out_machines(runs, graph, original.status);
  return runs;
}

}  // namespace tidelock
