// A graph of nodes n0, n1, ... with small frames, since the bytes take no simulated time. The last node has the output.
#pragma once

#include "graph/graph.hpp"

namespace tidelock::sim {

class Sketch {
 public:
  static Sketch of_chain(int hops, std::uint32_t delay = 32, std::uint32_t bound = 64);

  NodeId node(std::string_view stage = "mix");
  void link(NodeId from, NodeId to, std::uint32_t delay = 32, std::uint32_t bound = 64);
  void chain(int hops, std::uint32_t delay, std::uint32_t bound);  // A new source, and `hops` nodes after it.
  Graph graph() const;

 private:
  std::string text_;
  NodeId count_ = 0;
};

}  // namespace tidelock::sim
