#include "graph/cut.hpp"

#include <utility>

#include "graph/paths.hpp"

namespace tidelock {
namespace {

constexpr PartId kNoPart = std::numeric_limits<PartId>::max();

// Labels the part of `first`, and returns the nodes that stop at the cut's own round: its sources, or else `first`.
std::vector<NodeId> label_part(const Graph& graph, NodeId first, CutShape& shape) {
  std::vector<NodeId> sources;
  std::vector<NodeId> pending{first};
  shape.part[first] = shape.parts;
  while (!pending.empty()) {
    const NodeId node = pending.back();
    pending.pop_back();
    if (graph.nodes[node].inputs.empty()) sources.push_back(node);
    for_each_neighbour(graph, node, Way::ahead, [&](NodeId neighbour, const LinkSpec&, Way) {
      if (std::exchange(shape.part[neighbour], shape.parts) == kNoPart) pending.push_back(neighbour);
    });
  }
  ++shape.parts;
  return sources.empty() ? std::vector{first} : sources;
}

}  // namespace

CutShape cut_shape(const Graph& graph) {
  CutShape shape;
  shape.part.assign(graph.nodes.size(), kNoPart);
  std::vector<Round> stops(graph.nodes.size(), kForever);
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    if (shape.part[node] != kNoPart) continue;
    for (const NodeId source : label_part(graph, node, shape)) stops[source] = 0;
  }
  shape.offset = resting_rounds(graph, stops);
  return shape;
}

std::vector<std::uint64_t> snapshot_bytes(const Graph& graph, const CutShape& shape) {
  std::vector<std::uint64_t> bytes(graph.nodes.size());
  std::ranges::transform(graph.nodes, bytes.begin(), &NodeSpec::state_bytes);
  for (const LinkSpec& link : graph.links)
    bytes[link.from] += std::uint64_t{shape.frames_held(link)} * link.frame_bytes;
  return bytes;
}

Round first_output_round(const Graph& graph, const CutShape& shape, const std::vector<Round>& cuts) {
  Round first = 0;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    if (graph.outputs.empty() || !graph.nodes[node].outputs.empty())
      first = std::max(first, shape.round_at(node, cuts.at(shape.part[node])));
  }
  return first;
}

// A node comes to rest as far ahead of those that stop as its tightest chain of links allows.
std::vector<Round> resting_rounds(const Graph& graph, const std::vector<Round>& stops) {
  return shortest_paths(graph, stops, Way::ahead);
}

std::vector<Round> rounds_needed(const Graph& graph, std::vector<Round> reached) {
  const Round most = std::ranges::max(reached);
  for (Round& round : reached) round = most - round;
  reached = shortest_paths(graph, reached, Way::behind);
  for (Round& round : reached) round = most - round;
  return reached;
}

std::vector<Round> rounds_hidden(const Graph& graph) {
  std::vector<Round> stops(graph.nodes.size(), kForever);
  for (const LogSpec& output : graph.outputs) stops[output.node] = 0;
  return shortest_paths(graph, stops, Way::behind);
}

std::vector<Round> rounds_from_input(const Graph& graph, const std::vector<Round>& feed_ends) {
  std::vector<Round> stops(graph.nodes.size(), kForever);
  for (LogId feed = 0; feed < feed_ends.size() && graph.is_feed(feed); ++feed)
    stops[graph.log(feed).node] = feed_ends[feed];
  return resting_rounds(graph, stops);
}

}  // namespace tidelock
