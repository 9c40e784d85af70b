#include "graph/sampling.hpp"

#include "core/error.hpp"
#include "graph/section.hpp"

namespace tidelock {
namespace {

using Params = std::map<std::string, Value>;

template <class Kind>
const Kind* find(const Params& params, const std::string& name) {
  return params.contains(name) ? std::get_if<Kind>(&params.at(name)) : nullptr;
}

void take(const Params& params, Sampling& sampling) {
  if (const auto* real = find<bool>(params, "real")) sampling.real = sampling.real.value_or(false) || *real;
  if (const auto* seconds = find<double>(params, "flag_silent")) sampling.flag_silent = from_seconds(*seconds);
  if (const auto* seconds = find<std::int64_t>(params, "flag_silent"))
    sampling.flag_silent = from_seconds(static_cast<double>(*seconds));
}

Sampling sampling_in(const std::string& graph_file) {
  try {
    const Section file = Section::parse(graph_file, "instrument");
    Sampling sampling{.real = false};
    take(file.table("defaults").table("params").values(), sampling);
    for (const Section& node : file.tables("node")) take(node.table("params").values(), sampling);
    return sampling;
  } catch (const BadInput&) {
    return {};  // The parameter means something else.
  }
}

}  // namespace

Sampling sampling_of(const Graph& graph) {
  const auto* instrument = graph.nodes.empty() ? nullptr : find<std::string>(graph.nodes[0].params, "instrument");
  if (instrument != nullptr && graph.nodes[0].stage == "input") return sampling_in(*instrument);
  Sampling sampling;
  for (const NodeSpec& node : graph.nodes) {
    if (!node.from_plugin && node.stage != "input") take(node.params, sampling);
  }
  return sampling;
}

}  // namespace tidelock
