#include "archive/extent.hpp"

#include <fmt/format.h>

#include <utility>

#include "checkpoint/bundle.hpp"

namespace tidelock::archive {
namespace {
constexpr RunId kAnyRun = 0;  // An archive's snapshots serve every re-run.
}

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

std::vector<Snapshot> snapshots_of(const Archive& archive, const Graph& graph, const Checkpoint& checkpoint) {
  std::vector<Snapshot> snapshots;
  if (!checkpoint.file.empty()) snapshots = open_bundle(kAnyRun, archive.read(checkpoint.file));
  std::ranges::sort(snapshots, {}, &Snapshot::node);

  const CutShape shape = cut_shape(graph);
  bool fits = checkpoint.cuts.size() == shape.parts;
  auto next = snapshots.begin();
  for (NodeId node = 0; fits && node < graph.nodes.size(); ++node) {
    const Round cut = checkpoint.cuts[shape.part[node]];
    if (cut == 0) continue;
    fits = next != snapshots.end() && next->node == node && next->cut == cut;
    if (fits) ++next;
  }
  if (fits && next == snapshots.end()) return snapshots;
  throw BadInput(fmt::format("the archive's checkpoint at round {} does not fit its graph", checkpoint.round()));
}

FileEntry write_checkpoint(Files& files, Checkpoint& checkpoint, const std::vector<Snapshot>& snapshots) {
  checkpoint.file = fmt::format("checkpoints/{:015}.cut", checkpoint.round());
  const Buffer bundle = Buffer::join(make_bundle(kAnyRun, snapshots));
  files.write(checkpoint.file, bundle);
  return {bundle.size(), sha256(bundle.view())};
}

}  // namespace tidelock::archive
