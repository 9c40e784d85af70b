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

// How many the narrow signal fills. Under the Hann window, a carrier fills two.
double count_bins(Glimpses glimpses, std::size_t oldest) {
  const auto power_of = [](Phasor each) { return each.re * each.re + each.im * each.im; };
  Series values;
  double mean_bin = 0;
  for (std::size_t i = 0; i < kPoints; ++i) {
    const Sample value = glimpses[(oldest + i) % kPoints].value;
    const double weight = 1 - one_turn()[i].re;
    values[i] = {weight * value.re, weight * value.im};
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

bool is_slow_line(Glimpses glimpses, std::size_t oldest) {
  constexpr double kLeastBins = 8.5;  // More than four carriers fill.
  std::uint32_t total = 0;
  for (const auto& each : glimpses) total += each.narrow;
  return total > 0 && fades(glimpses, static_cast<double>(total) / kPoints) &&
         count_bins(glimpses, oldest) > kLeastBins;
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
