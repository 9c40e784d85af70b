// The same job given to METIS, which balances work, and disk too if there are feeds, and cuts as few bytes as it can.
#pragma once

#include <metis.h>

#include "graph/load.hpp"

namespace tidelock {

inline std::vector<MachineId> place_with_metis(const Graph& graph, idx_t parts) {
  std::vector<std::map<idx_t, idx_t>> edges(graph.nodes.size());
  for (const LinkSpec& link : graph.links) {
    if (link.from == link.to) continue;
    edges[link.from][static_cast<idx_t>(link.to)] += static_cast<idx_t>(link.frame_bytes);
    edges[link.to][static_cast<idx_t>(link.from)] += static_cast<idx_t>(link.frame_bytes);
  }
  idx_t nodes = static_cast<idx_t>(edges.size()), constraints = graph.feeds.empty() ? 1 : 2, cut = 0;
  std::vector<idx_t> starts{0}, neighbours, edge_weights, node_weights, part(edges.size());
  for (const Load& load : loads_apart(graph)) {
    node_weights.push_back(static_cast<idx_t>(load.work_ns));
    if (constraints == 2) node_weights.push_back(static_cast<idx_t>(load.disk_bytes));
    for (const auto& [neighbour, weight] : edges[starts.size() - 1]) {
      neighbours.push_back(neighbour);
      edge_weights.push_back(weight);
    }
    starts.push_back(static_cast<idx_t>(neighbours.size()));
  }
  real_t slack[] = {1.15F, 1.15F};
  parts = std::min(parts, nodes);
  METIS_PartGraphKway(&nodes, &constraints, starts.data(), neighbours.data(), node_weights.data(), nullptr,
                      edge_weights.data(), &parts, nullptr, slack, nullptr, &cut, part.data());
  return {part.begin(), part.end()};
}

}  // namespace tidelock
