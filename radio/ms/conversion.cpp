#include "radio/ms/conversion.hpp"

#include <cmath>

#include "radio/stages/phasor.hpp"

namespace tidelock::radio {
namespace {

double mjd_seconds(const Observation& observation, double seconds) {
  return 40587.0 * 86400 + static_cast<double>(observation.start) + seconds;
}

// The site, on the WGS 84 ellipsoid.
Vector site_position(const Observation& observation) {
  constexpr double kEquatorialRadius = 6378137;
  constexpr double kEccentricitySquared = 6.69437999014e-3;
  const double sine = phasor_of_degrees(observation.latitude_deg).im;
  Vector position =
      observation.earth_fixed({0, 0, kEquatorialRadius / std::sqrt(1 - kEccentricitySquared * sine * sine)});
  position[2] *= 1 - kEccentricitySquared;
  return position;
}

void add_channels(const Correlator& correlator, const Integration& integration, std::size_t edge,
                  MeasurementSet::Row& row) {
  constexpr double kNominalPower = 2 * kNominalRms * kNominalRms;
  const auto spectra = static_cast<double>(correlator.integration_rounds * kSpectraPerRound);
  const std::size_t baselines = baseline_count(correlator.inputs.size());
  for (std::size_t channel = 0; channel < correlator.channels; ++channel) {
    const Visibility& sum = integration.visibilities[channel * baselines + baseline_index(row.first, row.second)];
    row.data.push_back(std::complex(sum.re, sum.im) / static_cast<float>(kNominalPower * std::max(sum.weight, 1U)));
    const bool at_edge = std::min(channel, correlator.channels - 1 - channel) < edge;
    row.weights.push_back(at_edge ? 0 : static_cast<float>(sum.weight / spectra));
  }
}

}  // namespace

MeasurementSet::Description describe(const Correlator& correlator) {
  const Observation& observation = correlator.observation;
  MeasurementSet::Description description = {.channel_width_hz = correlator.channel_width_hz(),
                                             .ra_rad = observation.centre.ra_deg * kPi / 180,
                                             .dec_rad = observation.centre.dec_deg * kPi / 180,
                                             .start = mjd_seconds(observation, 0)};
  const Vector site = site_position(observation);
  for (const Input& input : correlator.inputs) {
    const Vector offset = observation.earth_fixed(input.position);
    description.antennas.push_back(input.name);
    description.positions.push_back({site[0] + offset[0], site[1] + offset[1], site[2] + offset[2]});
  }
  for (std::size_t channel = 0; channel < correlator.channels; ++channel) {
    description.channels_hz.push_back(correlator.channel_hz(channel));
  }
  return description;
}

std::vector<MeasurementSet::Row> rows_of(const Correlator& correlator, const Integration& integration,
                                         std::size_t edge) {
  const Observation& observation = correlator.observation;
  const double seconds = correlator.middle_seconds(integration.index);
  std::vector<Vector> uvw;
  for (const Input& input : correlator.inputs) {
    uvw.push_back(observation.uvw(observation.earth_fixed(input.position), observation.centre, seconds));
  }

  std::vector<MeasurementSet::Row> rows;
  for (int first = 0; first < std::ssize(uvw); ++first) {
    for (int second = first; second < std::ssize(uvw); ++second) {
      const Vector& from = uvw[first];
      const Vector& to = uvw[second];
      rows.push_back({.first = first,
                      .second = second,
                      .time = mjd_seconds(observation, seconds),
                      .interval = static_cast<double>(correlator.integration_rounds) * correlator.round_seconds(),
                      .uvw = {to[0] - from[0], to[1] - from[1], to[2] - from[2]}});
      add_channels(correlator, integration, edge, rows.back());
    }
  }
  return rows;
}

}  // namespace tidelock::radio
