// The highest occupancy that each link has had. They are grouped by writer, since that is whose machine counts them,
// and a graph may have a hundred times as many links as nodes.
#pragma once

#include <algorithm>

#include "graph/graph.hpp"

namespace tidelock {

using ByPort = std::vector<std::uint32_t>;  // In the order of NodeSpec::links.

struct Peaks {
  std::map<NodeId, ByPort> by_writer;
  TL_FIELDS(by_writer)
  bool operator==(const Peaks&) const = default;

  // Both say whether any has risen.
  bool raise(NodeId writer, const ByPort& peaks) {
    ByPort& mine = by_writer[writer];
    if (mine == peaks) return false;
    mine.resize(std::max(mine.size(), peaks.size()));
    bool has_risen = false;
    for (std::size_t port = 0; port < peaks.size(); ++port) {
      has_risen |= peaks[port] > mine[port];
      mine[port] = std::max(mine[port], peaks[port]);
    }
    return has_risen;
  }
  bool raise_to(const Peaks& other) {
    bool has_risen = false;
    for (const auto& [writer, peaks] : other.by_writer) has_risen |= raise(writer, peaks);
    return has_risen;
  }

  bool fit(const Graph& graph) const {
    return std::ranges::all_of(by_writer, [&](const auto& each) {
      return each.first < graph.nodes.size() && each.second.size() == graph.nodes[each.first].links.size();
    });
  }
};

}  // namespace tidelock
