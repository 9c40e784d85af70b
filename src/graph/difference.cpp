#include "graph/difference.hpp"

#include <fmt/ranges.h>

namespace tidelock {

bool have_same_shape(const Graph& a, const Graph& b) {
  const auto same_fields = [](const auto& one, const auto& other) { return one.fields() == other.fields(); };
  return std::ranges::equal(a.nodes, b.nodes, {}, &NodeSpec::name, &NodeSpec::name) &&
         std::ranges::equal(a.links, b.links, same_fields) && std::ranges::equal(a.feeds, b.feeds, same_fields) &&
         std::ranges::equal(a.outputs, b.outputs, same_fields);
}

std::vector<std::string> changed_parameters(const Graph& before, const Graph& after) {
  const auto text = [](const Value& value) {
    return std::visit([](const auto& held) { return fmt::format("{}", held); }, value);
  };
  std::vector<std::string> changes;
  for (NodeId id = 0; id < after.nodes.size(); ++id) {
    const NodeSpec& was = before.nodes.at(id);
    const NodeSpec& node = after.nodes[id];
    if (was.stage != node.stage) {
      changes.push_back(fmt::format("stage {} for node {}, not {}", node.stage, node.name, was.stage));
      continue;
    }
    for (const auto& [name, value] : node.params) {
      if (value == was.params.at(name)) continue;
      changes.push_back(
          fmt::format("{} = {} for node {}, not {}", name, text(value), node.name, text(was.params.at(name))));
    }
  }
  return changes;
}

}  // namespace tidelock
