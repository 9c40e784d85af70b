// The inner loops, once for each instruction set. All give the same bits.
//
// Integer kernels are exact. In the float kernels a vector's lanes never meet: each lane does what the scalar code
// does for one value, in the same order, so the width of a vector cannot show in the result.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "radio/stages/frames.hpp"
#include "radio/stages/phasor.hpp"

namespace tidelock::radio {

struct Complex {
  float re = 0;
  float im = 0;
};

constexpr Complex narrowed(Phasor value) { return {static_cast<float>(value.re), static_cast<float>(value.im)}; }

inline constexpr std::size_t kMaxTaps = 16;

// One point of a transform, in as many spectra as any kernels make at once.
struct alignas(64) PointScratch {
  float spectra[2][kSpectraPerRound];
};

// One tap's weights for some samples in a row: one for each part.
inline constexpr std::size_t kLineParts = 16;
struct alignas(64) WindowLine {
  float weights[kLineParts];
};

// Joins `radix` transforms of `length` points, which lie `stride` apart, into one.
struct FftPass {
  std::size_t radix = 0;
  std::size_t length = 0;
  std::size_t stride = 0;
  const Complex* twiddles = nullptr;  // [length][radix - 1]: one for the first step of radix 2, two for the next, ...
};

// What a fast fringe adds to the gains, for each spectrum of a round: real parts, then imaginary.
struct FringeTurns {
  float first[2][kSpectraPerRound];  // In the first channel.
  float step[2][kSpectraPerRound];   // From each channel to the next.
};

struct Channelise {
  std::size_t channels = 0;
  std::size_t taps = 0;
  bool real = false;
  const Sample* samples = nullptr;     // [taps - 1 + kSpectraPerRound][channels], and kLineParts more that can be read.
  const WindowLine* window = nullptr;  // [2 * channels / kLineParts][taps]
  std::span<const FftPass> passes;
  const std::uint32_t* entries = nullptr;  // [channels]: where in the scratch each point goes,
  const std::uint32_t* exits = nullptr;    // and where each bin comes out.
  const Complex* half_turn = nullptr;      // [channels], clockwise.
  PointScratch* scratch = nullptr;
  std::size_t first_channel = 0;  // Of those that are wanted, in order of frequency. The rest is of those.
  const Complex* gains = nullptr;
  const FringeTurns* fringe = nullptr;  // If there are any.
  std::span<Cell> cells;                // The result, or kSaturated.
  // Cache lines that the caller will need next. Asked for one by one among the arithmetic, they cost no time.
  std::span<const std::byte* const> upcoming;
};

inline constexpr std::size_t kBatchRounds = 8;
inline constexpr std::size_t kBatchSpectra = kBatchRounds * kSpectraPerRound;
struct alignas(64) Series : std::array<Sample, kBatchSpectra> {};

// The sums of one second input against 16 first inputs. A triangle of them is stored strip by strip: the strip of
// first inputs 16s to 16s + 15 has a tile for each second input from 16s on.
inline constexpr std::size_t kTileInputs = 16;
inline constexpr std::size_t kInputMultiple = 8;
inline constexpr std::size_t kFewInputs = 12;
struct alignas(64) Tile {
  std::int32_t re[kTileInputs];
  std::int32_t im[kTileInputs];
};

constexpr std::size_t tile_index(std::size_t inputs, std::size_t strip, std::size_t second) {
  return strip * inputs + second - kTileInputs * baseline_count(strip);
}

// Batches that wait to be multiplied, in whatever form suits the kernels. A large array's sums overflow a core's
// second-level cache, so each visit to them adds several.
inline constexpr std::size_t kMostBatches = 8;
inline constexpr std::size_t kMostFactorBytes = 3 * sizeof(Series);
struct alignas(64) FactorLine {
  std::uint32_t words[16];
};
struct Factors {
  FactorLine* lines = nullptr;  // Kernels::factor_bytes for each input and each batch that there is room for.
  std::size_t inputs = 0;       // A multiple of kInputMultiple.
  std::size_t room = 0;
  std::size_t batches = 0;
  bool are_small = true;  // All of them, by the word of Kernels::split.
};

// A bit for each spectrum of a batch in which an input was not good. The order of the bits is the same for all inputs.
struct BadSpectra {
  std::size_t input = 0;
  std::uint64_t bits[kBatchSpectra / 64] = {};
};

// By spectrum.
struct BeamSums {
  float power[kSpectraPerRound] = {};
  std::int32_t good[kSpectraPerRound] = {};
  std::int32_t saturated[kSpectraPerRound] = {};
};

// Of the power of the spectra that are not flagged, in whole numbers. A saturated one counts as the least that it could
// have been.
struct Moments {
  std::uint32_t count = 0;
  std::uint32_t sum = 0;
  std::uint64_t squares = 0;
};

struct NoiseKey {
  std::uint32_t outer = 0;
  std::uint32_t inner = 0;
};
inline constexpr double kNoiseVariance = 4 * (256.0 * 256 - 1) / 12;  // Of the sum of four random bytes.
inline constexpr std::size_t kDelayTaps = 16;

struct Planes {
  float* re = nullptr;
  float* im = nullptr;
};

// A gain that changes with every sample. That of sample n is blocks[n / kBlockSamples] * within[n % kBlockSamples].
inline constexpr std::size_t kBlockSamples = 64;
struct TurningGain {
  const Complex* blocks = nullptr;
  Planes within;
};

// Every `count` is a multiple of kBlockSamples.
struct Kernels {
  std::string_view name;
  std::size_t largest_radix;  // That the registers hold.
  std::size_t factor_bytes;
  void (*channelise)(const Channelise& job);
  bool (*reaches_limits)(std::span<const Sample> samples);              // Whether any part is 127, -127 or -128.
  void (*take_moments)(std::span<const Cell> cells, Moments* moments);  // One for each.
  // Writes the next batch of factors, and says if they are small enough for a shorter way. No part of a sample is -128.
  bool (*split)(std::span<const Series> inputs, const Factors& factors);
  void (*cross_multiply)(const Factors& factors, Tile* tiles);  // Adds to a triangle of tiles.
  // The same in one step, for one batch of up to kFewInputs. Null if that would be no faster.
  void (*multiply_few)(std::span<const Series> inputs, Tile* tiles);
  // Adds to each baseline's count the spectra that are bad in both its inputs. `inputs` is in order.
  void (*count_both_bad)(std::span<const BadSpectra> inputs, std::uint32_t* counts);
  // Adds the power of a weighted sum of inputs, and how many were good or saturated. Each has `spectra`, `stride` after
  // the last's.
  void (*add_beam)(const Sample* inputs, std::size_t spectra, std::size_t stride, std::span<const Complex> weights,
                   BeamSums& sums);
  // Values `first` and on of the stream that `key` names, times `scale`.
  void (*make_noise)(NoiseKey key, std::uint32_t first, float scale, std::size_t count, float* values);
  // sum[n] += gain[n] * (taps[0] * signal[n] + taps[1] * signal[n + 1] + ...), over kDelayTaps taps.
  void (*add_filtered)(Planes signal, const float* taps, TurningGain gain, std::size_t count, Planes sum);
  void (*digitise)(Planes signal, std::size_t count, Sample* samples);
};

extern const Kernels kScalarKernels;
extern const Kernels kAvx2Kernels;
extern const Kernels kAvx512Kernels;

// Those that this_processor() can run, slowest first.
std::vector<const Kernels*> usable_kernels();
const Kernels& chosen_kernels();  // The fastest of those.

}  // namespace tidelock::radio
