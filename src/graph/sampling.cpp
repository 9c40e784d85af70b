#include "graph/sampling.hpp"

#include <utility>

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

// By node: whether its frames reach a built-in stage that takes samples, and so has the parameter `real`.
std::vector<bool> find_what_feeds_samples(const Graph& graph) {
  std::vector<bool> reaches;
  for (const NodeSpec& node : graph.nodes)
    reaches.push_back(!node.from_plugin && node.stage != "input" && node.params.contains("real"));
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (const LinkSpec& link : graph.links) {
      if (reaches[link.to] && !reaches[link.from]) reaches[link.from] = has_grown = true;
    }
  }
  return reaches;
}

}  // namespace

Sampling sampling_of(const Graph& graph) {
  const auto* instrument = graph.nodes.empty() ? nullptr : find<std::string>(graph.nodes[0].params, "instrument");
  const bool is_recording = instrument != nullptr && graph.nodes[0].stage == "input";
  Sampling sampling = is_recording ? sampling_in(*instrument) : Sampling();
  for (const NodeSpec& node : graph.nodes) {
    if (!is_recording && !node.from_plugin && node.stage != "input") take(node.params, sampling);
  }
  if (sampling.flag_silent == 0s) return sampling;
  const std::vector<bool> is_sampled = find_what_feeds_samples(graph);
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const NodeId node = graph.log(feed).node;
    if (!graph.nodes[node].is_attended() && (is_recording || is_sampled[node])) sampling.antennas.insert(feed);
  }
  return sampling;
}

}  // namespace tidelock
