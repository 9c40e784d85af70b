#include "radio/stages/polyphase.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "radio/stages/phasor.hpp"

namespace tidelock::radio {
namespace {

constexpr double kMostClipped = 1.0 / 64;
constexpr std::size_t kPointsATap = 64;  // For working out losses.

std::vector<double> windowed_sinc(std::size_t length, std::size_t taps, double energy, double shift = 0) {
  std::vector<double> weights(length);
  double sum_of_squares = 0;
  for (std::size_t n = 0; n < length; ++n) {
    const double x = (static_cast<double>(n) + 0.5 + shift) / static_cast<double>(length);
    weights[n] = (1 - phasor(x).re) * sinc((x - 0.5) * static_cast<double>(taps));
    sum_of_squares += weights[n] * weights[n];
  }
  for (double& weight : weights) weight *= std::sqrt(energy / sum_of_squares);
  return weights;
}

bool any_flagged(std::span<const Sample> samples) {
  std::uint16_t found = 0;  // No early exit, so that the loop is vectorised.
  for (const Sample& sample : samples)
    found |= std::bit_cast<std::uint16_t>(sample) == std::bit_cast<std::uint16_t>(kFlagged);
  return found != 0;
}

// Clipping spreads a strong signal across the band, and lowers every other by the share of the values that it clips.
double clipped_share(std::span<const Sample> samples) {
  constexpr std::size_t kBlock = 64;  // Few enough to count in bytes, so that the loop is vectorised well.
  const auto at_limit = [](std::uint8_t part) { return static_cast<std::uint8_t>(part - 127) < 3; };
  std::size_t clipped = 0;
  for (std::size_t first = 0; first < samples.size(); first += kBlock) {
    std::uint8_t count = 0;
    for (const std::byte part : std::as_bytes(samples.subspan(first, std::min(kBlock, samples.size() - first)))) {
      count += at_limit(std::to_integer<std::uint8_t>(part));
    }
    clipped += count;
  }
  const std::size_t flagged = any_flagged(samples) ? std::ranges::count(samples, kFlagged) : 0;
  return static_cast<double>(clipped - 2 * flagged) /
         static_cast<double>(2 * std::max<std::size_t>(samples.size() - flagged, 1));
}

// Samples of 4 bits are logged in steps of 6, from -45 to 45 or from -48 to 42. Of noise that has those outermost
// values up to once in 11, 0.6 to 0.8 lay beyond their step, and more of louder noise. Some digitisers never use -48,
// and saturate at -42. Any other samples give 0, and nearly always at a glance.
double clipped_share_of_4_bits(std::span<const Sample> samples) {
  constexpr double kBeyond = 0.73;
  constexpr double kLoud = 0.08;  // From this share on, the part that lay beyond grows as fast as it does.
  constexpr std::size_t kBlock = 128;
  const auto first = std::ranges::find_if(samples, [](Sample each) { return each != kFlagged; });
  if (first == samples.end() || first->re % 3 != 0 || (first->re - first->im) % 6 != 0) return 0;
  const std::int16_t lowest = first->re % 2 == 0 ? -48 : -45;
  std::size_t at_top = 0;
  std::size_t at_bottom = 0;
  std::size_t next_to_bottom = 0;
  std::size_t flagged = 0;
  for (std::size_t at = 0; at < samples.size(); at += kBlock) {
    const auto block = samples.subspan(at, std::min(kBlock, samples.size() - at));
    std::uint16_t tops = 0, bottoms = 0, nexts = 0, flags = 0, codes = 0;
    // Only the real parts, since a lower sideband has had the others negated.
    for (const Sample& sample : block) {
      const auto both = std::bit_cast<std::uint16_t>(sample);
      const std::uint16_t height = (both - lowest) & 0xFF;
      const std::uint16_t code = static_cast<std::uint16_t>(height * 43) >> 8;  // A sixth.
      codes += (height <= 90) & (static_cast<std::uint16_t>(6 * code) == height);
      tops += height == 90;
      bottoms += height == 0;
      nexts += height == 6;
      flags += both == std::bit_cast<std::uint16_t>(kFlagged);
    }
    if (codes + flags != std::ssize(block)) return 0;
    at_top += tops;
    at_bottom += bottoms;
    next_to_bottom += nexts;
    flagged += flags;
  }
  const std::size_t outermost = at_top + (lowest == -48 && at_bottom == 0 ? next_to_bottom : at_bottom);
  const double share = static_cast<double>(outermost) / static_cast<double>(samples.size() - flagged);
  if (share > 0.25) return 0;  // That is a pattern: no decoder would have passed such noise.
  return (kBeyond + std::max(0.0, share - kLoud)) * share;
}

}  // namespace

// The shift turns the phase under the window, and the window's square weighs each moment.
double shift_loss(std::size_t taps, double channels) {
  const std::vector<double> weights = windowed_sinc(taps * kPointsATap, taps, 1);
  const double turns_a_point = std::min(std::abs(channels), kPointsATap / 4.0) / kPointsATap;
  const double middle = static_cast<double>(weights.size() - 1) / 2;
  double kept = 0;
  for (std::size_t n = 0; n < weights.size(); ++n) {
    kept += weights[n] * weights[n] * phasor(turns_a_point * (static_cast<double>(n) - middle)).re;
  }
  return 1 - std::abs(kept);
}

// The window no longer lies on its twin, which costs the more the steeper it is.
double delay_loss(std::size_t taps, double spectra) {
  const std::vector<double> weights = windowed_sinc(taps * kPointsATap, taps, 1);
  double steepness = 0;
  for (std::size_t n = 1; n < weights.size(); ++n)
    steepness += (weights[n] - weights[n - 1]) * (weights[n] - weights[n - 1]);
  const double points = spectra * kPointsATap;
  return steepness * points * points / 2;
}

double noise_bandwidth(std::size_t taps) {
  const std::vector<double> weights = windowed_sinc(taps * kPointsATap, taps, 1);
  double variance = 1;
  for (std::size_t apart = kPointsATap; apart < weights.size(); apart += kPointsATap) {
    double shared = 0;
    for (std::size_t n = apart; n < weights.size(); ++n) shared += weights[n] * weights[n - apart];
    variance += 2 * shared * shared;
  }
  return 1 / variance;
}

Polyphase::Polyphase(std::size_t channels, std::size_t taps, bool real, bool restores_clipped)
    : channels_(channels),
      taps_(taps),
      real_(real),
      restores_clipped_(restores_clipped),
      plan_(channels, kernels_.largest_radix),
      window_(divide_up(2 * channels, kLineParts) * taps),
      scratch_(plan_.exits.back() + 1) {
  shift_window(0);
}

void Polyphase::shift_window(double samples) {
  const std::size_t per_sample = real_ ? 2 : 1;
  const auto scale = static_cast<double>(per_sample);
  const std::vector<double> weights = windowed_sinc(per_sample * taps_ * channels_, taps_, scale, scale * samples);
  for (std::size_t part = 0; part < 2 * channels_; ++part) {
    for (std::size_t tap = 0; tap < taps_; ++tap) {
      const double weight = weights[(tap * 2 * channels_ + part) * per_sample / 2];
      window_[part / kLineParts * taps_ + tap].weights[part % kLineParts] = static_cast<float>(weight);
    }
  }
}

void Polyphase::channelise(std::span<const Sample> samples, std::size_t first, std::span<const Complex> gains,
                           const FringeTurns* fringe, std::span<Cell> cells,
                           std::span<const std::byte* const> upcoming) {
  const bool is_doubtful = kernels_.reaches_limits(samples);  // First, since it brings them into the cache in order.
  const double clipped = is_doubtful ? clipped_share(samples) : 0;
  const double lost = !restores_clipped_ || clipped > kMostClipped ? 0 : clipped + clipped_share_of_4_bits(samples);
  if (lost > 0) {
    const auto by = static_cast<float>(1 / (1 - lost));
    raised_gains_.resize(gains.size());
    std::ranges::transform(gains, raised_gains_.begin(), [&](Complex gain) {
      return Complex{gain.re * by, gain.im * by};
    });
    gains = raised_gains_;
  }
  kernels_.channelise({channels_, taps_, real_, samples.data(), window_.data(), plan_.passes, plan_.entries.data(),
                       plan_.exits.data(), plan_.half_turn.data(), scratch_.data(), first, gains.data(), fringe, cells,
                       upcoming});
  if (!is_doubtful) return;
  if (clipped > kMostClipped) {
    for (Cell& cell : cells) cell.fill(kSaturated);
  }
  if (any_flagged(samples)) spread_flags(samples, cells);
}

void Polyphase::spread_flags(std::span<const Sample> samples, std::span<Cell> cells) const {
  for (std::size_t spectrum = 0; spectrum < kSpectraPerRound; ++spectrum) {
    if (!any_flagged(samples.subspan(spectrum * channels_, taps_ * channels_))) continue;
    for (Cell& cell : cells) cell[spectrum] = kFlagged;
  }
}

}  // namespace tidelock::radio
