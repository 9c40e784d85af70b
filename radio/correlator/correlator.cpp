#include "radio/correlator/correlator.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "radio/stages/cells.hpp"

namespace tidelock::radio {
namespace {

struct Origin {
  NodeId node = 0;
  Round lag = 0;
};

// Follows first inputs upstream, through any stages of the user's own, to a source.
Origin origin_of(const Graph& graph, NodeId node) {
  Origin origin = {node};
  for (std::size_t hops = 0; hops < graph.nodes.size() && !graph.nodes[origin.node].inputs.empty(); ++hops) {
    const LinkSpec& link = graph.links[graph.nodes[origin.node].inputs[0]];
    origin = {link.from, origin.lag + link.delay};
  }
  return origin;
}

void check_lag(const Graph& graph, NodeId node) {
  const Round lag = origin_of(graph, node).lag;
  if (static_cast<Round>(setup_of(graph, node).get("lag")) != lag) {
    throw BadInput(fmt::format("the links from the antennas to '{}' delay by {} rounds; set its lag to that",
                               graph.nodes[node].name, lag));
  }
}

bool is_filter_bank(const NodeSpec& node) { return node.stage == "filter_bank"; }

void read_inputs(const Graph& graph, Correlator& correlator) {
  correlator.inputs.resize(std::ranges::count_if(graph.nodes, is_filter_bank));
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    const NodeSpec& node = graph.nodes[id];
    if (!is_filter_bank(node)) continue;
    check_lag(graph, id);
    const Setup setup = setup_of(graph, id);
    const std::size_t input = setup.get("input");
    if (input >= correlator.inputs.size() || !correlator.inputs[input].name.empty()) {
      throw BadInput(fmt::format("'{}' has input {}; number the filter banks 0, 1, 2, ...", node.name, input));
    }
    const Antenna antenna = Antenna::from(setup);
    correlator.inputs[input] = {graph.nodes[origin_of(graph, id).node].name, id, antenna.position};
    correlator.observation = antenna.observation;
    correlator.real = setup.get<bool>("real");
    correlator.channels = setup.input_bytes[0] / sizeof(Cell);
    correlator.held_back = setup.get("max_delay") + (setup.get("taps") - 1) * correlator.channels / 2;
    if (node.inputs.size() > 1) correlator.control = graph.nodes[graph.links[node.inputs[1]].from].name;
  }
}

bool gathers_engines(const Graph& graph, const NodeSpec& node) {
  return node.stage == "gather" && std::ranges::all_of(node.inputs, [&](LinkId link) {
           return graph.nodes[graph.links[link].from].stage == "correlate";
         });
}

auto find_visibilities(const Graph& graph) {
  return std::ranges::find_if(graph.outputs,
                              [&](const LogSpec& log) { return gathers_engines(graph, graph.nodes[log.node]); });
}

void read_engines(const Graph& graph, Correlator& correlator) {
  const LogSpec& output = *find_visibilities(graph);
  correlator.output = output.name;
  correlator.frame_bytes = output.frame_bytes;
  correlator.lag = origin_of(graph, output.node).lag;
  std::size_t channels = 0;
  for (const LinkId id : graph.nodes[output.node].inputs) {
    const LinkSpec& link = graph.links[id];
    check_lag(graph, link.from);
    const Setup setup = setup_of(graph, link.from);
    const Round integration = setup.get("integration");
    if (correlator.engines.empty()) correlator.integration_rounds = integration;
    if (integration != correlator.integration_rounds || setup.get("lag") + Round{link.delay} != correlator.lag ||
        count_inputs(setup) != correlator.inputs.size()) {
      throw BadInput(fmt::format("give '{}' all the inputs, and the integration and the delays of the other engines",
                                 graph.nodes[link.from].name));
    }
    channels +=
        correlator.engines.emplace_back(Engine{static_cast<std::size_t>(setup.get("channels")), link.frame_bytes})
            .channels;
  }
  if (channels != correlator.channels)
    throw BadInput(fmt::format("give the engines all {} channels", correlator.channels));
}

}  // namespace

bool Correlator::is_in(const Graph& graph) {
  return std::ranges::any_of(graph.nodes, is_filter_bank) && find_visibilities(graph) != graph.outputs.end();
}

Correlator Correlator::in(const Graph& graph) {
  if (!is_in(graph))
    throw BadInput(fmt::format("graph '{}' is no correlator; `tidelock correlator` writes one", graph.name));
  Correlator correlator;
  read_inputs(graph, correlator);
  read_engines(graph, correlator);
  return correlator;
}

std::size_t Correlator::input_named(const std::string& name) const {
  const auto input = std::ranges::find(inputs, name, &Input::name);
  if (input == inputs.end()) {
    throw BadInput(
        fmt::format("there is no antenna '{}'; they are '{}' to '{}'", name, inputs.front().name, inputs.back().name));
  }
  return input - inputs.begin();
}

double Correlator::channel_hz(std::size_t channel) const {
  return observation.frequency_hz + static_cast<double>(channel) * channel_width_hz() -
         (real ? 0 : observation.bandwidth_hz / 2);
}

double Correlator::middle_seconds(std::uint64_t integration) const {
  return (static_cast<double>(integration) + 0.5) * static_cast<double>(integration_rounds) * round_seconds() -
         static_cast<double>(held_back) / observation.bandwidth_hz;
}

}  // namespace tidelock::radio
