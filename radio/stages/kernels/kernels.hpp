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

struct alignas(64) ChannelScratch {
  float spectra[2][kSpectraPerRound];
  Sample history[kMaxTaps + kSpectraPerRound];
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
  const Sample* samples = nullptr;          // [taps - 1 + kSpectraPerRound][channels]
  const Complex* window = nullptr;          // [channels][taps]: one weight for each part of a sample.
  const Complex* twiddles = nullptr;        // [channels]: half a turn, clockwise.
  const std::uint16_t* reversed = nullptr;  // [channels]: each index with its bits in reverse order.
  const Complex* gains = nullptr;           // [channels]
  const FringeTurns* fringe = nullptr;      // If there are any.
  ChannelScratch* scratch = nullptr;        // [channels]
  Cell* cells = nullptr;                    // [channels], in order of frequency: the result, or kSaturated.
};

// A large array's sums fill a core's second-level cache, so each visit to them adds several rounds.
inline constexpr std::size_t kBatchRounds = 8;
inline constexpr std::size_t kBatchSpectra = kBatchRounds * kSpectraPerRound;
struct alignas(64) Series : std::array<Sample, kBatchSpectra> {};

// The sums of one second input against 16 first inputs. A triangle of them is stored strip by strip: the strip of
// first inputs 16s to 16s + 15 has a tile for each second input from 16s on.
inline constexpr std::size_t kTileInputs = 16;
inline constexpr std::size_t kInputMultiple = 8;
struct alignas(64) Tile {
  std::int32_t re[kTileInputs];
  std::int32_t im[kTileInputs];
};

// A bit for each spectrum of a batch in which an input was not good. The order of the bits is the same for all inputs.
struct BadSpectra {
  std::size_t input = 0;
  std::uint64_t bits[kBatchSpectra / 64] = {};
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
  void (*channelise)(const Channelise& job);
  // Adds to a triangle of tiles. There is a multiple of kInputMultiple inputs, and no part of a sample is -128.
  void (*cross_multiply)(std::span<const Series> inputs, Tile* tiles);
  // Adds to each baseline's count the spectra that are bad in both its inputs. `inputs` is in order.
  void (*count_both_bad)(std::span<const BadSpectra> inputs, std::uint32_t* counts);
  // Values `first` and on of the stream that `key` names, times `scale`.
  void (*make_noise)(NoiseKey key, std::uint32_t first, float scale, std::size_t count, float* values);
  // sum[n] += gain[n] * (taps[0] * signal[n] + taps[1] * signal[n + 1] + ...), over kDelayTaps taps.
  void (*add_filtered)(Planes signal, const float* taps, TurningGain gain, std::size_t count, Planes sum);
  void (*digitise)(Planes signal, std::size_t count, Sample* samples);
};

extern const Kernels kScalarKernels;
extern const Kernels kAvx2Kernels;
extern const Kernels kAvx512Kernels;

// Those that this CPU can run, slowest first.
std::vector<const Kernels*> usable_kernels();
// The fastest, or those that the environment variable TIDELOCK_KERNELS names.
const Kernels& chosen_kernels();

}  // namespace tidelock::radio
