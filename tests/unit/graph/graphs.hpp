// Graphs for tests, built through the graph file.
#pragma once

#include <fmt/format.h>

#include <random>
#include <utility>

#include "graph/graph_file.hpp"

namespace tidelock::graphs {

// Node i is named n<i>. The last node has the one output.
class Builder {
 public:
  NodeId node(std::string_view stage = "mix", std::string_view more = "") {
    text_ += fmt::format("[[node]]\nname = 'n{}'\nstage = '{}'\n{}\n", count_, stage, more);
    if (stage == "mix" || stage == "noise") text_ += fmt::format("params.seed = {}\n", count_);
    return count_++;
  }
  void link(NodeId from, NodeId to, std::uint32_t delay = 32, std::uint32_t bound = 64) {
    text_ += fmt::format("[[link]]\nfrom = 'n{}'\nto = 'n{}'\ndelay = {}\nbound = {}\n", from, to, delay, bound);
  }
  NodeId mix(std::span<const NodeId> writers) {
    const NodeId reader = node();
    for (const NodeId writer : writers) link(writer, reader);
    return reader;
  }
  std::vector<NodeId> row(NodeId head, int hops) {
    std::vector<NodeId> nodes;
    for (int hop = 0; hop < hops; ++hop) nodes.push_back(head = mix({&head, 1}));
    return nodes;
  }
  Graph graph(const Catalog& catalog = built_in_stages()) const {
    return parse_graph(text_ + fmt::format("[[output]]\nname = 'out'\nfrom = 'n{}'\n", count_ - 1), "test.toml",
                       catalog);
  }

 private:
  std::string text_;
  NodeId count_ = 0;
};

inline Graph chain(int hops) {
  Builder builder;
  builder.row(builder.node("noise"), hops);
  return builder.graph();
}

inline Graph observatory(std::size_t feeds, std::string_view feed_stage) {
  Builder builder;
  std::vector<NodeId> layer;
  while (layer.size() < feeds) layer.push_back(builder.node(feed_stage));
  for (const std::size_t fan_in : {2, 4, 4, 4}) {
    const std::vector<NodeId> writers = std::exchange(layer, {});
    for (std::size_t i = 0; i < writers.size(); i += fan_in) {
      layer.push_back(builder.mix({&writers[i], std::min(fan_in, writers.size() - i)}));
    }
  }
  const std::vector<NodeId> calibration = builder.row(builder.mix(layer), 16);
  const std::vector<NodeId> science = builder.row(builder.mix(layer), 30);
  for (std::size_t i = 0; i < 9; ++i) builder.link(calibration[i], science[2 * i]);
  for (const NodeId sector : layer) builder.link(calibration.back(), sector);
  return builder.graph();
}

// With cycles, self-links, parallel links and loose parts, as they fall.
inline Graph random(unsigned seed) {
  std::mt19937 draw(seed);
  const auto below = [&](std::uint32_t limit) { return static_cast<std::uint32_t>(draw() % limit); };
  Builder builder;
  const NodeId nodes = 1 + below(40);
  for (NodeId node = 0; node < nodes; ++node) builder.node();
  for (std::uint32_t links = below(2 * nodes + 1); links > 0; --links) {
    const NodeId from = below(nodes), to = below(nodes);
    const std::uint32_t delay = 1 + below(20);
    builder.link(from, to, delay, delay + 1 + below(20));
  }
  return builder.graph();
}

}  // namespace tidelock::graphs
