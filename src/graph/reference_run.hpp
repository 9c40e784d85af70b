// A graph run in one thread, round by round, with no runtime. It defines the right bytes.
#pragma once

#include <functional>

#include "graph/catalog.hpp"
#include "graph/frame_ring.hpp"
#include "graph/graph.hpp"

namespace tidelock {

// Writes every byte of a feed's frame for a round.
using FeedSource = std::function<void(LogId feed, Round round, std::span<std::byte> frame)>;

// What --synthetic supplies: `noise`, seeded with `seed` plus the position of the feed's node.
FeedSource synthetic_feeds(const Graph& graph, std::uint32_t seed);

class ReferenceRun {
 public:
  // `feeds` may be empty if the graph has none. Keeps no reference to the graph or the catalog.
  ReferenceRun(const Graph& graph, const Catalog& catalog, FeedSource feeds = {});

  void step();                            // Runs one round of every node.
  Round round() const { return round_; }  // Rounds finished.

  // The frames of the last step, valid until the next. `output` is a position among the graph's outputs.
  ByteView output(std::uint32_t output) const;
  std::span<const InputFrame> inputs(NodeId node) const { return nodes_.at(node).inputs; }
  std::span<const PortFrame> ports(NodeId node) const { return nodes_.at(node).ports; }
  Stage& stage(NodeId node) { return *nodes_.at(node).stage; }

 private:
  // A link, a feed or an output.
  struct Channel {
    FrameRing frames;
    std::uint32_t delay = 0;
  };
  struct Node {
    std::unique_ptr<Stage> stage;
    std::vector<std::size_t> input_channels;
    std::vector<std::size_t> port_channels;
    std::vector<InputFrame> inputs;
    std::vector<PortFrame> ports;
  };
  void step(Node& node);

  std::vector<Channel> channels_;  // The logs by LogId, then the links.
  std::vector<Node> nodes_;
  std::vector<std::pair<NodeId, std::size_t>> output_ports_;
  LogId feed_count_;
  FeedSource feeds_;
  Round round_ = 0;
};

}  // namespace tidelock
