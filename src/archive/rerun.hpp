// An archive's graph, run inside this process from any of its checkpoints, with every node's frames in view.
//
// Nothing that a node writes is read until a delay later. So all nodes can run that many rounds side by side, with no
// thought for each other, and that is one step.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "archive/extent.hpp"
#include "archive/records.hpp"
#include "archive/series.hpp"
#include "graph/catalog.hpp"
#include "graph/frame_ring.hpp"

namespace tidelock::archive {

// Runs task(0) to task(count - 1), on any threads, and returns when all have. What one throws comes out of it.
using ForEach = std::function<void(std::size_t count, const std::function<void(std::size_t)>& task)>;

class Rerun {
 public:
  // Throws BadInput. The archive and the graph must outlive it. By default the nodes stop at recorded_ends().
  Rerun(const Archive& archive, const Graph& graph, const Catalog& catalog, const Checkpoint& start, Round end,
        ForEach for_each, const std::vector<Round>& node_ends = {});

  Rounds rounds() const { return rounds_; }  // Those still to run.
  Round end() const { return end_; }         // Of every output.
  Rounds rounds_of(NodeId node) const { return nodes_[node].rounds; }

  // Has it take a checkpoint on its way. False if some node will not pass that cut.
  bool want_cut(Round cut);

  // Runs a few rounds, and says which. Throws Failure if a stage throws.
  Rounds step();

  // About the rounds of the last step.
  ByteView output(std::uint32_t output, Round round) { return outputs_[output][round].as<std::byte>(); }
  std::uint32_t sum(NodeId node, Round round) const;  // Of all that it wrote; 0 if the round is not one of its own.
  std::vector<Snapshot> take_snapshots();

 private:
  struct Node {
    Rounds rounds;
    Round stage_starts = 0;
    std::unique_ptr<Stage> stage;
    std::optional<SeriesReader> feed;
    std::optional<FrameRing> fed;  // Aligned, as the archive's blocks are not.
    std::vector<InputFrame> inputs;
    std::vector<PortFrame> ports;
    std::vector<std::uint32_t> sums;
    std::vector<Snapshot> snapshots;
  };

  void for_each_held_frame(NodeId id, Round round, const std::function<void(PortFrame)>& visit);
  void restore(const Snapshot& snapshot);
  void save(NodeId id, Round cut);
  void run_round(NodeId id, Round round);

  const Graph& graph_;
  CutShape shape_;
  ForEach for_each_;
  Round end_;
  Round stride_;
  Rounds rounds_{kForever, 0};
  std::vector<Node> nodes_;
  std::vector<FrameRing> links_;
  std::vector<FrameRing> outputs_;
  std::set<Round> wanted_cuts_;
};

}  // namespace tidelock::archive
