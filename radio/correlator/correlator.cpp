#include "radio/correlator/correlator.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "core/suggest.hpp"
#include "radio/correlator/layout.hpp"
#include "radio/correlator/recording.hpp"
#include "radio/stages/filter_bank.hpp"
#include "radio/stages/radio.hpp"

namespace tidelock::radio {
namespace {

bool is_filter_bank(const NodeSpec& node) { return node.stage == "filter_bank"; }

bool is_of_first_band(const NodeSpec& node) { return is_filter_bank(node) && band_of({node.params}) == 0; }

void read_bands_and_boards(const Graph& graph, Correlator& correlator) {
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    const NodeSpec& node = graph.nodes[id];
    if (node.stage == "split" && !node.from_plugin)
      correlator.boards.push_back({graph.nodes[graph.links[node.inputs[0]].from].name, shape_of(setup_of(graph, id))});
    if (!is_filter_bank(node) || is_of_first_band(node)) continue;
    const Setup setup = {node.params};
    correlator.higher_bands_hz.resize(std::max(correlator.higher_bands_hz.size(), band_of(setup)));
    correlator.higher_bands_hz[band_of(setup) - 1] = setup.get<double>("frequency");
  }
}

void read_inputs(const Graph& graph, Correlator& correlator) {
  correlator.inputs.resize(std::ranges::count_if(graph.nodes, is_of_first_band));
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    const NodeSpec& node = graph.nodes[id];
    if (!is_of_first_band(node)) continue;
    const Setup setup = setup_of(graph, id);
    const std::size_t input = setup.get("input");
    if (input >= correlator.inputs.size() || !correlator.inputs[input].name.empty()) {
      throw BadInput(fmt::format("'{}' has input {}; number the filter banks 0, 1, 2, ...", node.name, input));
    }
    correlator.inputs[input] = {input_of(graph, node), id, position_of(setup),
                                static_cast<std::uint16_t>(known_as(setup)), value_or(setup, "delay_rate", 0.0)};
    correlator.observation = Observation::from(setup);
    correlator.real = setup.get<bool>("real");
    const std::size_t channels = transform_channels(setup);
    const Zoom zoom = zoom_of(setup);
    correlator.transform = {setup.input_bytes[0], channels, zoom.first, zoom.count};
    correlator.gain_channels = order_grid(setup).channels * correlator.bands();
    correlator.is_channelised = is_channelised(setup);
    correlator.keeps_rates = setup.params.contains("scan_step");
    correlator.taps = setup.get("taps");
    correlator.held_back =
        correlator.is_channelised ? 0 : setup.get("max_delay") + (correlator.taps - 1) * channels / 2;
    if (node.inputs.size() > 1) correlator.control = graph.nodes[graph.links[node.inputs[1]].from].name;
  }
}

bool holds_visibilities(const Graph& graph, const LogSpec& output) {
  return graph.nodes[output.node].stage == "label" && !holds_beam(graph, output);
}

// Takes the sub-band after the one that `correlator` has.
void read_engines(const Graph& graph, std::span<const LinkId> links, Correlator& correlator) {
  correlator.first_channel += std::exchange(correlator.output_channels, 0);
  correlator.engines.clear();
  for (const LinkId id : links) {
    const LinkSpec& link = graph.links[id];
    const Setup setup = setup_of(graph, link.from);
    const std::string& stage = graph.nodes[link.from].stage;
    insist((stage == "correlate" || stage == "combine") &&
               static_cast<Round>(setup.get("integration")) == correlator.integration_rounds &&
               cell_rounds(setup) == correlator.transform.cell_rounds() &&
               (stage == "combine" ? setup.get("inputs") : count_inputs(setup)) == correlator.inputs.size(),
           fmt::format("make '{}' an engine with all the inputs, and the label's integration",
                       graph.nodes[link.from].name));
    correlator.engines.push_back({static_cast<std::size_t>(setup.get("channels")), link.frame_bytes});
    correlator.output_channels += correlator.engines.back().channels;
  }
}

