#include "archive/rerun.hpp"

#include <fmt/format.h>

#include <utility>

#include "core/checksum.hpp"
#include "graph/fingerprint.hpp"
#include "graph/late_start.hpp"
#include "graph/shared_thread.hpp"
#include "graph/stage_state.hpp"

namespace tidelock::archive {
namespace {

Round stride_for(const Graph& graph) {
  Round stride = 64;
  for (const LinkSpec& link : graph.links) stride = std::min<Round>(stride, link.delay);
  for (const LogSpec& output : graph.outputs) stride = std::min<Round>(stride, kMaxFrameBytes / output.frame_bytes);
  return stride;
}

}  // namespace

Rerun::Rerun(const Archive& archive, const Graph& graph, const Catalog& catalog, const Checkpoint& start, Round end,
             ForEach for_each, const std::vector<Round>& node_ends)
    : graph_(graph),
      shape_(cut_shape(graph)),
      for_each_(std::move(for_each)),
      end_(std::min(end, archive.manifest().rounds)),
      stride_(stride_for(graph)),
      nodes_(graph.nodes.size()) {
  const std::vector<Snapshot> snapshots = snapshots_of(archive, graph, start);
  for (const LinkSpec& link : graph.links) {
    links_.emplace_back(std::max(link.delay, shape_.frames_held(link)) + stride_, link.frame_bytes);
  }
  for (const LogSpec& output : graph.outputs) outputs_.emplace_back(stride_, output.frame_bytes);

  std::vector<Round> feed_ends;
  for (const LogSpec& feed : graph.feeds) {
    Node& node = nodes_[feed.node];
    feed_ends.push_back(node.feed.emplace(archive, input_path(feed.name), feed.frame_bytes).series().end);
    node.fed.emplace(1, feed.frame_bytes);
  }
  const std::vector<Round> ends = furthest_rounds(graph, feed_ends, end_);
  const std::vector<Round> stops = node_ends.empty() ? recorded_ends(archive, graph, start, end_) : node_ends;
  const std::vector<Round> starts = stage_starts(graph, archive.manifest().late.begins);
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    Node& node = nodes_[id];
    node.rounds = {shape_.round_at(id, start.cuts[shape_.part[id]]), std::min(ends[id], stops.at(id))};
    node.stage_starts = starts[id];
    node.stage = make_for_shared_thread(*catalog.find(graph.nodes[id].stage), setup_of(graph, id));
    node.sums.resize(stride_);
    rounds_ = {std::min(rounds_.first, node.rounds.first), std::max(rounds_.end, node.rounds.end)};
  }
  for (const Snapshot& snapshot : snapshots) restore(snapshot);
}

// In the order of a snapshot; see checkpoint/snapshot.hpp.
void Rerun::for_each_held_frame(NodeId id, Round round, const std::function<void(PortFrame)>& visit) {
  for (const LinkId link : graph_.nodes[id].links) {
    const Round end = round + graph_.links[link].delay;
    for (Round frame = end - shape_.frames_held(graph_.links[link]); frame < end; ++frame) visit(links_[link][frame]);
  }
}

void Rerun::restore(const Snapshot& snapshot) {
  Buffer rest = snapshot.bytes;
  bool fits = true;
  for_each_held_frame(snapshot.node, nodes_[snapshot.node].rounds.first, [&](PortFrame frame) {
    const Buffer held = rest.slice(0, frame.size);
    fits &= held.size() == frame.size;
    copy_bytes(held.view(), frame.data);
    rest = rest.slice(held.size());
  });
  if (fits && restore_state(*nodes_[snapshot.node].stage, rest.view())) return;
  throw BadInput(fmt::format("node {} lists another state than its checkpoint at round {} has",
                             graph_.nodes[snapshot.node].name, snapshot.cut));
}

void Rerun::save(NodeId id, Round cut) {
  std::string bytes;
  const ByteSink sink = [&](ByteView more) { bytes.append(reinterpret_cast<const char*>(more.data()), more.size()); };
  for_each_held_frame(id, shape_.round_at(id, cut), [&](PortFrame frame) { sink(frame.as<std::byte>()); });
  save_state(*nodes_[id].stage, sink);
  const Buffer snapshot(std::move(bytes));
  nodes_[id].snapshots.push_back({cut, id, checksum(snapshot.view()), snapshot});
}

bool Rerun::want_cut(Round cut) {
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    const Round round = shape_.round_at(id, cut);
    if (round <= nodes_[id].rounds.first || round >= nodes_[id].rounds.end) return false;
  }
  return wanted_cuts_.insert(cut).second;
}

void Rerun::run_round(NodeId id, Round round) {
  Node& node = nodes_[id];
  const NodeSpec& spec = graph_.nodes[id];
  if (round > shape_.offset[id] && wanted_cuts_.contains(round - shape_.offset[id]))
    save(id, round - shape_.offset[id]);

  node.inputs.clear();
  node.ports.clear();
  const auto read = [&](PortFrame frame) { node.inputs.push_back({frame.data, frame.size}); };
  if (node.feed) {
    copy_bytes(node.feed->at(round), (*node.fed)[round].data);
    read((*node.fed)[round]);
  }
  for (const LinkId link : spec.inputs) read(links_[link][round]);
  for (const LinkId link : spec.links) node.ports.push_back(links_[link][round + graph_.links[link].delay]);
  for (const std::uint32_t output : spec.outputs) node.ports.push_back(outputs_[output][round]);
  try {
    if (round >= node.stage_starts) {
      node.stage->step({round, node.inputs, node.ports});
    } else {
      for (const PortFrame& frame : node.ports) std::ranges::fill(frame.as<std::byte>(), std::byte{});
    }
  } catch (const std::exception& error) {
    throw Failure(fmt::format("node {} failed in round {}: {}", spec.name, round, error.what()));
  }

  node.sums[round % stride_] = fingerprint<std::byte>(node.ports);
}

Rounds Rerun::step() {
  const Rounds rounds = rounds_.within({0, rounds_.first + stride_});
  for_each_(nodes_.size(), [&](std::size_t id) {
    const Rounds own = rounds.within(nodes_[id].rounds);
    for (Round round = own.first; round < own.end; ++round) run_round(static_cast<NodeId>(id), round);
  });
  rounds_.first = rounds.end;
  return rounds;
}

std::uint32_t Rerun::sum(NodeId node, Round round) const {
  return nodes_[node].rounds.contains(round) ? nodes_[node].sums[round % stride_] : 0;
}

std::vector<Snapshot> Rerun::take_snapshots() {
  std::vector<Snapshot> snapshots;
  for (Node& node : nodes_) std::ranges::move(std::exchange(node.snapshots, {}), std::back_inserter(snapshots));
  return snapshots;
}

}  // namespace tidelock::archive
