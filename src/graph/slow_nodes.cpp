#include "graph/slow_nodes.hpp"

#include <fmt/format.h>

#include <cmath>

namespace tidelock {
namespace {

double round_ns_on(Processor processor, const Graph& graph, const Catalog& catalog, NodeId id) {
  const NodeSpec& node = graph.nodes[id];
  const StageType* type = catalog.find(node.stage);
  if (type == nullptr || type->cost == nullptr) return node.round_ns;
  Setup setup = setup_of(graph, id);
  setup.params[kProcessorParameter] = static_cast<std::int64_t>(processor);
  try {
    const double round_ns = type->cost(setup).round_ns;
    return std::isfinite(round_ns) ? round_ns : node.round_ns;
  } catch (const std::exception&) {  // The graph is from another release.
    return node.round_ns;
  }
}

}  // namespace

std::optional<std::string> warn_of_slow_nodes(const Graph& graph, const Catalog& catalog, double rate,
                                              const std::function<Processor(NodeId)>& processor_of) {
  NodeId slowest = 0;
  double most_ns = 0;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (const double round_ns = round_ns_on(processor_of(id), graph, catalog, id); round_ns > most_ns) {
      slowest = id;
      most_ns = round_ns;
    }
  }
  if (most_ns * rate <= 1e9) return std::nullopt;
  return fmt::format(
      "warning: '{}' expects to manage about {:.0f} rounds/s on {} processors, and not {:g}; split its work, or lower "
      "the rate",
      graph.nodes[slowest].name, 1e9 / most_ns, name_of(processor_of(slowest)), rate);
}

}  // namespace tidelock
