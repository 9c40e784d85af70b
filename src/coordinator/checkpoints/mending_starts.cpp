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

}  // namespace

std::set<Round> mending_starts(const Plan& plan, const Graph& graph, const CutShape& shape,
                               const std::vector<LogId>& logs_of_part) {
  const auto offset_of = [&](LogId log) { return shape.offset[graph.log(log).node]; };
  RoundSet wanted;
  for (const LogId log : logs_of_part) {
    if (!graph.is_feed(log)) wanted.add(as_cuts(wanting(plan, plan.logs[log]), offset_of(log)));
  }
  if (wanted.empty()) return {};
  RoundSet fed;
  fed.add({plan.blank_cut().value_or(0), kForever});
  for (const LogId log : logs_of_part) {
    const LogLayout& feed = plan.logs[log];
    if (graph.is_feed(log)) fed = fed.within(as_cuts(feed.lost.missing(feed.kept({0, kForever})), offset_of(log)));
  }
  std::set<Round> starts;
  for (const Rounds span : fed.runs()) {
    const Round first =
        span.first == plan.blank_cut() ? span.first : (span.first + plan.stride - 1) / plan.stride * plan.stride;
    const Round cut = wanted.next(first);
    if (cut < span.end) starts.insert({first, std::max(first, cut / plan.stride * plan.stride)});
  }
  return starts;
}

}  // namespace tidelock
