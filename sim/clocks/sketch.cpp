#include "clocks/sketch.hpp"

#include <fmt/format.h>

#include "graph/graph_file.hpp"

namespace tidelock::sim {

NodeId Sketch::node(std::string_view stage) {
  text_ += fmt::format("[[node]]\nname = 'n{}'\nstage = '{}'\n", count_, stage);
  if (stage != "input") text_ += fmt::format("params.seed = {}\n", count_);
  return count_++;
}

void Sketch::link(NodeId from, NodeId to, std::uint32_t delay, std::uint32_t bound) {
  text_ += fmt::format("[[link]]\nfrom = 'n{}'\nto = 'n{}'\ndelay = {}\nbound = {}\n", from, to, delay, bound);
}

void Sketch::chain(int hops, std::uint32_t delay, std::uint32_t bound) {
  for (NodeId last = node("noise"); hops > 0; --hops, ++last) link(last, node(), delay, bound);
}

Sketch Sketch::of_chain(int hops, std::uint32_t delay, std::uint32_t bound) {
  Sketch sketch;
  sketch.chain(hops, delay, bound);
  return sketch;
}

Graph Sketch::graph() const {
  const auto text = fmt::format("[defaults]\nframe = 4\n{}[[output]]\nname = 'out'\nfrom = 'n{}'\n", text_, count_ - 1);
  return parse_graph(text, "sketch.toml", built_in_stages());
}

}  // namespace tidelock::sim
