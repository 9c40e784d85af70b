#ifdef __x86_64__
#include <immintrin.h>

#include <cstring>

#include "radio/stages/kernels/kernels.hpp"

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#else
#pragma GCC target("avx2")
#endif

namespace tidelock::radio {
namespace {

constexpr std::uint32_t kLanes = 8;
#include "radio/stages/kernels/lanes.inl"

// vpmaddwd multiplies pairs of 16-bit numbers and adds each pair up. Against a broadcast (a.re, a.im), a lane holding
// (b.re, b.im) yields the real part of a * conj(b), and one holding (-b.im, b.re) the imaginary part.
struct alignas(32) Columns {
  std::array<std::int16_t, 2> for_re[kTileInputs];
  std::array<std::int16_t, 2> for_im[kTileInputs];
};
constexpr std::size_t kVectors = sizeof(Tile) / sizeof(Ints);
constexpr std::size_t kRows = 2;  // 8 of the 16 registers hold sums.

void pack_strip(std::span<const Series> firsts, Columns* panel) {
  for (std::size_t column = 0; column < kTileInputs; ++column) {
    for (std::size_t t = 0; t < kBatchSpectra; ++t) {
      const Sample b = column < firsts.size() ? firsts[column][t] : Sample{};
      panel[t].for_re[column] = {b.re, b.im};
      panel[t].for_im[column] = {static_cast<std::int16_t>(-b.im), b.re};
    }
  }
}

void multiply_rows(const Columns* panel, const Series* seconds, Tile* tiles) {
  alignas(32) std::int32_t widened[kRows][kBatchSpectra];
  Ints sums[kRows][kVectors];
  for (std::size_t row = 0; row < kRows; ++row) {
    for (std::size_t t = 0; t < kBatchSpectra; t += kLanes) {
      store(&widened[row][t], _mm256_cvtepi8_epi16(load<__m128i>(&seconds[row][t])));
    }
    for (std::size_t v = 0; v < kVectors; ++v) sums[row][v] = load<Ints>(reinterpret_cast<Ints*>(&tiles[row]) + v);
  }
  for (std::size_t t = 0; t < kBatchSpectra; ++t) {
    for (std::size_t row = 0; row < kRows; ++row) {
      const __m256i a = _mm256_set1_epi32(widened[row][t]);
      for (std::size_t v = 0; v < kVectors; ++v) {
        sums[row][v] += reinterpret_cast<Ints>(_mm256_madd_epi16(a, reinterpret_cast<const __m256i*>(&panel[t])[v]));
      }
    }
  }
  for (std::size_t row = 0; row < kRows; ++row) {
    for (std::size_t v = 0; v < kVectors; ++v) store(reinterpret_cast<Ints*>(&tiles[row]) + v, sums[row][v]);
  }
}

void cross_multiply(std::span<const Series> inputs, Tile* tiles) {
  Columns panel[kBatchSpectra];
  for (std::size_t strip = 0; strip < inputs.size(); strip += kTileInputs) {
    pack_strip(inputs.subspan(strip), panel);
    for (std::size_t second = strip; second < inputs.size(); second += kRows, tiles += kRows) {
      multiply_rows(panel, &inputs[second], tiles);
    }
  }
}

}  // namespace

const Kernels kAvx2Kernels = {"avx2", channelise, cross_multiply, count_both_bad, make_noise, add_filtered, digitise};

}  // namespace tidelock::radio

#ifdef __clang__
#pragma clang attribute pop
#endif
#endif
