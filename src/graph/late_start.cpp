#include "graph/late_start.hpp"

#include <numeric>
#include <queue>

namespace tidelock {
namespace {

// The shortest delay from a source. What no source reaches counts from the first of its nodes.
std::vector<Round> start_offsets(const Graph& graph) {
  using Reached = std::pair<Round, NodeId>;
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> nearest;
  std::vector<Round> offsets(graph.nodes.size(), kForever);
  const auto spread = [&] {
    while (!nearest.empty()) {
      const auto [offset, node] = nearest.top();
      nearest.pop();
      if (offsets[node] != kForever) continue;
      offsets[node] = offset;
      for (const LinkId id : graph.nodes[node].links)
        nearest.emplace(offset + graph.links[id].delay, graph.links[id].to);
    }
  };
  for (NodeId node = 0; node < offsets.size(); ++node) {
    if (graph.nodes[node].inputs.empty()) nearest.emplace(0, node);
  }
  spread();
  for (NodeId node = 0; node < offsets.size(); ++node) {
    nearest.emplace(0, node);
    spread();
  }
  return offsets;
}

}  // namespace

std::vector<Round> stage_starts(const Graph& graph, Round begins) {
  if (begins == 0) return std::vector<Round>(graph.nodes.size());
  std::vector<Round> starts = start_offsets(graph);
  for (Round& start : starts) start += begins;
  return starts;
}

// Paths through loops are not searched: none is longer than the delays into all the nodes in and behind them.
Round longest_lead(const Graph& graph) {
  const std::vector<Round> offsets = start_offsets(graph);
  std::vector<Round> lead = offsets;
  std::vector<std::size_t> awaited(graph.nodes.size());
  for (const LinkSpec& link : graph.links) awaited[link.to] += link.from != link.to ? 1 : 0;
  std::vector<NodeId> ready;
  for (NodeId node = 0; node < awaited.size(); ++node) {
    if (awaited[node] == 0) ready.push_back(node);
  }
  for (std::size_t i = 0; i < ready.size(); ++i) {
    for (const LinkId id : graph.nodes[ready[i]].links) {
      const LinkSpec& link = graph.links[id];
      if (link.from == link.to) continue;
      lead[link.to] = std::max(lead[link.to], lead[link.from] + link.delay);
      if (--awaited[link.to] == 0) ready.push_back(link.to);
    }
  }
  std::vector<Round> within_loops(graph.nodes.size());
  Round into_loops = 0;
  for (const LinkSpec& link : graph.links) {
    if (awaited[link.from] == 0 || link.from == link.to) continue;
    within_loops[link.to] = std::max<Round>(within_loops[link.to], link.delay);
    into_loops = std::max({into_loops, lead[link.from], lead[link.to]});
  }
  const Round past_loops = std::reduce(within_loops.begin(), within_loops.end(), into_loops);
  Round most = std::ranges::max(offsets);
  for (const LogSpec& output : graph.outputs)
    most = std::max(most, awaited[output.node] == 0 ? lead[output.node] : past_loops);
  return most;
}

Round idle_lead(const Graph& graph, const CutShape& shape) {
  const std::vector<Round> offsets = start_offsets(graph);
  Round most = 0;
  for (NodeId node = 0; node < offsets.size(); ++node)
    most = std::max(most, shape.offset[node] - std::min(shape.offset[node], offsets[node]));
  return most;
}

std::vector<Round> first_running_cuts(const Graph& graph, const CutShape& shape, Round begins) {
  const std::vector<Round> starts = stage_starts(graph, begins);
  std::vector<Round> cuts(shape.parts, begins == 0 ? 0 : 1);
  for (NodeId node = 0; node < starts.size(); ++node) {
    Round& cut = cuts[shape.part[node]];
    cut = std::max(cut, starts[node] - std::min(starts[node], shape.offset[node]));
  }
  return cuts;
}

}  // namespace tidelock
