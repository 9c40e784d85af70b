#include "graph/drawing.hpp"

#include <set>

namespace tidelock {
namespace {

// The input, and the nodes beside it that get most of their bytes from it, and at least half as many as the feed has.
std::vector<NodeId> tied_to(const Graph& graph, std::span<const MachineId> placement, NodeId input) {
  std::vector<NodeId> tied{input};
  for (std::size_t i = 0; i < tied.size(); ++i) {
    for (const LinkId id : graph.nodes[tied[i]].links) {
      const LinkSpec& link = graph.links[id];
      const std::uint64_t feed_bytes = graph.links[graph.nodes[input].links.front()].frame_bytes;
      if (2ULL * link.frame_bytes < feed_bytes || placement[link.to] != placement[input]) continue;
      std::uint64_t from_tied = 0;
      std::uint64_t all = 0;
      for (const LinkId in : graph.nodes[link.to].inputs) {
        all += graph.links[in].frame_bytes;
        if (std::ranges::count(tied, graph.links[in].from) > 0) from_tied += graph.links[in].frame_bytes;
      }
      if (2 * from_tied > all && std::ranges::count(tied, link.to) == 0) tied.push_back(link.to);
    }
  }
  return tied;
}

}  // namespace

std::vector<MachineId> place_inputs(const Graph& graph, std::span<const Candidate> machines,
                                    std::span<const MachineId> placement, const std::map<NodeId, MachineId>& inputs) {
  std::set<MachineId> changed;
  for (const auto& [input, machine] : inputs) {
    if (machine != placement[input]) changed.insert({machine, placement[input]});
  }
  std::vector<MachineId> keep(placement.begin(), placement.end());
  if (changed.empty()) return keep;
  for (NodeId node = 0; node < keep.size(); ++node) {
    if (changed.contains(keep[node]) && !graph.nodes[node].has_large_state()) keep[node] = kNoMachine;
  }
  for (const auto& [input, machine] : inputs) {
    for (const NodeId node : tied_to(graph, placement, input)) keep[node] = machine;
  }
  return place(graph, machines, keep);
}

}  // namespace tidelock
