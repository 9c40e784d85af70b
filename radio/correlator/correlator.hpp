// The correlator in a graph, read back from its stages' parameters. The graph file is the only record of an
// observation's settings, so an archive that holds the graph holds those too.
#pragma once

#include "core/round_set.hpp"
#include "graph/graph.hpp"
#include "radio/correlator/boards.hpp"
#include "radio/correlator/feed_angles.hpp"
#include "radio/correlator/scans.hpp"
#include "radio/correlator/transform.hpp"
#include "radio/stages/schedule.hpp"

namespace tidelock::radio {

struct Input {
  std::string name;        // Unless it is on a board, that of the node that the voltages come from.
  NodeId filter_bank = 0;  // Of the first band.
  Vector position = {};
  std::optional<std::uint16_t> known_as;  // By corrections; otherwise, by its place.
  double delay_rate = 0;                  // The layout's.
};

struct Beam {
  std::string name;  // That of its output.
  Direction towards;
};

struct Engine {
  std::size_t channels = 0;
  std::size_t slice_bytes = 0;  // Its share of each frame of the output.
};

struct Correlator {
  // Seen from one of its outputs, by default the first. Throws BadInput if the graph has none.
  static Correlator in(const Graph& graph, const std::string& output = "");
  static Correlator that_made(const Label& label, const Graph& graph);  // Or else as in().
  static bool is_in(const Graph& graph);

  std::size_t input_named(const std::string& name) const;   // Throws BadInput.
  const Board& board_named(const std::string& name) const;  // Likewise.
  std::vector<std::string> input_names() const;
  std::vector<std::string> feed_names() const;  // The boards', or else the inputs'.
  std::size_t feed_bytes() const { return transform.frame_bytes * (boards.empty() ? 1 : boards[0].shape.lanes()); }
  std::size_t bands() const { return 1 + higher_bands_hz.size(); }
  double band_hz(std::size_t band) const { return band == 0 ? observation.frequency_hz : higher_bands_hz[band - 1]; }
  // The bands that the output has, or has a part of. Each has as many of its channels.
  std::size_t output_bands() const { return divide_up(output_channels, transform.kept); }
  std::size_t antennas() const { return inputs.size() / polarisations; }
  std::string antenna_name(std::size_t antenna) const;
  ScanClock clock() const { return {observation, round_seconds(), integration_rounds, scan_step}; }
  double round_seconds() const { return transform.round_seconds(observation); }
  double channel_width_hz() const { return observation.bandwidth_hz / static_cast<double>(transform.channels); }
  double channel_hz(std::size_t channel) const;  // Counted from the output's first.
  // When the middle of an integration was sampled, in seconds from the start.
  double middle_seconds(std::uint64_t integration) const;
  // The output's round that holds the first slice of an integration. All earlier integrations are complete by then.
  Round first_slice(std::uint64_t integration) const { return lag + (integration + 1) * integration_rounds; }
  Round link_rounds() const { return lag - (transform.cell_rounds() - 1); }
  // Where a run's outputs must begin for its filter banks to have filled by that round of the antennas.
  Round first_round_to_settle_by(Round round) const { return round > settling ? round - settling + link_rounds() : 0; }
  // Those that a run must save to have the integrations that begin within a span of the antennas' rounds.
  Rounds output_rounds(Rounds sampled) const;

  Observation observation;  // In the first band.
  std::vector<double> higher_bands_hz;
  bool real = false;
  bool is_channelised = false;
  Transform transform;
  std::size_t gain_channels = 0;  // Into which corrections divide all the bands together.
  std::size_t taps = 0;
  std::size_t held_back = 0;  // Samples, by the filter banks.
  std::vector<Input> inputs;  // Each antenna's polarisations in a row.
  std::vector<Board> boards;
  std::size_t polarisations = 1;
  std::string mount;
  std::string telescope;         // Empty if it has no name.
  std::vector<double> dishes_m;  // By antenna.
  FeedAngles feeds;
  std::vector<Scan> scans;  // As planned. The output says which came to pass.
  std::vector<Beam> beams;
  double beam_reach_deg = 180;

  std::string control;       // The control feed's name, if there is one.
  bool keeps_rates = false;  // Whether its stages know Correction::kKeepsRate. A run keeps those that it began with.
  double lead_s = 0;
  double flag_silent_s = 0;

  std::vector<std::string> outputs;  // In order of frequency. The rest is of one of them.
  std::string output;
  std::size_t first_channel = 0;  // Counted through all the bands.
  std::size_t output_channels = 0;
  std::uint32_t design = 0;  // As its labels have it.
  std::size_t frame_bytes = 0;
  Round integration_rounds = 0;
  Round scan_step = 1;
  Round begins = 0;    // Earlier integrations are labelled idle.
  Round lag = 0;       // From the antennas to the output, with the time that it takes to fill a cell.
  Round settling = 1;  // Before new filter banks have filled.
  std::vector<Engine> engines;
};

// The name of the input that a filter bank works on.
std::string input_of(const Graph& graph, const NodeSpec& filter_bank);
bool holds_beam(const Graph& graph, const LogSpec& output);
Beam beam_in(const Graph& graph, const LogSpec& output);

}  // namespace tidelock::radio
