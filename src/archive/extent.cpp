#include "archive/extent.hpp"

#include <fmt/format.h>

#include <utility>

#include "archive/records.hpp"

namespace tidelock::archive {
namespace {

CutShape shape_for(const Checkpoint& checkpoint, const Graph& graph) {
  CutShape shape = cut_shape(graph);
  if (checkpoint.cuts.size() != shape.parts)
    throw BadInput(fmt::format("the archive's checkpoint at round {} does not fit its graph", checkpoint.round()));
  return shape;
}

}  // namespace

std::vector<Round> furthest_rounds(const Graph& graph, const std::vector<Round>& feed_ends, Round end) {
  std::vector<Round> ends(graph.nodes.size(), end);
  for (LogId feed = 0; feed < graph.feeds.size(); ++feed) ends[graph.feeds[feed].node] = std::min(end, feed_ends[feed]);
  for (bool changed = true; std::exchange(changed, false);) {
    for (const LinkSpec& link : graph.links) {
      if (ends[link.from] + link.delay >= ends[link.to]) continue;
      ends[link.to] = ends[link.from] + link.delay;
      changed = true;
    }
  }
  return ends;
}

std::vector<Round> recorded_ends(const Archive& archive, const Graph& graph, const Checkpoint& start, Round end) {
  const CutShape shape = shape_for(start, graph);
  std::vector<Round> reached;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    const Round first = shape.round_at(node, start.cuts[shape.part[node]]);
    reached.push_back(graph.nodes[node].outputs.empty() ? std::min(first, end) : end);
  }
  reached = rounds_needed(graph, reached);
  raise_to_fingerprints(archive, end, reached);
  return rounds_needed(graph, reached);
}

const Checkpoint& checkpoint_before(const Manifest& manifest, const Graph& graph, Round round) {
  const auto& all = manifest.checkpoints;
  if (round < all.front().round() || round >= manifest.rounds) {
    throw BadInput(
        fmt::format("the archive starts at round {}, and ends before {}", all.front().round(), manifest.rounds));
  }
  const CutShape shape = cut_shape(graph);
  const auto found = std::find_if(all.rbegin(), all.rend(), [&](const Checkpoint& each) {
    return std::ranges::all_of(
        graph.outputs, [&](const LogSpec& output) { return shape.round_at(output.node, each.round()) <= round; });
  });
  return found == all.rend() ? all.front() : *found;
}

Round first_round(const Graph& graph, const Checkpoint& checkpoint) {
  return first_output_round(graph, shape_for(checkpoint, graph), checkpoint.cuts);
}

Round first_round(const Manifest& manifest, const Graph& graph, const Checkpoint& checkpoint) {
  Round first = first_round(graph, checkpoint);
  for (const LogSpec& output : graph.outputs) {
    const auto series = manifest.series.find(output_path(output.name));
    if (series != manifest.series.end()) first = std::max(first, series->second.first);
  }
  return first;
}

}  // namespace tidelock::archive
