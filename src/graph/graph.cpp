#include "graph/graph.hpp"

#include "core/error.hpp"
#include "graph/section.hpp"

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

std::optional<std::int64_t> start_time_of(const Graph& graph) {
  bool is_in_a_plugin = false;
  for (const NodeSpec& node : graph.nodes) {
    const auto start = node.params.find("start");
    if (start == node.params.end() || !std::holds_alternative<std::int64_t>(start->second) || graph.rate <= 0) continue;
    if (!node.from_plugin) return std::get<std::int64_t>(start->second);
    is_in_a_plugin = true;
  }
  if (!is_in_a_plugin) return std::nullopt;
  try {
    const Section shared = Section::parse(graph.text, graph.name).table("defaults").table("params");
    return std::get<std::int64_t>(shared.value({"start"}));
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

std::vector<bool> logs_from_plugins(const Graph& graph) {
  std::vector<NodeId> left;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    if (graph.nodes[node].from_plugin) left.push_back(node);
  }
  std::vector<bool> is_reached(graph.nodes.size());
  while (!left.empty()) {
    const NodeId node = left.back();
    left.pop_back();
    if (is_reached[node]) continue;
    is_reached[node] = true;
    for (const LinkId link : graph.nodes[node].links) left.push_back(graph.links[link].to);
  }
  std::vector<bool> logs(graph.feeds.size());
  for (const LogSpec& output : graph.outputs) logs.push_back(is_reached[output.node]);
  return logs;
}

std::vector<bool> upstream_of(const Graph& graph, std::vector<NodeId> nodes) {
  std::vector<bool> reaches(graph.nodes.size());
  while (!nodes.empty()) {
    const NodeId node = nodes.back();
    nodes.pop_back();
    if (reaches[node]) continue;
    reaches[node] = true;
    for (const LinkId link : graph.nodes[node].inputs) nodes.push_back(graph.links[link].from);
  }
  return reaches;
}

std::vector<NodeId> depth_first_order(const Graph& graph) {
  std::vector<NodeId> order;
  std::vector<bool> seen(graph.nodes.size());
  std::vector<std::pair<NodeId, std::size_t>> path;  // A node, and how many of its inputs are done.
  const auto enter = [&](NodeId node) {
    if (!seen[node]) path.emplace_back(node, 0);
    seen[node] = true;
  };
  const auto walk_from = [&](NodeId root) {
    for (enter(root); !path.empty();) {
      auto& [node, done] = path.back();
      if (const auto& inputs = graph.nodes[node].inputs; done < inputs.size()) {
        enter(graph.links[inputs[done++]].from);
      } else {
        order.push_back(node);
        path.pop_back();
      }
    }
  };
  for (const LogSpec& output : graph.outputs) walk_from(output.node);
  for (NodeId node = 0; node < graph.nodes.size(); ++node) walk_from(node);
  return order;
}

}  // namespace tidelock
