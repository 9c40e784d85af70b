// Where checkpoints are taken.
//
// Any choice of one round for each node is a consistent cut if it leaves every link holding between 0 and `bound`
// frames. Cutting all nodes at the same round would leave `delay` frames on every link, all of which must be saved.
// So cut c is instead where the graph would come to rest if its sources stopped at round c: most links are then empty.
#pragma once

#include <algorithm>
#include "graph/graph.hpp"

namespace tidelock {

using PartId = std::uint32_t;  // A connected part of the graph. Parts drift apart, so each has cuts of its own.

struct CutShape {
  PartId parts = 0;
  std::vector<PartId> part;   // By node.
  std::vector<Round> offset;  // By node; 0 for sources.

  // Cut 0 is the start of the run, which needs no checkpoint.
  Round round_at(NodeId node, Round cut) const { return cut == 0 ? 0 : cut + offset[node]; }
  Round depth() const { return std::ranges::max(offset); }
  std::vector<NodeId> nodes_of(PartId id) const {
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < part.size(); ++node) {
      if (part[node] == id) nodes.push_back(node);
    }
    return nodes;
  }
  // How many frames the link holds at any cut but 0.
  std::uint32_t frames_held(const LinkSpec& link) const {
    return static_cast<std::uint32_t>(offset[link.from] + link.delay - offset[link.to]);
  }
};

CutShape cut_shape(const Graph& graph);
// By node: the state that its stage declares, and the frames that its links hold.
std::vector<std::uint64_t> snapshot_bytes(const Graph& graph, const CutShape& shape);

// The first round that every output runs from these cuts on, one for each part. With no output, that every node runs.
Round first_output_round(const Graph& graph, const CutShape& shape, const std::vector<Round>& cuts);

// By node: the furthest that it can get if none goes beyond its entry in `stops`. Either may be kForever.
std::vector<Round> resting_rounds(const Graph& graph, const std::vector<Round>& stops);
// The same, if the feeds end at these rounds.
std::vector<Round> rounds_from_input(const Graph& graph, const std::vector<Round>& feed_ends);
// By node: the least that it must have run for each to get to its entry in `reached`, none of which is kForever.
std::vector<Round> rounds_needed(const Graph& graph, std::vector<Round> reached);
// By node: for how many rounds every output goes on when that node stops, if all were in the same round. kForever if
// none depends on it.
std::vector<Round> rounds_hidden(const Graph& graph);

}  // namespace tidelock
