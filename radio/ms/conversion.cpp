#include "radio/ms/conversion.hpp"

#include <algorithm>
#include <cmath>
#include <thread>

#include "radio/correlator/astrometry.hpp"
#include "radio/stages/phasor.hpp"
#include "radio/stages/polyphase.hpp"

namespace tidelock::radio {
namespace {

double mjd_seconds(const Observation& observation, double seconds) {
  return 40587.0 * 86400 + static_cast<double>(observation.start) + utc_seconds(observation.start, seconds);
}

Vector offset_of(const Correlator& correlator, std::size_t antenna) {
  return correlator.observation.earth_fixed(correlator.inputs[antenna * correlator.polarisations].position);
}

// [inputs][channels]: what each input contributes to the weight of its products, or 0 where it is flagged. A product's
// noise goes by the powers of its two inputs. An input with no power has heard nothing.
std::vector<double> weigh_inputs(const Correlator& correlator, const Integration& integration,
                                 const Flagging& flagging) {
  const double independent = std::sqrt(noise_bandwidth(correlator.taps));
  std::vector<double> factors(correlator.inputs.size() * correlator.output_channels);
  for (std::size_t channel = 0; channel < correlator.output_channels; ++channel) {
    const std::size_t in_band =
        correlator.transform.first_kept + (correlator.first_channel + channel) % correlator.transform.kept;
    const bool at_edge = std::min(in_band, correlator.transform.channels - 1 - in_band) < flagging.edge_channels;
    for (std::size_t input = 0; input < correlator.inputs.size(); ++input) {
      const Reception own = integration.reception(channel, input);
      factors[input * correlator.output_channels + channel] =
          at_edge || flagging.is_too_saturated(own) || own.power() == 0
              ? 0
              : independent / (flagging.plain_weights ? 1 : own.power());
    }
  }
  return factors;
}

std::size_t row_of(std::size_t antennas, std::size_t first, std::size_t second) {
  return first * antennas + second - baseline_count(first);
}

// Product PQ is P of the first antenna times conj(Q of the second). The engines conjugate the lower input instead.
// `good` is room for a weight of each of the row's channels.
void fill_row(const Correlator& correlator, const Integration& integration, const std::vector<double>& factors,
              std::size_t row, std::span<float> good, MeasurementSet::Moment& moment) {
  const std::size_t channels = good.size();
  const std::size_t all_channels = correlator.output_channels;
  const std::size_t first_channel = moment.bands[row] * channels;
  const std::size_t feeds = correlator.polarisations;
  const std::size_t products = feeds * feeds;
  std::uint64_t spectra = 0;
  std::size_t values = 0;
  for (std::size_t product = 0; product < products; ++product) {
    const std::size_t p = moment.first[row] * feeds + product / feeds;
    const std::size_t q = moment.second[row] * feeds + product % feeds;
    // The noise of two inputs' product is divided between its two parts. An input's own power is real.
    const double parts = p == q ? 1 : 2;
    std::size_t count = 0;
    for (std::size_t channel = 0; channel < channels; ++channel) {
      const std::size_t in_output = first_channel + channel;
      const Visibility& sum = integration.at(in_output, std::min(p, q), std::max(p, q));
      const std::size_t at = (row * channels + channel) * products + product;
      moment.data[at] =
          std::complex(sum.re, p < q ? -sum.im : sum.im) / static_cast<float>(kNominalPower * std::max(sum.weight, 1U));
      const double weight =
          parts * sum.weight * factors[p * all_channels + in_output] * factors[q * all_channels + in_output];
      moment.weights[at] = static_cast<float>(weight);
      if (weight == 0) continue;
      spectra += sum.weight;
      good[count++] = static_cast<float>(weight);
    }
    std::ranges::nth_element(good.first(count), good.begin() + count / 2);
    moment.medians[row * products + product] = count == 0 ? 0 : good[count / 2];
    values += count;
  }
  moment.exposures[row] =
      values == 0 ? 0 : static_cast<double>(spectra) / static_cast<double>(values) / correlator.channel_width_hz();
}

// In the engines' order of baselines, so that each cache line of theirs is fetched once.
void fill_rows(const Correlator& correlator, const Integration& integration, const Flagging& flagging,
               MeasurementSet::Moment& moment) {
  constexpr std::size_t kValuesForAThread = 1 << 18;
  const std::vector<double> factors = weigh_inputs(correlator, integration, flagging);
  const std::size_t antennas = correlator.antennas();
  const std::size_t threads = std::clamp<std::size_t>(moment.data.size() / kValuesForAThread, 1, 8);
  const auto fill_share = [&](std::size_t share) {
    const std::size_t bands = correlator.output_bands();
    std::vector<float> good(correlator.output_channels / bands);
    for (std::size_t second = share; second < antennas; second += threads) {
      for (std::size_t band = 0; band < bands; ++band) {
        for (std::size_t first = 0; first <= second; ++first)
          fill_row(correlator, integration, factors, row_of(antennas, first, second) * bands + band, good, moment);
      }
    }
  };
  std::vector<std::jthread> helpers;
  for (std::size_t share = 1; share < threads; ++share) helpers.emplace_back(fill_share, share);
  fill_share(0);
}

}  // namespace

void check_weights(const Correlator& correlator, const Flagging& flagging) {
  constexpr Round kFewestSpectra = 400;
  const Round spectra = correlator.integration_rounds * kSpectraPerRound / correlator.transform.cell_rounds();
  insist(flagging.plain_weights || spectra >= kFewestSpectra,
         fmt::format("an integration has only {} spectra, so a mean by their weights would be {:.1f}% low; integrate "
                     "over {} or more, or give --plain-weights (in Python, plain_weights=True)",
                     spectra, 200 / static_cast<double>(spectra), kFewestSpectra));
}

MeasurementSet::Description describe(const Correlator& correlator) {
  MeasurementSet::Description description = {
      .telescope = correlator.telescope,
      .site = correlator.observation.site(),
      .mount = correlator.mount,
      .dishes_m = correlator.dishes_m,
      .feed_angles_rad = {correlator.feeds.x_deg * kPi / 180, correlator.feeds.y_deg * kPi / 180},
      .polarisations = static_cast<int>(correlator.polarisations),
      .bands = correlator.output_bands(),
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

void convert(const Correlator& correlator, const Integration& integration, const Flagging& flagging,
             MeasurementSet::Moment& moment) {
  const Observation& observation = correlator.observation;
  const Scan& scan = integration.scan;
  const double seconds = correlator.middle_seconds(integration.index);
  moment.time = mjd_seconds(observation, seconds);
  moment.interval = static_cast<double>(correlator.integration_rounds) * correlator.round_seconds();
  moment.scan = static_cast<int>(scan.number);
  moment.is_calibrator = scan.intent == Intent::calibrator;
  moment.field = field_name(scan);
  moment.ra_rad = scan.centre.ra_deg * kPi / 180;
  moment.dec_rad = scan.centre.dec_deg * kPi / 180;

  const std::size_t antennas = correlator.antennas();
  const std::size_t bands = correlator.output_bands();
  const std::size_t rows = baseline_count(antennas) * bands;
  moment.bands.resize(rows);
  moment.first.resize(rows);
  moment.second.resize(rows);
  moment.uvw.resize(3 * rows);
  moment.exposures.resize(rows);
  moment.medians.resize(rows * correlator.polarisations * correlator.polarisations);
  moment.weights.resize(moment.medians.size() * correlator.output_channels / bands);
  moment.data.resize(moment.weights.size());

  const Earth earth(observation, observation.site(), seconds);
  std::vector<Vector> uvw;
  for (std::size_t antenna = 0; antenna < antennas; ++antenna) {
    uvw.push_back(earth.uvw(offset_of(correlator, antenna), scan.centre));
  }
  for (std::size_t first = 0, row = 0; first < antennas; ++first) {
    for (std::size_t second = first; second < antennas; ++second) {
      for (std::size_t band = 0; band < bands; ++band, ++row) {
        moment.first[row] = static_cast<int>(first);
        moment.second[row] = static_cast<int>(second);
        moment.bands[row] = static_cast<int>(band);
        for (std::size_t axis = 0; axis < 3; ++axis) moment.uvw[3 * row + axis] = uvw[first][axis] - uvw[second][axis];
      }
    }
  }
  fill_rows(correlator, integration, flagging, moment);
}

}  // namespace tidelock::radio
