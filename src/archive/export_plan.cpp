#include <fmt/format.h>

#include <set>

#include "archive/export.hpp"
#include "archive/extent.hpp"
#include "archive/records.hpp"
#include "graph/late_start.hpp"

namespace tidelock::archive {
namespace {

// By part: the first cut that the run has passed with all its stages running.
std::vector<Round> first_cuts_run(const Plan& run, const Graph& graph, const CutShape& shape) {
  std::vector<Round> cuts = first_running_cuts(graph, shape, run.options.begins());
  const std::vector<Round> began = run.first_cuts();
  for (PartId part = 0; part < began.size(); ++part) cuts.at(part) = std::max(cuts.at(part), began[part]);
  return cuts;
}

// By part: the first cut, from `floor` on, that the logs allow and at which the run should have kept a checkpoint.
std::vector<Round> first_cuts_due(const Plan& run, const Graph& graph, Round floor) {
  const CutShape shape = cut_shape(graph);
  std::vector<Round> cuts = first_running_cuts(graph, shape, run.options.begins());
  for (Round& cut : cuts) cut = std::max(cut, floor);
  for (LogId log = 0; log < graph.log_count(); ++log) {
    const RoundSet gone = run.logs[log].kept({0, kForever}).missing({0, kForever});
    if (gone.empty()) continue;
    const NodeId node = graph.log(log).node;
    Round& cut = cuts[shape.part[node]];
    cut = std::max({cut, Round{1}, gone.end() - std::min(gone.end(), shape.offset[node])});
  }
  const std::vector<Round> began = run.first_cuts();
  const RoundSet wanted = run.stretches_wanted();
  for (PartId part = 0; part < shape.parts; ++part) {
    Round& cut = cuts[part];
    if (part < began.size() && cut <= began[part]) {
      cut = began[part];
    } else if (cut > 0) {
      const StretchId id = wanted.next((cut + run.stride - 1) / run.stride);
      cut = id < kForever / run.stride ? id * run.stride : kForever;
    }
  }
  return cuts;
}

class Planner {
 public:
  Planner(SavedObservation& observation, const Span& span, Round floor)
      : observation_(observation),
        graph_(observation.graph()),
        shape_(cut_shape(graph_)),
        running_(first_cuts_run(observation.plan(), graph_, shape_)),
        late_(observation.plan().options.late_start()),
        span_(span),
        floor_(floor),
        end_(span.end) {}

  ExportPlan plan(Files& files, std::size_t piece_bytes) {
    find_end();
    due_ = first_cuts_due(observation_.plan(), graph_, floor_);
    ExportPlan plan{observation_.plan().run, span_, end_};
    const std::vector<Round> cuts = find_cuts();
    write_checkpoint(files, cuts, snapshots_, plan.first);
    for (LogId log = 0; log < graph_.log_count(); ++log) {
      const LogSpec& spec = graph_.log(log);
      plan.logs.push_back(Series::of(rounds_of(log, cuts[shape_.part[spec.node]]), spec.frame_bytes, piece_bytes));
      plan.logs.back().stored = graph_.is_feed(log);
    }
    return plan;
  }

 private:
  std::vector<Round> find_cuts() {
    if (!can_start_new()) return find_checkpoints();
    try {
      if (span_.from) return find_checkpoints();
    } catch (const Failure&) {  // The span begins before the first.
    }
    snapshots_.clear();
    std::vector<Round> cuts(shape_.parts, late_.cut);
    return cuts;
  }

  // Whether it began after round 0 with new stages, as a guest does, and the logs have all since.
  bool can_start_new() const {
    if (late_.from == 0 || !observation_.plan().first_cuts().empty() || floor_ > late_.cut) return false;
    for (LogId log = 0; log < graph_.log_count(); ++log) {
      if (!observation_.plan().logs[log].keeps(rounds_of(log, late_.cut))) return false;
    }
    return true;
  }

  std::vector<Round> find_checkpoints() {
    std::vector<Round> cuts(shape_.parts);
    std::set<PartId> saving;
    for (const LogSpec& output : graph_.outputs) saving.insert(shape_.part[output.node]);
    for (const PartId part : saving) cuts[part] = find_start(part);
    const Round first = first_output_round(graph_, shape_, cuts);
    for (PartId part = 0; part < shape_.parts; ++part) {
      if (!saving.contains(part)) cuts[part] = find_start_by(part, first);
    }
    if (!away_.empty()) {
      throw Failure(
          fmt::format("run {} has rounds before {}, but their checkpoint may be on a machine that is away, such as {}; "
                      "bring that back, or export with --from {}",
                      observation_.plan().name, first, away_, first));
    }
    return cuts;
  }

