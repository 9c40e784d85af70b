#pragma once

#include <fmt/format.h>

#include "archive/saved_observation.hpp"

namespace tidelock::archive {

// What a node's stage listed at the cut, without the frames that its links held. Throws BadInput.
inline Buffer stage_state_at(SavedObservation& run, const Graph& graph, NodeId node, Round cut) {
  const std::vector<Snapshot> snapshots = run.snapshots(cut, {node});
  if (snapshots.empty()) throw BadInput(fmt::format("no disk has the checkpoint at round {} any more", cut));
  const CutShape shape = cut_shape(graph);
  std::size_t held_bytes = 0;
  for (const LinkId link : graph.nodes[node].links)
    held_bytes += std::size_t{shape.frames_held(graph.links[link])} * graph.links[link].frame_bytes;
  return snapshots[0].bytes.slice(held_bytes);
}

}  // namespace tidelock::archive
