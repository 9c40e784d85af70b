#include "radio/correlator/redesign.hpp"

#include <set>
#include <utility>

#include "radio/correlator/first_orders.hpp"
#include "radio/correlator/recording.hpp"
#include "radio/stages/filter_bank.hpp"

namespace tidelock::radio {
namespace {

void read_filter_bank(const Graph& graph, NodeId id, Design& design) {
  const NodeSpec& node = graph.nodes[id];
  const Setup setup = setup_of(graph, id);
  const std::string& before = graph.nodes[graph.links[node.inputs[0]].from].stage;
  insist(before != "sky", "the run's antennas were simulated, so no voltages were logged; run another graph instead");
  insist((before == "input" || before == "split") && !graph.nodes[graph.links[node.links.at(0)].to].from_plugin,
         fmt::format("'{}' has stages of your own beside it; write the new graph "
                     "yourself, and give it to `replay --graph`",
                     node.name));
  const std::size_t input = setup.get("input");
  for (Correction range : bandpass_of(setup)) {
    range.input = static_cast<std::uint16_t>(input);
    design.gains.push_back(range);
  }
  read_corrections(setup, design);
  design.gain_channels = gain_channels(setup);
  design.known_as[input] = known_as(setup);
  design.kurtosis_sigmas = value_or(setup, "kurtosis", 0.0);
  design.kept_lines_hz = value_or(setup, "keep_lines", std::vector<double>{});
  design.lacks_its_lines = value_or<std::int64_t>(setup, "line_blocks", 0) > 0;
  const std::size_t max_delay = setup.get("max_delay");
  design.spare_delay = max_delay - std::min(max_delay, design.layout_delay());
}

}  // namespace

Design design_in(const Graph& graph) {
  if (is_recording(graph)) {
    Design design = design_in(instrument_of(graph));
    design.control = false;  // That feed has no orders.
    return design;
  }
  const Correlator run = Correlator::in(graph);
  Design design = {.observation = run.observation,
                   .scans = run.scans,
                   .polarisations = run.polarisations,
                   .mount = run.mount,
                   .telescope = run.telescope,
                   .dishes_m = run.dishes_m,
                   .feeds = run.feeds,
                   .real = run.real,
                   .channels = std::max(run.transform.kept, run.transform.frame_bytes / sizeof(Cell)),
                   .frame_bytes = run.transform.frame_bytes,
                   .taps = run.taps,
                   .integration = run.integration_rounds,
                   .scan_step = run.scan_step,
                   .control = !run.control.empty(),
                   .lead_s = run.lead_s,
                   .higher_bands_hz = run.higher_bands_hz,
                   .is_channelised = run.is_channelised};
  if (!run.boards.empty())
    design.boarding = {run.boards[0].shape.inputs, run.boards[0].shape.bands, run.boards[0].shape.block};
  std::ranges::replace(design.dishes_m, 0.0, 1.0);  // Older graphs do not say.
  for (std::size_t antenna = 0; antenna < run.antennas(); ++antenna)
    design.layout.push_back({run.antenna_name(antenna), run.inputs[antenna * run.polarisations].position});
  design.known_as.resize(run.inputs.size());
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (graph.nodes[id].stage == "filter_bank") read_filter_bank(graph, id, design);
  }
  return design;
}

void keep_antennas(Design& design, const std::vector<std::string>& names) {
  insist(design.boarding.inputs == 1, "the antennas of a board are correlated together; leave out --antennas");
  const Design whole = design;
  const std::vector<std::string> inputs = whole.input_names();
  std::set<std::size_t> kept;
  for (const std::string& name : names) {
    for (const std::size_t input : inputs_named(inputs, name)) kept.insert(input / whole.polarisations);
  }
  design.layout.clear();
  design.dishes_m.clear();
  design.gains.clear();
  design.known_as.clear();
  for (const std::size_t antenna : kept) {
    design.layout.push_back(whole.layout[antenna]);
    design.dishes_m.push_back(whole.dishes_m[antenna]);
    for (std::size_t input = antenna * whole.polarisations; input < (antenna + 1) * whole.polarisations; ++input) {
      for (Correction range : whole.gains) {
        if (std::exchange(range.input, design.known_as.size()) == input) design.gains.push_back(range);
      }
      design.known_as.push_back(whole.known_as[input]);
    }
  }
  design.spare_delay += whole.layout_delay() - design.layout_delay();
}

}  // namespace tidelock::radio