  // Outputs first: a running observation's feeds can then only be longer than those need.
  void find_end() {
    if (graph_.outputs.empty()) throw Failure("the graph has no output, so there is nothing that a re-run could prove");
    for (LogId log = graph_.log_of_output(0); log < graph_.log_count(); ++log) {
      end_ = observation_.end(log, end_);
    }
    std::vector<Round> feed_ends;
    for (LogId log = 0; graph_.is_feed(log); ++log) feed_ends.push_back(observation_.end(log, end_));
    furthest_ = furthest_rounds(graph_, feed_ends, end_);
    for (const LogSpec& output : graph_.outputs) end_ = std::min(end_, furthest_[output.node]);
    for (Round& round : furthest_) round = std::min(round, end_);
    const Round from = span_.from.value_or(late_.from);
    if (from < late_.from)
      throw BadInput(fmt::format("run {} begins at round {}", observation_.plan().name, late_.from));
    if (from >= end_) throw BadInput(fmt::format("there is nothing to export from round {} up to {}", from, end_));
    if (span_.end != kForever && end_ < span_.end) {
      throw BadInput(fmt::format("run {} can be exported only up to round {}; give --to {}, or leave it out",
                                 observation_.plan().name, end_, end_));
    }
  }

  Rounds rounds_of(LogId log, Round cut) const {
    const NodeId node = graph_.log(log).node;
    const Round first = std::max(shape_.round_at(node, cut), graph_.is_feed(log) ? 0 : late_.from);
    const bool is_late = !graph_.is_feed(log) && with_late_outputs_.contains(shape_.part[node]);
    return {is_late ? std::max(first, observation_.plan().logs[log].trimmed) : first, furthest_[node]};
  }

  bool logs_allow(PartId part, Round cut) const {
    if (cut < running_[part]) return false;
    for (LogId log = 0; log < graph_.log_count(); ++log) {
      if (shape_.part[graph_.log(log).node] != part) continue;
      const Rounds rounds = rounds_of(log, cut);
      if (!observation_.plan().logs[log].keeps({rounds.first, std::max(rounds.end, rounds.first + 1)})) return false;
      if (rounds.empty() && !graph_.is_feed(log)) return false;  // There would be nothing to compare.
      if (rounds.first > std::min(rounds.end, span_.from.value_or(kForever))) return false;
    }
    return (cut >= floor_ || with_late_outputs_.contains(part)) && cut <= span_.from.value_or(end_);
  }

  // The earliest checkpoints that there should be, if no first round was asked for.
  std::set<Round> expected_cuts(PartId part) const {
    if (span_.from) return {};
    std::set<Round> cuts{due_[part]};
    const auto& retained = observation_.plan().retained;
    if (part >= retained.size()) return cuts;
    std::ranges::copy_if(retained[part], std::inserter(cuts, cuts.end()), [&](Round cut) { return cut < due_[part]; });
    return cuts;
  }

  std::vector<Snapshot> fetch(PartId part, Round cut, const std::vector<NodeId>& nodes) {
    if (!expected_cuts(part).contains(cut)) return observation_.snapshots(cut, nodes);
    SavedObservation::Search search = observation_.search(cut, nodes);
    // A live run may have given it up meanwhile.
    if (!search.away.empty() && expected_cuts(part).contains(cut) && logs_allow(part, cut)) away_ = search.away;
    return std::move(search.found);
  }

  bool has_output(PartId part) const {
    return std::ranges::any_of(graph_.outputs, [&](const LogSpec& each) { return shape_.part[each.node] == part; });
  }

  // The first of them that will do.
  std::optional<Round> take_checkpoint(PartId part, const std::vector<Round>& cuts) {
    const std::vector<NodeId> nodes = shape_.nodes_of(part);
    for (const Round cut : cuts) {
      if (cut == 0 || !logs_allow(part, cut)) continue;
      const std::vector<Snapshot> snapshots = fetch(part, cut, nodes);
      if (snapshots.size() < nodes.size()) continue;
      snapshots_.insert(snapshots_.end(), snapshots.begin(), snapshots.end());
      return cut;
    }
    return std::nullopt;
  }

  // The last one from which every log has the span's first round, or with no span the first one of all.
  Round find_start(PartId part) {
    if (!span_.from && logs_allow(part, 0)) return 0;
    std::set<Round> cuts = expected_cuts(part);  // The machines that are up may not have reported them.
    for (const Round cut : observation_.cuts(part)) cuts.insert(cut);
    const std::vector<Round> rising(cuts.begin(), cuts.end());
    const std::vector<Round> falling(rising.rbegin(), rising.rend());
    if (const auto cut = take_checkpoint(part, span_.from ? falling : rising)) return *cut;
    if (logs_allow(part, 0)) return 0;
    // On full disks an output is trimmed past the last checkpoint. A run that has ended takes no other, and trims no
    // more, so the archive has the input from there on, and what is left of the output.
    if (observation_.plan().ended() && has_output(part)) {
      with_late_outputs_.insert(part);
      if (const auto cut = take_checkpoint(part, falling)) return *cut;
    }
    throw Failure(
        fmt::format("the start of the observation has been trimmed, and no checkpoint of node {} is left "
                    "between there and round {}",
                    graph_.nodes[shape_.nodes_of(part)[0]].name, span_.from.value_or(end_)));
  }

