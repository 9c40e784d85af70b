// What the correlator's frames hold. It is installed as <tidelock/radio/frames.hpp>, for stages of your own.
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

// Stands for data that is missing or known to be bad.
inline constexpr Sample kFlagged = {-128, -128};
// From the filter bank on, good data keeps to -127..127, and this stands for a value that was too large to be right.
inline constexpr Sample kSaturated = {-128, 0};
constexpr bool is_good(Sample spectrum) { return spectrum.re != -128 && spectrum.im != -128; }

// The levels are set for noise of this size in each part of a sample: rounding then adds 0.03% to its power, and
// saturation begins at 8 sigma.
inline constexpr double kNominalRms = 16;
inline constexpr double kNominalPower = 2 * kNominalRms * kNominalRms;

inline constexpr std::size_t kMaxInputs = 2048;
inline constexpr std::size_t kMaxChannels = 32768;

// Every round yields this many spectra, so an antenna's frame is 16 samples for each channel: 4 KB for 128 channels.
// With more channels than that, the 16 spectra take several rounds; a stage of your own never sees those.
inline constexpr std::size_t kSpectraPerRound = 16;

// One channel of one input for one round. After the filter bank, a frame is Cell[channels][inputs].
using Cell = std::array<Sample, kSpectraPerRound>;

// The sum of x[second] * conj(x[first]) over the `weight` spectra of an integration in which both were good.
struct Visibility {
  float re = 0;
  float im = 0;
  std::uint32_t weight = 0;
};

constexpr std::size_t baseline_count(std::size_t inputs) { return inputs * (inputs + 1) / 2; }
constexpr std::size_t baseline_index(std::size_t first, std::size_t second) { return baseline_count(second) + first; }

// What an engine makes of one channel: Visibility[baselines], then for each input a count of its saturated spectra.
constexpr std::size_t channel_result_bytes(std::size_t inputs) {
  return baseline_count(inputs) * sizeof(Visibility) + inputs * sizeof(std::uint32_t);
}

// Degrees, in the ICRS, which is J2000 to within 0.03 arcseconds.
struct Direction {
  double ra_deg = 0;
  double dec_deg = 0;
  bool operator==(const Direction&) const = default;
};

enum class Intent : std::uint32_t { target, calibrator, idle };

// The array looks at one field until the next scan begins.
struct Scan {
  std::uint64_t from = 0;  // A round of the antennas.
  Direction centre;
  std::uint32_t number = 0;  // From 1, in the order in which scans came to pass.
  Intent intent = Intent::idle;
  std::array<char, 24> field = {};  // Its name, padded with zeros.
  bool operator==(const Scan&) const = default;
};

// Opens every frame of visibilities, so that any part of the stream says what it is.
struct Label {
  static constexpr std::uint32_t kTag = 0x31534956;  // "VIS1"

  std::uint32_t tag = kTag;
  std::uint32_t design = 0;  // Tells this correlator's graph from any other.
  std::uint64_t round = 0;   // Of the output.
  Scan scan;                 // Of the integration whose slices follow.
};
static_assert(sizeof(Label) == 72);

constexpr std::size_t divide_up(std::size_t count, std::size_t by) { return (count + by - 1) / by; }

// The least that an engine's frame can be.
constexpr std::size_t slice_bytes(std::size_t channels, std::size_t inputs, std::size_t integration_rounds) {
  return 4 * divide_up(channels * channel_result_bytes(inputs), 4 * integration_rounds);
}

}  // namespace tidelock::radio
