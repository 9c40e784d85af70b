// How far links let nodes get ahead of each other, or behind.
#pragma once

#include <queue>
#include <utility>

#include "graph/graph.hpp"

namespace tidelock {

enum class Way { ahead, behind };

// How many rounds the link lets its reader get ahead of its writer, or behind it.
inline Round leeway_of(const LinkSpec& link, Way way) {
  return way == Way::ahead ? link.delay : link.bound - link.delay;
}

// Calls visit(neighbour, link, way), with the way that the link's reader goes if the neighbour goes `way` from `node`.
template <class Visit>
void for_each_neighbour(const Graph& graph, NodeId node, Way way, Visit visit) {
  const Way other_way = way == Way::ahead ? Way::behind : Way::ahead;
  for (const LinkId id : graph.nodes[node].links) visit(graph.links[id].to, graph.links[id], way);
  for (const LinkId id : graph.nodes[node].inputs) visit(graph.links[id].from, graph.links[id], other_way);
}

// By node: the least sum of an entry in `stops` and the leeways on a path from there.
template <class Leeway = decltype(&leeway_of)>
std::vector<Round> shortest_paths(const Graph& graph, const std::vector<Round>& stops, Way way,
                                  Leeway leeway = leeway_of) {
  using Reached = std::pair<Round, NodeId>;
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> nearest;
  for (NodeId node = 0; node < stops.size(); ++node) {
    if (stops[node] != kForever) nearest.emplace(stops[node], node);
  }
  std::vector<Round> rounds = stops;
  while (!nearest.empty()) {
    const Reached next = nearest.top();
    nearest.pop();
    if (next.first > rounds[next.second]) continue;
    for_each_neighbour(graph, next.second, way, [&](NodeId node, const LinkSpec& link, Way readers_way) {
      const Round round = next.first + leeway(link, readers_way);
      if (round < rounds[node]) nearest.emplace(rounds[node] = round, node);
    });
  }
  return rounds;
}

}  // namespace tidelock