// A run keeps its stages, which may be older than some of these parameters.
void read_antennas(const Setup& label, Correlator& correlator) {
  using Reals = std::vector<double>;
  const auto get = [&]<class T>(const char* name, T fallback) {
    return label.params.contains(name) ? label.get<T>(name) : fallback;
  };
  correlator.mount = label.get<std::string>("mount");
  correlator.telescope = get("telescope", std::string());
  correlator.dishes_m = get("dishes", Reals());
  if (correlator.dishes_m.empty()) correlator.dishes_m.assign(correlator.antennas(), get("dish", 0.0));
  insist(correlator.dishes_m.size() == correlator.antennas(), "give `dishes` a diameter for each antenna");
  const Reals angles = get("feed_angles", Reals{0, 90});
  insist(angles.size() == 2 && FeedAngles{angles[0], angles[1]}.are_crossed(),
         "give `feed_angles` as two that are 90 degrees apart");
  correlator.feeds = {angles[0], angles[1]};
}

void read_label(const Graph& graph, const LogSpec& output, Correlator& correlator) {
  const Setup setup = setup_of(graph, output.node);
  correlator.output = output.name;
  correlator.frame_bytes = output.frame_bytes;
  correlator.design = design_of(setup);
  correlator.lag = first_cell_round(setup);
  insist(cell_rounds(setup) == correlator.transform.cell_rounds(), "give all stages the same cell_rounds");
  correlator.settling = value_or<std::int64_t>(setup, "settling", 1);
  correlator.integration_rounds = setup.get("integration");
  correlator.scan_step = scan_step(setup);
  correlator.begins = value_or<std::int64_t>(setup, "begins", 0);
  correlator.polarisations = setup.get("polarisations");
  read_antennas(setup, correlator);
  correlator.scans = scans_of(setup);
  correlator.lead_s = setup.get<double>("lead");
  correlator.flag_silent_s = setup.get<double>("flag_silent");
  insist(correlator.inputs.size() % correlator.polarisations == 0, "give every antenna both polarisations");
  const std::span<const LinkId> links = graph.nodes[output.node].inputs;
  read_engines(graph, links.first(links.size() - (setup.get<bool>("control") ? 1 : 0)), correlator);
}

void read_beam(const Graph& graph, const LogSpec& output, Correlator& correlator) {
  correlator.beams.push_back(beam_in(graph, output));
  const NodeId former = graph.links[graph.nodes[output.node].inputs[0]].from;
  correlator.beam_reach_deg = value_or(setup_of(graph, former), "reach", 180.0);
}

}  // namespace

// Follows first inputs upstream, through any stages of the user's own, to a source.
std::string input_of(const Graph& graph, const NodeSpec& filter_bank) {
  if (std::string name = value_or({filter_bank.params}, "called", std::string()); !name.empty()) return name;
  const NodeSpec* node = &filter_bank;
  for (std::size_t hops = 0; hops < graph.nodes.size() && !node->inputs.empty(); ++hops)
    node = &graph.nodes[graph.links[node->inputs[0]].from];
  return node->name;
}

Beam beam_in(const Graph& graph, const LogSpec& output) {
  const LinkId link = graph.nodes[output.node].inputs[0];
  const NodeSpec& former = graph.nodes[graph.links[link].from];
  const std::size_t port = std::ranges::find(former.links, link) - former.links.begin();
  const auto& angles = std::get<std::vector<double>>(former.params.at("directions"));
  return {output.name, {angles[2 * port], angles[2 * port + 1]}};
}

bool holds_beam(const Graph& graph, const LogSpec& output) {
  const NodeSpec& node = graph.nodes[output.node];
  return node.stage == "label" && graph.nodes[graph.links[node.inputs[0]].from].stage == "tied_beam";
}

