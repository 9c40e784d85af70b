// What the correlator's frames hold.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tidelock::radio {

// A complex voltage, or, from an antenna that samples real voltages, two in a row.
struct Sample {
  std::int8_t re = 0;
  std::int8_t im = 0;
  bool operator==(const Sample&) const = default;
};

// Stands for data that is missing or known to be bad. Good data keeps to -127..127.
inline constexpr Sample kFlagged = {-128, -128};

// The levels are set for noise of this size in each part of a sample: rounding then adds 0.03% to its power, and
// clipping begins at 8 sigma.
inline constexpr double kNominalRms = 16;

inline constexpr std::size_t kMaxInputs = 2048;
inline constexpr std::size_t kMaxChannels = 4096;

// Every round yields this many spectra, so an antenna's frame is 16 samples for each channel: 4 KB for 128 channels.
inline constexpr std::size_t kSpectraPerRound = 16;

// One channel of one input for one round. After the filter bank, a frame is Cell[channels][inputs].
using Cell = std::array<Sample, kSpectraPerRound>;

// The sum of x[second] * conj(x[first]) over the `weight` spectra of an integration in which neither was flagged.
struct Visibility {
  float re = 0;
  float im = 0;
  std::uint32_t weight = 0;
};

constexpr std::size_t baseline_count(std::size_t inputs) { return inputs * (inputs + 1) / 2; }
constexpr std::size_t baseline_index(std::size_t first, std::size_t second) { return baseline_count(second) + first; }

constexpr std::size_t divide_up(std::size_t count, std::size_t by) { return (count + by - 1) / by; }

}  // namespace tidelock::radio
