#include "radio/ms/conversion.hpp"

#include <algorithm>
#include <cmath>

#include "radio/stages/phasor.hpp"
#include "radio/stages/polyphase.hpp"

namespace tidelock::radio {
namespace {

double mjd_seconds(const Observation& observation, double seconds) {
  return 40587.0 * 86400 + static_cast<double>(observation.start) + seconds;
}

Vector offset_of(const Correlator& correlator, std::size_t antenna) {
  return correlator.observation.earth_fixed(correlator.inputs[antenna * correlator.polarisations].position);
}

// [channels][inputs]: what each input contributes to the weight of its products, or 0 where it is flagged. A product's
// noise goes by the powers of its two inputs. An input with no power has heard nothing.
std::vector<double> weigh_inputs(const Correlator& correlator, const Integration& integration,
                                 const Flagging& flagging) {
  const double independent = std::sqrt(noise_bandwidth(correlator.taps));
  std::vector<double> factors;
  for (std::size_t channel = 0; channel < correlator.output_channels; ++channel) {
    const std::size_t in_band = correlator.transform.first_kept + correlator.first_channel + channel;
    const bool at_edge = std::min(in_band, correlator.transform.channels - 1 - in_band) < flagging.edge_channels;
    for (std::size_t input = 0; input < correlator.inputs.size(); ++input) {
      const Reception own = integration.reception(channel, input);
      factors.push_back(at_edge || flagging.is_too_saturated(own) || own.power() == 0 ? 0 : independent / own.power());
    }
  }
  return factors;
}

// Product PQ is P of the first antenna times conj(Q of the second). The engines conjugate the lower input instead.
void add_products(const Correlator& correlator, const Integration& integration, const std::vector<double>& factors,
                  MeasurementSet::Row& row) {
  const std::size_t inputs = correlator.inputs.size();
  const std::size_t feeds = correlator.polarisations;
  double spectra = 0;
  double values = 0;
  for (std::size_t channel = 0; channel < correlator.output_channels; ++channel) {
    for (std::size_t product = 0; product < feeds * feeds; ++product) {
      const std::size_t p = row.first * feeds + product / feeds;
      const std::size_t q = row.second * feeds + product % feeds;
      const Visibility& sum = integration.at(channel, std::min(p, q), std::max(p, q));
      row.data.push_back(std::complex(sum.re, p < q ? -sum.im : sum.im) /
                         static_cast<float>(kNominalPower * std::max(sum.weight, 1U)));
      // The noise of two inputs' product is divided between its two parts. An input's own power is real.
      const double parts = p == q ? 1 : 2;
      const double weight = parts * sum.weight * factors[channel * inputs + p] * factors[channel * inputs + q];
      row.weights.push_back(static_cast<float>(weight));
      if (weight == 0) continue;
      spectra += sum.weight;
      ++values;
    }
  }
  if (values > 0) row.exposure = spectra / values / correlator.channel_width_hz();
}

}  // namespace

MeasurementSet::Description describe(const Correlator& correlator) {
  MeasurementSet::Description description = {
      .telescope = correlator.telescope,
      .site = correlator.observation.site(),
      .mount = correlator.mount,
      .dishes_m = correlator.dishes_m,
      .feed_angles_rad = {correlator.feeds.x_deg * kPi / 180, correlator.feeds.y_deg * kPi / 180},
      .polarisations = static_cast<int>(correlator.polarisations),
      .channel_width_hz = correlator.channel_width_hz(),
      .noise_width_hz = correlator.channel_width_hz() * noise_bandwidth(correlator.taps),
      .start = mjd_seconds(correlator.observation, 0)};
  for (char& letter : description.mount) letter = static_cast<char>(std::toupper(letter));
  const Vector& site = description.site;
  for (std::size_t antenna = 0; antenna < correlator.antennas(); ++antenna) {
    const Vector offset = offset_of(correlator, antenna);
    description.antennas.push_back(correlator.antenna_name(antenna));
    description.positions.push_back({site[0] + offset[0], site[1] + offset[1], site[2] + offset[2]});
  }
  for (std::size_t channel = 0; channel < correlator.output_channels; ++channel) {
    description.channels_hz.push_back(correlator.channel_hz(channel));
  }
  return description;
}

MeasurementSet::Moment to_moment(const Correlator& correlator, const Integration& integration,
                                 const Flagging& flagging) {
  const Observation& observation = correlator.observation;
  const Scan& scan = integration.scan;
  const double seconds = correlator.middle_seconds(integration.index);
  MeasurementSet::Moment moment = {
      .time = mjd_seconds(observation, seconds),
      .interval = static_cast<double>(correlator.integration_rounds) * correlator.round_seconds(),
      .scan = static_cast<int>(scan.number),
      .is_calibrator = scan.intent == Intent::calibrator,
      .field = std::string(field_name(scan)),
      .ra_rad = scan.centre.ra_deg * kPi / 180,
      .dec_rad = scan.centre.dec_deg * kPi / 180};
  const Earth earth(observation, observation.site(), seconds);
  std::vector<Vector> uvw;
  for (std::size_t antenna = 0; antenna < correlator.antennas(); ++antenna) {
    uvw.push_back(earth.uvw(offset_of(correlator, antenna), scan.centre));
  }
  const std::vector<double> factors = weigh_inputs(correlator, integration, flagging);
  for (int first = 0; first < std::ssize(uvw); ++first) {
    for (int second = first; second < std::ssize(uvw); ++second) {
      const Vector& one = uvw[first];
      const Vector& other = uvw[second];
      moment.rows.push_back({first, second, {one[0] - other[0], one[1] - other[1], one[2] - other[2]}});
      add_products(correlator, integration, factors, moment.rows.back());
    }
  }
  return moment;
}

}  // namespace tidelock::radio