bool Correlator::is_in(const Graph& graph) {
  if (is_recording(graph)) return true;
  return std::ranges::any_of(graph.nodes, is_filter_bank) &&
         std::ranges::any_of(graph.outputs, std::bind_front(holds_visibilities, std::cref(graph)));
}

Correlator Correlator::in(const Graph& graph, const std::string& output) {
  if (is_recording(graph)) return in(instrument_of(graph), output);
  if (!is_in(graph))
    throw BadInput(fmt::format("graph '{}' is no correlator; `tidelock correlator` writes one", graph.name));
  Correlator correlator;
  read_bands_and_boards(graph, correlator);
  read_inputs(graph, correlator);
  for (const LogSpec& log : graph.outputs) {
    if (holds_beam(graph, log)) read_beam(graph, log, correlator);
  }
  std::optional<Correlator> chosen;
  for (const LogSpec& log : graph.outputs) {
    if (!holds_visibilities(graph, log)) continue;
    read_label(graph, log, correlator);
    correlator.outputs.push_back(log.name);
    if (!chosen && (output.empty() || output == log.name)) chosen = correlator;
  }
  const std::size_t channels = correlator.bands() * correlator.transform.kept;
  insist(correlator.first_channel + correlator.output_channels == channels,
         fmt::format("give the engines all {} channels", channels));
  if (!chosen) throw BadInput(fmt::format("the visibilities are in {}", fmt::join(correlator.outputs, ", ")));
  chosen->outputs = correlator.outputs;
  return *chosen;
}

Correlator Correlator::that_made(const Label& label, const Graph& graph) {
  const auto output = std::ranges::find_if(graph.outputs, [&](const LogSpec& log) {
    return holds_visibilities(graph, log) && design_of(setup_of(graph, log.node)) == label.design;
  });
  return in(graph, output == graph.outputs.end() ? "" : output->name);
}

std::size_t Correlator::input_named(const std::string& name) const {
  const std::size_t input = inputs_named(input_names(), name).front();
  insist(inputs[input].name == name, fmt::format("name one input, such as '{}'", inputs[input].name));
  return input;
}

const Board& Correlator::board_named(const std::string& name) const {
  const auto board = std::ranges::find(boards, name, &Board::name);
  if (board == boards.end())
    throw BadInput(fmt::format("there is no board '{}'; {}", name, suggest(name, feed_names())));
  return *board;
}

std::vector<std::string> Correlator::input_names() const {
  std::vector<std::string> names;
  for (const Input& input : inputs) names.push_back(input.name);
  return names;
}

std::vector<std::string> Correlator::feed_names() const {
  if (boards.empty()) return input_names();
  std::vector<std::string> names;
  for (const Board& board : boards) names.push_back(board.name);
  return names;
}

std::string Correlator::antenna_name(std::size_t antenna) const {
  const std::string& name = inputs[antenna * polarisations].name;
  return polarisations == 2 && name.ends_with("_x") ? name.substr(0, name.size() - 2) : name;
}

double Correlator::channel_hz(std::size_t channel) const {
  const std::size_t number = first_channel + channel;
  return band_hz(number / transform.kept) +
         static_cast<double>(transform.first_kept + number % transform.kept) * channel_width_hz() -
         (real ? 0 : observation.bandwidth_hz / 2);
}

double Correlator::middle_seconds(std::uint64_t integration) const {
  return (static_cast<double>(integration) + 0.5) * static_cast<double>(integration_rounds) * round_seconds() -
         static_cast<double>(held_back) / observation.bandwidth_hz;
}

Rounds Correlator::output_rounds(Rounds sampled) const {
  return {first_round_to_settle_by(divide_up(sampled.first, integration_rounds) * integration_rounds),
          sampled.end == kForever ? kForever : first_slice(divide_up(sampled.end, integration_rounds))};
}

}  // namespace tidelock::radio
