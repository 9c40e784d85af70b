// Writes the graph file of a correlator.
#pragma once

#include <optional>
#include <tidelock/processor.hpp>

#include "radio/correlator/beams.hpp"
#include "radio/correlator/boards.hpp"
#include "radio/correlator/layout.hpp"
#include "radio/correlator/scans.hpp"
#include "radio/correlator/sky_model.hpp"
#include "radio/correlator/transform.hpp"
#include "radio/stages/correction.hpp"

namespace tidelock::radio {

// A stage of the user's own. Besides `params`, it is given those of `channels`, `first_channel`, `input`,
// `polarisations`, `lag`, `round_s`, `clock` and `frequencies` that it takes and that make sense in its place.
struct UserStage {
  StageType type;
  std::string params;             // As in a graph file: gain = 2, name = "x"
  std::size_t channel_bytes = 0;  // That an array stage writes for each channel in a round.
  std::string follows = {};       // Of a trigger: a beam or an array stage, or nothing for all the channels.
};

struct Design {
  Layout layout;
  bool is_real_array = false;  // Unlike a made-up one, whose results nobody would miss.
  Observation observation = {.latitude_deg = -26.7,
                             .longitude_deg = 116.7,
                             .start = 1798761600,  // 2027 begins.
                             .frequency_hz = 150e6,
                             .bandwidth_hz = 40.96e6};
  std::vector<Scan> scans;  // With none, it follows the field that is overhead at the start.
  std::size_t polarisations = 1;
  std::string mount = "alt-az";
  std::string telescope;
  std::vector<double> dishes_m = {1};  // One diameter for all antennas, or one for each.
  FeedAngles feeds;
  bool real = false;
  bool moving_window = false;  // See needs_moving_window().
  std::size_t channels = 128;  // These three are as for choose_transform().
  std::size_t frame_bytes = 0;
  std::optional<ZoomRange> zoom;
  std::size_t taps = 4;
  Round integration = 20000;
  Round scan_step = 0;                      // To which the times of scans are rounded up; 0 for the integration.
  Round begins = 0;                         // Earlier integrations are labelled idle.
  std::size_t machines = 0;                 // To spread the work over; 0 if that is not known.
  Processor processor = Processor::avx512;  // The slowest kind that they have.
  std::size_t engines = 0;                  // 0 for as many as real time and the machines need.
  std::size_t outputs =
      0;  // Among which the visibilities are divided by frequency; 0 for as many as the machines need.
  std::size_t spare_delay = 1024;  // Samples that corrections may add to the geometric delays.
  std::vector<Correction> gains;   // By channel.
  // For another run's orders and gains: into how many channels they divide the band, and each input's number in them.
  std::size_t gain_channels = 0;
  std::vector<std::size_t> known_as;
  double kurtosis_sigmas = 0;         // Beyond which interference is flagged; 0 for never.
  std::vector<double> kept_lines_hz;  // The lowest and the highest frequency of each range that is never flagged so.
  bool lacks_its_lines = false;       // It is that of a stored run whose flagger found them by itself.

  std::vector<Beam> beams;
  std::size_t beam_average =
      0;  // Spectra in each of their samples; 0 for a round's worth, or as many as an engine has.

  std::optional<SkyModel> simulated;  // With a sky, the antennas are stages. Without, they are logged feeds.
  std::uint32_t seed = 0;

  std::string source;           // Of every logged antenna; see source_template.hpp.
  std::optional<bool> standby;  // If it is not given, the graph's reader decides by the source.

  bool control = false;
  double lead_s = 0.5;       // By which the control feed is kept ahead of the antennas.
  double flag_silent_s = 0;  // After which a silent antenna is flagged; 0 for never. It needs the control feed.

  std::vector<std::string> plugins;
  std::vector<UserStage> voltage_stages;   // For each input, before its filter bank.
  std::vector<UserStage> spectrum_stages;  // For each input, after it.
  std::vector<UserStage> array_stages;     // Beside each engine, with all inputs. Each has an output of its name.
  std::vector<UserStage> triggers;         // Likewise, but each is one node, and writes an Event.

  std::uint32_t delay = 0;  // Of every link. With 0 for both, they follow from the latency.
  std::uint32_t bound = 0;
  std::optional<double> latency_s;  // The sum of the delays on the longest path; see spans.hpp.

  std::vector<double> higher_bands_hz;  // Beyond the observation's. Each is as wide, and has as many channels.
  Boarding boarding;
  bool is_channelised = false;  // The antennas send spectra.

  // Whether the spectra go to more than the engines.
  bool shares_spectra() const { return !array_stages.empty() || !beams.empty() || !triggers.empty(); }
  std::size_t bands() const { return 1 + higher_bands_hz.size(); }
  double band_hz(std::size_t band) const { return band == 0 ? observation.frequency_hz : higher_bands_hz[band - 1]; }
  std::vector<Board> boards() const;
  std::vector<std::string> input_names() const;
  std::size_t layout_delay() const;  // The most that any antenna can have, by its place and its cables, in samples.
  // How far phases alone can move a beam from the centre of a scan, before it could lose 2% of its power.
  double beam_reach_deg() const;
  Transform transform() const { return choose_transform(channels, frame_bytes, zoom, observation, real); }
  double round_seconds() const { return transform().round_seconds(observation); }
  ScanClock clock() const {
    return {observation, round_seconds(), integration, scan_step != 0 ? scan_step : integration};
  }
};

inline constexpr std::size_t kDefaultDays = 7;

// Refuses, with BadInput, a design that makes no sense. Gives it an ephemeris and a scan if it has none.
void complete(Design& design, std::size_t days = kDefaultDays);

std::string write_graph(Design design);  // Completes it first.

}  // namespace tidelock::radio
