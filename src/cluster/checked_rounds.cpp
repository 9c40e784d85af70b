#include "cluster/checked_rounds.hpp"

namespace tidelock {

std::vector<bool> follows_from_plugins(const Graph& graph) {
  std::vector<bool> follows(graph.nodes.size());
  std::vector<NodeId> left;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    if (graph.nodes[node].from_plugin) left.push_back(node);
  }
  while (!left.empty()) {
    const NodeId node = left.back();
    left.pop_back();
    if (follows[node]) continue;
    follows[node] = true;
    for (const LinkId link : graph.nodes[node].links) left.push_back(graph.links[link].to);
  }
  return follows;
}

CheckedRounds rounds_to_check(const Directory& run, const Graph& graph) {
  CheckedRounds checked;
  std::vector<bool> may_differ;
  for (LogId log = graph.feeds.size(); log < run.logs.size(); ++log) {
    const LogLayout& layout = run.logs[log];
    RoundSet rounds = layout.recompute;
    rounds.add({layout.tail.first, layout.least_sure_end()});
    if (rounds.empty()) continue;
    if (may_differ.empty()) may_differ = follows_from_plugins(graph);
    if (may_differ[graph.log(log).node]) checked[log] = std::move(rounds);
  }
  return checked;
}

RoundSet rounds_away(const Directory& run, LogId log, std::span<const MachineId> forgotten) {
  const auto is_away = [&](const Holder& holder) {
    return !run.machines[holder.machine].up && std::ranges::count(forgotten, holder.machine) == 0;
  };
  RoundSet rounds;
  for (const Segment& segment : run.logs[log].sealed) {
    if (std::ranges::any_of(segment.holders, is_away)) rounds.add(segment.rounds);
  }
  return rounds;
}

RoundSet rounds_out_of_reach(const Directory& run, LogId log, std::span<const MachineId> forgotten) {
  const LogLayout& layout = run.logs[log];
  RoundSet rounds = rounds_away(run, log, forgotten);
  for (const Segment& segment : layout.sealed) {
    // Those that are up may have been added for other rounds of it, which were computed again.
    const auto is_down = [&](const Holder& holder) { return !run.machines[holder.machine].up; };
    if (std::ranges::count_if(segment.holders, is_down) < 2 && run.any_up(segment.holders))
      rounds.remove(segment.rounds);
  }
  if (layout.tail.state != TailState::idle && !run.any_up(layout.tail.ensemble.holders()))
    rounds.add({layout.tail.first, kForever});
  return rounds;
}

}  // namespace tidelock
