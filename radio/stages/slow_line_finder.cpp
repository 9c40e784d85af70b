#include "radio/stages/slow_line_finder.hpp"

#include <algorithm>

#include "radio/stages/phasor.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kPoints = SlowLineFinder::kGlimpses;
using Glimpses = std::span<const SlowLineFinder::Glimpse>;
using Series = std::array<Phasor, kPoints>;

const Series& one_turn() {
  static const Series kTurn = [] {
    Series turn;
    for (std::size_t i = 0; i < kPoints; ++i) turn[i] = phasor(static_cast<double>(i) / kPoints);
    return turn;
  }();
  return kTurn;
}

// Stockham's, with the same bits everywhere.
Series fourier_transform(Series from) {
  Series to;
  for (std::size_t step = 1; step < kPoints; step *= 2, from = to) {
    for (std::size_t i = 0; i < kPoints / 2; ++i) {
      const Phasor a = from[i];
      const Phasor b = from[i + kPoints / 2];
      const std::size_t group = i & ~(step - 1);
      to[i + group] = {a.re + b.re, a.im + b.im};
      to[i + group + step] = Phasor{a.re - b.re, a.im - b.im} * one_turn()[group];
    }
  }
  return from;
}

// Whether the power spends some time in each quarter of the exponential distribution.
bool fades(Glimpses glimpses, double mean) {
  std::array<std::size_t, 4> counts = {};
  for (const auto& each : glimpses)
    ++counts[(each.narrow > 0.288 * mean) + (each.narrow > 0.693 * mean) + (each.narrow > 1.386 * mean)];
  return std::ranges::min(counts) >= kPoints / 16;
}

// Whether the power takes the same course again. The beat of carriers does, however they drift together.
bool repeats(Glimpses glimpses, std::size_t oldest, std::int64_t mean) {
  constexpr std::size_t kLeastLag = 16;  // By then a line of 100 Hz has changed.
  std::array<std::int64_t, kPoints> excess = {};
  std::array<std::int64_t, kPoints + 1> squares_before = {};
  for (std::size_t i = 0; i < kPoints; ++i) {
    excess[i] = glimpses[(oldest + i) % kPoints].narrow - mean;
    squares_before[i + 1] = squares_before[i] + excess[i] * excess[i];
  }
  for (std::size_t lag = kLeastLag; lag <= kPoints / 2; ++lag) {
    std::int64_t products = 0;
    for (std::size_t i = lag; i < kPoints; ++i) products += excess[i] * excess[i - lag];
    const std::int64_t squares = (squares_before[kPoints - lag] + squares_before[kPoints] - squares_before[lag]) / 2;
    if (10 * products > 7 * squares) return true;
  }
  return false;
}

double power_of(Phasor each) { return each.re * each.re + each.im * each.im; }

// Takes out a steady drift in frequency. That makes a tone of each value times the conjugate of an earlier one.
Series without_drift(Series values, std::size_t lag) {
  Series products;
  products.fill({0, 0});
  for (std::size_t i = lag; i < kPoints; ++i) products[i] = values[i] * Phasor{values[i - lag].re, -values[i - lag].im};
  const Series bins = fourier_transform(products);
  const auto peak = static_cast<double>(std::ranges::max_element(bins, {}, power_of) - bins.begin()) / kPoints;
  const double drift = (peak < 0.5 ? peak : peak - 1) / static_cast<double>(lag);
  for (std::size_t i = 0; i < kPoints; ++i) values[i] = values[i] * phasor(drift * static_cast<double>(i * i) / 2);
  return values;
}

// How many the narrow signal fills. Under the Hann window, a carrier fills two.
double count_bins(Series values) {
  double mean_bin = 0;
  for (std::size_t i = 0; i < kPoints; ++i) {
    const double weight = 1 - one_turn()[i].re;
    values[i] = {weight * values[i].re, weight * values[i].im};
    mean_bin += power_of(values[i]);
  }
  double sum = 0;
  double squares = 0;
  for (const Phasor bin : fourier_transform(values)) {
    const double power = power_of(bin);
    if (power < 2 * mean_bin) continue;  // Noise.
    sum += power;
    squares += power * power;
  }
  return squares == 0 ? 0 : sum * sum / squares;
}

bool fills_many_bins(Glimpses glimpses, std::size_t oldest) {
  constexpr double kLeastBins = 8.5;  // More than four carriers fill.
  Series values;
  for (std::size_t i = 0; i < kPoints; ++i) {
    const Sample value = glimpses[(oldest + i) % kPoints].value;
    values[i] = {static_cast<double>(value.re), static_cast<double>(value.im)};
  }
  // At any one lag, the tones of several carriers may cancel.
  return count_bins(values) > kLeastBins && count_bins(without_drift(values, 64)) > kLeastBins &&
         count_bins(without_drift(values, 96)) > kLeastBins;
}

bool is_slow_line(Glimpses glimpses, std::size_t oldest) {
  std::uint32_t total = 0;
  for (const auto& each : glimpses) total += each.narrow;
  return total > 0 && fades(glimpses, static_cast<double>(total) / kPoints) && fills_many_bins(glimpses, oldest) &&
         !repeats(glimpses, oldest, total / std::int64_t{kPoints});
}

}  // namespace

std::size_t SlowLineFinder::stride_for(double channel_width_hz) {
  constexpr double kLongestS = 0.15;
  return static_cast<std::size_t>(kLongestS * channel_width_hz / kSpectraPerRound) / cells_remembered(1);
}

void SlowLineFinder::add(std::uint64_t cell, std::size_t channel, Glimpse glimpse) {
  const std::span own = std::span(glimpses_).subspan(channel * kGlimpses, kGlimpses);
  const std::size_t at = cell / stride_ % kGlimpses;
  own[at] = glimpse;
  if (at % kJudgedEvery == 0) has_line_[channel] = is_slow_line(own, at + 1) ? 1 : 0;
}

}  // namespace tidelock::radio
