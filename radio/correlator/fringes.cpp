#include "radio/correlator/fringes.hpp"

#include <algorithm>
#include <cmath>

#include "radio/stages/polyphase.hpp"

namespace tidelock::radio {
namespace {

constexpr double kMostLoss = 0.02;

// A baseline along the Earth's axis has a delay, but does not turn.
double longest_baseline_m(const Correlator& correlator, bool across_axis) {
  std::vector<Vector> places;
  double longest = 0;
  for (const Input& input : correlator.inputs) {
    Vector& place = places.emplace_back(correlator.observation.earth_fixed(input.position));
    if (across_axis) place[2] = 0;
    for (const Vector& other : places)
      longest = std::max(longest, std::hypot(place[0] - other[0], place[1] - other[1], place[2] - other[2]));
  }
  return longest;
}

// Of the declination that is nearest to the equator. An operator may turn to any field.
double largest_cosine(const Correlator& correlator) {
  if (!correlator.control.empty()) return 1;
  double largest = 0;
  for (const Scan& scan : correlator.scans) {
    if (scan.intent != Intent::idle) largest = std::max(largest, phasor_of_degrees(scan.centre.dec_deg).re);
  }
  return largest;
}

}  // namespace

void check_fringes(const Correlator& correlator, double extra_rate) {
  const Observation& observation = correlator.observation;
  const double top_hz =
      correlator.band_hz(correlator.bands() - 1) + observation.bandwidth_hz / (correlator.real ? 1 : 2);
  const double speed = longest_baseline_m(correlator, true) * largest_cosine(correlator) * kEarthRadiansASecond;
  const auto [slowest, fastest] = std::ranges::minmax(correlator.inputs, {}, &Input::delay_rate);
  const double rate = std::abs(extra_rate) + fastest.delay_rate - slowest.delay_rate;
  const double fringe_hz = (speed / kLightSpeed + rate) * top_hz;
  const auto loss = [&](double width_hz) { return shift_loss(correlator.taps, fringe_hz / width_hz); };
  const double width_hz = correlator.channel_width_hz();
  if (loss(width_hz) <= kMostLoss) return;
  double enough_hz = width_hz;
  while (enough_hz < observation.bandwidth_hz && loss(enough_hz) > kMostLoss) enough_hz *= 2;
  throw BadInput(fmt::format(
      "fringes could turn {:.3g} times a second, and channels of {:g} Hz would lose {:.1f}% of the flux; {}", fringe_hz,
      width_hz, 100 * loss(width_hz),
      extra_rate != 0 ? "give a lower rate"
                      : fmt::format("make them {:g} Hz wide, or leave out the furthest antennas", enough_hz)));
}

double loss_of_made_spectra(const Correlator& correlator, double extra_delay_s) {
  const double apart_s = longest_baseline_m(correlator, false) / kLightSpeed + std::abs(extra_delay_s);
  return std::min(1.0, delay_loss(correlator.taps, apart_s * correlator.channel_width_hz()));
}

bool needs_moving_window(const Correlator& correlator) {
  if (correlator.is_channelised) return false;
  const double samples = longest_baseline_m(correlator, false) / kLightSpeed * correlator.observation.bandwidth_hz;
  const double loss =
      delay_loss(correlator.taps, std::min(samples, 1.0) / static_cast<double>(correlator.transform.channels));
  return loss > kMostLoss;
}

}  // namespace tidelock::radio
