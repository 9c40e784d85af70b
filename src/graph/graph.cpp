#include "graph/graph.hpp"

namespace tidelock {

Setup setup_of(const Graph& graph, NodeId node) {
  const NodeSpec& spec = graph.nodes.at(node);
  Setup setup{.params = spec.params, .input_bytes = {}, .port_bytes = {}};
  for (const LogSpec& feed : graph.feeds) {
    if (feed.node == node) setup.input_bytes.push_back(feed.frame_bytes);
  }
  for (const LinkId link : spec.inputs) setup.input_bytes.push_back(graph.links[link].frame_bytes);
  for (const LinkId link : spec.links) setup.port_bytes.push_back(graph.links[link].frame_bytes);
  for (const std::uint32_t output : spec.outputs) setup.port_bytes.push_back(graph.outputs[output].frame_bytes);
  return setup;
}

}  // namespace tidelock
