#include "radio/correlator/design.hpp"

#include <algorithm>
#include <cmath>

#include "radio/correlator/astrometry.hpp"
#include "radio/stages/polyphase.hpp"

namespace tidelock::radio {
namespace {

// Each of these would otherwise give a sound graph, and a night of wrong delays.
void check_observation(const Observation& observation, bool real) {
  constexpr double kLeastFrequencyHz = 1e5;
  constexpr double kLeastBandwidthHz = 1e4;
  const double frequency = observation.frequency_hz;
  const double bandwidth = observation.bandwidth_hz;
  insist(bandwidth >= kLeastBandwidthHz && bandwidth <= 1e11,
         fmt::format("a bandwidth of {0:g} Hz makes no sense; if that is in MHz, write {0:g}e6", bandwidth));
  insist(frequency >= kLeastFrequencyHz || (real && frequency == 0),
         fmt::format("a frequency of {0:g} Hz makes no sense; if that is in MHz, write {0:g}e6", frequency));
  insist(real || frequency >= bandwidth / 2, "the band reaches below 0 Hz; give the frequency of its middle");
  insist(std::abs(observation.latitude_deg) <= 90, "give the site as latitude, within 90 degrees, then longitude");
}

void check_lines(const Design& design) {
  insist(design.kurtosis_sigmas == 0 || !design.lacks_its_lines,
         "the run's flagger found spectral lines by itself; name them with --keep-line, or give --flag-kurtosis again "
         "to have every narrow signal flagged");
  const Observation& band = design.observation;
  const double foot_hz = band.frequency_hz - (design.real ? 0 : band.bandwidth_hz / 2);
  const double top_hz = foot_hz + design.band_hz(design.bands() - 1) - band.frequency_hz + band.bandwidth_hz;
  for (std::size_t at = 0; at < design.kept_lines_hz.size(); at += 2) {
    const double low = design.kept_lines_hz[at];
    const double high = design.kept_lines_hz[at + 1];
    insist(low <= high && std::isfinite(high - low) && high >= foot_hz && low <= top_hz,
           fmt::format("--keep-line {},{} is not in the band; give LOW,HIGH in Hz, within {} to {}", low, high, foot_hz,
                       top_hz));
  }
}

void check_bands(const Design& design) {
  insist(design.bands() <= kMaxBands, fmt::format("give at most {} bands", kMaxBands));
  for (std::size_t band = 1; band < design.bands(); ++band) {
    insist(design.band_hz(band) > design.band_hz(band - 1) && design.band_hz(band) < 1e13,
           "give the bands' frequencies in Hz, and in rising order");
  }
  insist(design.bands() == 1 || (!design.zoom && design.beams.empty() && design.array_stages.empty()),
         "a zoom, a beam or an array stage needs a correlator of one band");
  insist(!design.simulated || (design.boarding.inputs == 1 && design.boarding.bands == 0),
         "a simulated sky has no feeds, and so no boards; rehearse those with `tidelock sky`");
  insist(!design.is_channelised ||
             (!design.real && !design.zoom && design.transform().cell_rounds() == 1 && design.beams.empty()),
         "spectra that were made already keep their own channels, up to 4096 in a band, and make no beam; leave out "
         "--real, --zoom, --frame and --beam, and when correlating again, --channels");
  design.boards();
}

}  // namespace

std::vector<Board> Design::boards() const {
  if (simulated) return {};
  return make_boards(boarding, input_names(), bands(), transform().frame_bytes / sizeof(Sample));
}

std::vector<std::string> Design::input_names() const {
  std::vector<std::string> names;
  for (const Station& antenna : layout) {
    for (std::size_t feed = 0; feed < polarisations; ++feed) {
      names.push_back(input_name(antenna.name, feed, polarisations));
    }
  }
  return names;
}

std::size_t Design::layout_delay() const {
  double most_s = 0;
  for (const Station& antenna : layout) {
    const double geometric_s = std::sqrt(dot(antenna.position, antenna.position)) / kLightSpeed;
    for (const auto& [delay_s, rate] : antenna.late) {
      const double last_s = rate == 0 ? 0 : delay_s + rate * observation.lasts_seconds();
      most_s = std::max(most_s, geometric_s + std::max(std::abs(delay_s), std::abs(last_s)));
    }
  }
  return static_cast<std::size_t>(most_s * observation.bandwidth_hz) + 1;
}

double Design::beam_reach_deg() const {
  constexpr double kMostLoss = 0.02;
  Vector mean = {};
  double squares = 0;
  const auto count = static_cast<double>(layout.size());
  for (const Station& antenna : layout) {
    for (std::size_t axis = 0; axis < 3; ++axis) mean[axis] += antenna.position[axis] / count;
    squares += dot(antenna.position, antenna.position) / count;
  }
  const double baseline_m = std::sqrt(2 * std::abs(squares - dot(mean, mean)));  // The root mean square.
  const double width_hz = observation.bandwidth_hz / static_cast<double>(transform().channels);
  const double top_hz = observation.frequency_hz + observation.bandwidth_hz / (real ? 1 : 2);
  const auto loss = [&](double degrees) {
    const double apart_s = baseline_m * 2 * phasor_of_degrees(degrees / 2).im / kLightSpeed;
    return delay_loss(taps, apart_s * width_hz) + shift_loss(taps, apart_s * kEarthRadiansASecond * top_hz / width_hz);
  };
  double reach = 1e-6;
  while (reach < 180 && loss(reach * 1.02) <= kMostLoss) reach *= 1.02;
  return std::min(reach, 180.0);
}

void complete(Design& design, std::size_t days) {
  insist(design.polarisations == 1 || design.polarisations == 2, "give 1 or 2 polarisations");
  const std::size_t inputs = design.layout.size() * design.polarisations;
  insist(inputs >= 2 && inputs <= kMaxInputs, fmt::format("give from 2 to {} inputs", kMaxInputs));
  Observation& observation = design.observation;
  check_observation(observation, design.real);
  const Transform transform = design.transform();
  insist(design.integration != 0 && design.integration % transform.integration_step() == 0,
         fmt::format("make the integration a multiple of {} rounds", transform.integration_step()));
  insist((transform.cell_rounds() == 1 && !transform.is_zoom()) ||
             (design.spectrum_stages.empty() && design.array_stages.empty() && design.triggers.empty()),
         "a trigger, or a spectrum or array stage needs every channel in every round: give no zoom, and a frame of 32 "
         "bytes for each "
         "channel");
  insist(design.beam_average == 0 || kSpectraPerRound % design.beam_average == 0,
         "average a beam over 1, 2, 4, 8 or 16 spectra");
  for (const Beam& beam : design.beams) {
    insist(std::ranges::count(design.beams, beam.name, &Beam::name) == 1 && !beam.name.starts_with("visibilities"),
           fmt::format("the name '{}' is taken; give each beam its own", beam.name));
  }
  for (const UserStage& trigger : design.triggers) {
    const auto is_followed = [&](const UserStage& stage) { return stage.type.name == trigger.follows; };
    insist(
        trigger.follows.empty() || std::ranges::count(design.beams, trigger.follows, &Beam::name) > 0 ||
            std::ranges::any_of(design.array_stages, is_followed),
        fmt::format("there is no --beam or --array-stage '{}' for '{}' to follow", trigger.follows, trigger.type.name));
  }
  check_bands(design);
  check_lines(design);
  insist(!design.simulated || !design.real, "the simulated sky has complex voltages only");
  insist(std::ranges::all_of(design.telescope, [](char c) { return c >= ' ' && c <= '~' && c != '\''; }),
         "write the telescope's name in ASCII, with no apostrophe");
  for (const double dish_m : design.dishes_m)
    insist(dish_m > 0 && dish_m <= 1e4, "give the dishes' diameter in metres");
  insist(design.feeds.are_crossed(), "give --feed-angles that are 90 degrees apart, such as 0,90 or 90,0");
  if (observation.ephemeris.empty()) observation.ephemeris = make_ephemeris(observation.start, days);
  if (design.scans.empty())
    design.scans = {make_scan(0, kDefaultField, zenith(observation), Intent::target, observation)};
  if (design.flag_silent_s > 0) design.control = true;
}

}  // namespace tidelock::radio