  // A part with no output should have the rounds that the archive is said to have, too.
  Round find_start_by(PartId part, Round first) {
    if (!span_.from) return find_start(part);
    const Round asked = std::exchange(*span_.from, std::min(*span_.from, first));
    std::optional<Round> cut;
    try {
      cut = find_start(part);
    } catch (const Failure&) {  // Trimmed.
    }
    span_.from = asked;
    return cut ? *cut : find_start(part);
  }

  SavedObservation& observation_;
  const Graph& graph_;
  CutShape shape_;
  std::vector<Round> running_;  // By part. An archive's stages all run from its first checkpoint on.
  LateStart late_;
  Span span_;
  Round floor_;
  Round end_;
  std::vector<Round> furthest_;  // By node.
  std::vector<Round> due_;       // By part.
  std::string away_;             // A machine that may have an earlier checkpoint than was found.
  std::vector<Snapshot> snapshots_;
  std::set<PartId> with_late_outputs_;
};

}  // namespace

ExportPlan plan_export(SavedObservation& observation, Files& files, const Span& span, Round floor,
                       std::size_t piece_bytes) {
  return Planner(observation, span, floor).plan(files, piece_bytes);
}

Round unbroken_from(const LogLayout& log) { return log.kept({0, kForever}).missing({0, kForever}).end(); }

std::optional<LogId> oldest_log(const Plan& run, Contents contents) {
  std::optional<LogId> oldest;
  for (LogId log = 0; log < run.logs.size() && contents != Contents::everything; ++log) {
    if (!is_in_copy(contents, run.logs[log].is_feed)) continue;
    if (!oldest || unbroken_from(run.logs[log]) < unbroken_from(run.logs[*oldest])) oldest = log;
  }
  return oldest;
}

ExportPlan plan_copy(SavedObservation& observation, Contents contents, const Span& span, Round floor, Round whole_from,
                     std::size_t piece_bytes) {
  const Graph& graph = observation.graph();
  ExportPlan plan{.run = observation.plan().run, .asked = span, .contents = contents};
  const Round begins = observation.plan().options.first_round();
  if (span.from.value_or(begins) < begins)
    throw BadInput(fmt::format("run {} begins at round {}", observation.plan().name, begins));
  std::map<LogId, Rounds> wanted;
  for (LogId log = 0; log < graph.log_count(); ++log) {
    if (!is_in_copy(contents, graph.is_feed(log))) continue;
    const Round end = observation.end(log, span.end);
    const LogLayout& layout = observation.plan().logs[log];
    if (span.end != kForever && end < span.end &&
        (graph.is_feed(log) ? observation.plan().under_way() : !observation.plan().ended()))
      throw BadInput(
          fmt::format("{} goes only up to round {} yet; give --to {}, or leave it out", layout.title(), end, end));
    Round first = span.from.value_or(std::max({begins, floor, unbroken_from(layout)}));
    if (!layout.keeps({first, end})) first = std::max(first, std::min(whole_from, unbroken_from(layout)));
    wanted[log] = {std::min(end, first), end};
    if (!wanted[log].empty() && !layout.keeps(wanted[log]))
      throw BadInput(fmt::format("{} starts at round {}: earlier rounds were trimmed", layout.title(), layout.trimmed));
    plan.end = std::max(plan.end, end);
  }
  if (std::ranges::all_of(wanted, [](const auto& log) { return log.second.empty(); }))
    throw BadInput(
        fmt::format("there is nothing to export from round {} up to {}", span.from.value_or(begins), plan.end));
  if (span.end != kForever && plan.end < span.end) {
    throw BadInput(fmt::format("run {} can be exported only up to round {}; give --to {}, or leave it out",
                               observation.plan().name, plan.end, plan.end));
  }
  for (LogId log = 0; log < graph.log_count(); ++log) {
    const Rounds rounds = wanted.contains(log) ? wanted.at(log) : Rounds{plan.end, plan.end};
    plan.logs.push_back(Series::of(rounds, graph.log(log).frame_bytes, piece_bytes));
  }
  plan.first.checkpoints.push_back({.cuts = {0}});
  return plan;
}

std::vector<Piece> ExportPlan::pieces() const {
  std::vector<Piece> all;
  for (LogId log = 0; log < logs.size(); ++log) {
    for (std::uint64_t index = 0; index < logs[log].pieces(); ++index)
      all.push_back({log, logs[log], index, logs[log].piece(index).first});
  }
  const Round first = std::ranges::min(start().cuts);
  for (StretchId id = first / std::max<Round>(stride, 1) + 1; stride != 0 && (id - 1) * stride < end; ++id)
    all.push_back({std::nullopt, {start().round(), end}, id, (id - 1) * stride});
  std::ranges::stable_sort(all, {}, &Piece::first);
  return all;
}

}  // namespace tidelock::archive
