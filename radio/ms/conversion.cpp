#include "radio/ms/conversion.hpp"

#include <algorithm>
#include <cmath>

#include "radio/stages/phasor.hpp"

namespace tidelock::radio {
namespace {

double mjd_seconds(const Observation& observation, double seconds) {
  return 40587.0 * 86400 + static_cast<double>(observation.start) + seconds;
}

Vector offset_of(const Correlator& correlator, std::size_t antenna) {
  return correlator.observation.earth_fixed(correlator.inputs[antenna * correlator.polarisations].position);
}

// [channels][inputs]
std::vector<bool> find_flags(const Correlator& correlator, const Integration& integration, const Flagging& flagging) {
  const std::size_t inputs = correlator.inputs.size();
  std::vector<bool> flags;
  for (std::size_t channel = 0; channel < correlator.output_channels; ++channel) {
    const std::size_t in_band = correlator.first_channel + channel;
    const bool at_edge = std::min(in_band, correlator.channels - 1 - in_band) < flagging.edge_channels;
    for (std::size_t input = 0; input < inputs; ++input) {
      flags.push_back(at_edge || flagging.is_too_saturated(integration.reception(channel, input)));
    }
  }
  return flags;
}

// Product PQ is P of the first antenna times conj(Q of the second). The engines conjugate the lower input instead.
void add_products(const Correlator& correlator, const Integration& integration, const std::vector<bool>& flags,
                  MeasurementSet::Row& row) {
  const auto spectra = static_cast<double>(integration.spectra);
  const std::size_t inputs = correlator.inputs.size();
  const std::size_t feeds = correlator.polarisations;
  for (std::size_t channel = 0; channel < correlator.output_channels; ++channel) {
    for (std::size_t product = 0; product < feeds * feeds; ++product) {
      const std::size_t p = row.first * feeds + product / feeds;
      const std::size_t q = row.second * feeds + product % feeds;
      const Visibility& sum = integration.at(channel, std::min(p, q), std::max(p, q));
      row.data.push_back(std::complex(sum.re, p < q ? -sum.im : sum.im) /
                         static_cast<float>(kNominalPower * std::max(sum.weight, 1U)));
      const bool flagged = flags[channel * inputs + p] || flags[channel * inputs + q];
      row.weights.push_back(flagged ? 0 : static_cast<float>(sum.weight / spectra));
    }
  }
}

}  // namespace

MeasurementSet::Description describe(const Correlator& correlator) {
  MeasurementSet::Description description = {.telescope = correlator.telescope,
                                             .site = correlator.observation.site(),
                                             .mount = correlator.mount,
                                             .dish_m = correlator.dish_m,
                                             .polarisations = static_cast<int>(correlator.polarisations),
                                             .channel_width_hz = correlator.channel_width_hz(),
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
  const std::vector<bool> flags = find_flags(correlator, integration, flagging);
  for (int first = 0; first < std::ssize(uvw); ++first) {
    for (int second = first; second < std::ssize(uvw); ++second) {
      const Vector& one = uvw[first];
      const Vector& other = uvw[second];
      moment.rows.push_back({first, second, {one[0] - other[0], one[1] - other[1], one[2] - other[2]}});
      add_products(correlator, integration, flags, moment.rows.back());
    }
  }
  return moment;
}

}  // namespace tidelock::radio
