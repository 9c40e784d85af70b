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
  // It has room for steps of up to `most_rounds`, or the shortest delay if that is less. With more than 1, only
  // the outputs' nodes are sure to be at round(): the others lag as far as their links allow.
  ReferenceRun(const Graph& graph, const Catalog& catalog, FeedSource feeds = {}, Round most_rounds = 1);

  void step();                            // Runs one round of every node.
  Round round() const { return round_; }  // Rounds finished.
  Round most_rounds() const { return most_rounds_; }
  // Runs several rounds. `for_each` must call its task once for each node, in any order and on any threads.
  // The feeds are asked on those threads.
  void step(Round rounds, const std::function<void(const std::function<void(NodeId)>&)>& for_each);

  // The frames of the last step, valid until the next. `output` is a position among the graph's outputs.
  ByteView output(std::uint32_t output) const;
  ByteView output(std::uint32_t output, Round round) {
    return channels_[feed_count_ + output].frames[round].as<std::byte>();
  }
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
    Round lag = 0;
    Round most_rounds = 1;
    std::vector<std::size_t> input_channels;
    std::vector<std::size_t> port_channels;
    std::vector<InputFrame> inputs;
    std::vector<PortFrame> ports;
  };
  Round step(Node& node, Round round, Round most);  // Returns how many rounds it took.

  std::vector<Channel> channels_;  // The logs by LogId, then the links.
  std::vector<Node> nodes_;
  std::vector<std::pair<NodeId, std::size_t>> output_ports_;
  LogId feed_count_;
  FeedSource feeds_;
  Round most_rounds_;
  Round round_ = 0;
};

}  // namespace tidelock
