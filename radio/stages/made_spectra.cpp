#include "radio/stages/made_spectra.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tidelock::radio {
namespace {

// One value for each spectrum of a cell. Every loop over them is written for the compiler to vectorise.
struct Turns {
  float re[kSpectraPerRound] = {};
  float im[kSpectraPerRound] = {};
};

Turns turns_of(const float (&planes)[2][kSpectraPerRound]) {
  Turns turns;
  std::ranges::copy(planes[0], turns.re);
  std::ranges::copy(planes[1], turns.im);
  return turns;
}

Turns all_of(Complex value) {
  Turns turns;
  std::ranges::fill(turns.re, value.re);
  std::ranges::fill(turns.im, value.im);
  return turns;
}

Turns times(const Turns& a, const Turns& b) {
  Turns product;
  for (std::size_t i = 0; i < kSpectraPerRound; ++i) {
    product.re[i] = a.re[i] * b.re[i] - a.im[i] * b.im[i];
    product.im[i] = a.re[i] * b.im[i] + a.im[i] * b.re[i];
  }
  return product;
}

using Words = std::array<std::uint16_t, kSpectraPerRound>;

Words turned(const Words& given, const Turns& gains, std::int32_t limit) {
  constexpr float kNoFraction = 3 << 22;  // To add this rounds a part to the nearest even, in the lowest bits.
  constexpr auto kFlag = std::bit_cast<std::uint16_t>(kFlagged);
  constexpr auto kTooLarge = std::bit_cast<std::uint16_t>(kSaturated);
  Words words;
  for (std::size_t i = 0; i < kSpectraPerRound; ++i) {
    const std::int32_t word = given[i];
    const std::int32_t real = word << 24 >> 24;
    const std::int32_t imaginary = word << 16 >> 24;
    const float re = static_cast<float>(real) * gains.re[i] - static_cast<float>(imaginary) * gains.im[i];
    const float im = static_cast<float>(real) * gains.im[i] + static_cast<float>(imaginary) * gains.re[i];
    const std::int32_t fits =
        -(static_cast<int>(std::abs(re) < 127.5F) & static_cast<int>(std::abs(im) < 127.5F) &
          static_cast<int>(std::abs(real) < limit) & static_cast<int>(std::abs(imaginary) < limit));
    const std::int32_t good = (std::bit_cast<std::int32_t>(re + kNoFraction) & 0xFF) |
                              (std::bit_cast<std::int32_t>(im + kNoFraction) & 0xFF) << 8;
    const std::int32_t bad = kTooLarge | (-static_cast<int>(word == kFlag) & kFlag);
    words[i] = static_cast<std::uint16_t>((good & fits) | (bad & ~fits));
  }
  return words;
}

}  // namespace

void turn_spectra(std::span<const Sample> spectra, std::span<const Complex> gains, const FringeTurns* fringe,
                  std::span<Cell> cells, bool flags_limits) {
  Turns turn = fringe != nullptr ? turns_of(fringe->first) : Turns{};
  const Turns step = fringe != nullptr ? turns_of(fringe->step) : Turns{};
  for (std::size_t channel = 0; channel < cells.size(); ++channel) {
    Words given;
    for (std::size_t i = 0; i < kSpectraPerRound; ++i)
      given[i] = std::bit_cast<std::uint16_t>(spectra[i * cells.size() + channel]);
    Turns gain = all_of(gains[channel]);
    if (fringe != nullptr) {
      gain = times(gain, turn);
      turn = times(turn, step);
    }
    cells[channel] = std::bit_cast<Cell>(turned(given, gain, flags_limits ? 127 : 128));
  }
}

}  // namespace tidelock::radio
