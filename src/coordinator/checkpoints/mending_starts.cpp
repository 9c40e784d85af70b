#include "coordinator/checkpoints/mending_starts.hpp"

namespace tidelock {
namespace {

RoundSet wanting(const Plan& plan, const LogLayout& output) {
  RoundSet rounds = output.recompute;
  rounds.add(output.lost);
  rounds.add(output.suspect);
  for (const Segment& segment : output.sealed) {
    // Those that are up may have been added for other rounds of it, which were computed again first.
    const auto is_down = [&](const Holder& holder) { return !plan.machines[holder.machine].up; };
    if (!plan.any_up(segment.holders) || std::ranges::count_if(segment.holders, is_down) >= 2)
      rounds.add(output.kept(segment.rounds));
  }
  return rounds;
}

RoundSet as_cuts(const RoundSet& rounds, Round offset) {
  RoundSet cuts;
  for (const Rounds run : rounds.runs())
    cuts.add({run.first - std::min(run.first, offset), run.end - std::min(run.end, offset)});
  return cuts;
}

// The stretches of which every node of that part has a record.
RoundSet recorded(const CutShape& shape, PartId part, const std::vector<Shelf>& records) {
  std::vector<RoundSet> by_node(shape.part.size());
  for (const Shelf& shelf : records) {
    for (const NodeId node : shelf.nodes) by_node.at(node).add(shelf.stretches);
  }
  RoundSet all;
  all.add({1, kUnfinished});
  for (NodeId node = 0; node < by_node.size(); ++node) {
    if (shape.part[node] == part) all = all.within(by_node[node]);
  }
  return all;
}

}  // namespace

std::set<Round> mending_starts(const Plan& plan, const Graph& graph, const CutShape& shape,
                               const std::vector<LogId>& logs_of_part, const std::vector<Shelf>& records) {
  const auto offset_of = [&](LogId log) { return shape.offset[graph.log(log).node]; };
  RoundSet wanted;
  RoundSet under_way;  // What has been mended still seems wanted while its holders are away.
  for (const LogId log : logs_of_part) {
    if (plan.logs[log].is_irreplaceable()) continue;
    wanted.add(as_cuts(wanting(plan, plan.logs[log]), offset_of(log)));
    under_way.add(as_cuts(plan.logs[log].recompute, offset_of(log)));
  }
  if (wanted.empty()) return {};
  RoundSet fed;
  fed.add({plan.blank_cut().value_or(0), kForever});
  for (const LogId log : logs_of_part) {
    const LogLayout& feed = plan.logs[log];
    if (graph.is_feed(log)) fed = fed.within(as_cuts(feed.lost.missing(feed.kept({0, kForever})), offset_of(log)));
  }
  const RoundSet ends = recorded(shape, shape.part[graph.log(logs_of_part.front()).node], records);
  std::set<Round> starts;
  for (const Rounds span : fed.runs()) {
    const Round first =
        span.first == plan.blank_cut() ? span.first : (span.first + plan.stride - 1) / plan.stride * plan.stride;
    if (wanted.next(first) >= span.end) continue;
    starts.insert(first);
    const RoundSet ids = ends.within(Rounds{(first + plan.stride - 1) / plan.stride, (span.end - 1) / plan.stride + 1});
    const Round earliest = first == plan.blank_cut() || ids.empty() ? first : ids.next(0) * plan.stride;
    starts.insert(earliest);
    // The last is for new output, whose checkpoints may have gone with the same machines.
    for (const Round cut : {wanted.next(earliest), under_way.next(earliest), wanted.end()}) {
      if (cut >= span.end) continue;
      starts.insert(std::max(first, cut / plan.stride * plan.stride));  // A re-run may borrow that one.
      const RoundSet before = ids.within(Rounds{0, cut / plan.stride + 1});
      if (!before.empty()) starts.insert((before.end() - 1) * plan.stride);
    }
  }
  return starts;
}

}  // namespace tidelock
