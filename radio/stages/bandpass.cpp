#include "radio/stages/bandpass.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace tidelock::radio {
namespace {

Phasor set_or(Phasor given, Phasor otherwise) { return given.re == kUnsetGain.re ? otherwise : given; }

Phasor merged(std::span<const Phasor> given, const Channels& channels, std::size_t channel, Phasor otherwise) {
  const std::int64_t size = std::ssize(given);
  const std::int64_t width = size / static_cast<std::int64_t>(channels.in_band);
  const std::int64_t centre = static_cast<std::int64_t>(channel) * width;
  const auto at = [&](std::int64_t i) { return set_or(given[i], otherwise); };

  // The filter's first null is 2 / taps of a channel beyond its edge.
  const std::int64_t reach = width / 2 + (2 * width - 1) / static_cast<std::int64_t>(channels.taps);
  for (std::int64_t i = centre - reach; i <= centre + reach; ++i) {
    if (is_mask(at(channels.real ? std::clamp<std::int64_t>(i, 0, size - 1) : (i + size) % size))) return {0, 0};
  }

  Phasor sum = {0, 0};
  double power = 0;
  double shares = 0;
  bool is_flat = true;
  for (std::int64_t i = std::max<std::int64_t>(0, centre - width / 2); i <= centre + width / 2; ++i) {
    const double share = std::abs(i - centre) == width / 2 ? 0.5 : 1;
    const Phasor gain = at(i);
    sum = {sum.re + share * gain.re, sum.im + share * gain.im};
    power += share * (gain.re * gain.re + gain.im * gain.im);
    shares += share;
    is_flat &= gain.re == at(centre).re && gain.im == at(centre).im;
  }
  if (is_flat) return at(centre);
  const double amplitude = std::sqrt(power / shares);
  const double length = std::sqrt(sum.re * sum.re + sum.im * sum.im);
  return length == 0 ? Phasor{amplitude, 0} : sum * Phasor{amplitude / length, 0};
}

}  // namespace

void overlay(std::span<const Phasor> given, const Channels& channels, std::span<Phasor> gains) {
  for (std::size_t i = 0; i < gains.size() && !given.empty(); ++i) {
    const std::size_t channel = channels.first_kept + i;
    const std::size_t nearest = (channel * given.size() + channels.in_band / 2) / channels.in_band;
    gains[i] = given.size() > channels.in_band ? merged(given, channels, channel, gains[i])
                                               : set_or(given[std::min(nearest, given.size() - 1)], gains[i]);
  }
}

}  // namespace tidelock::radio
