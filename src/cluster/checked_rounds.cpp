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

}  // namespace tidelock
