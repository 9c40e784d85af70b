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

inline Floats load_parts(const std::int8_t* from) {
  return _mm256_cvtepi32_ps(_mm256_cvtepi8_epi32(_mm_cvtsi64_si128(load<std::int64_t>(from))));
}

[[gnu::always_inline]] inline void transpose(Floats (&rows)[kLanes]) {
  Floats fours[kLanes];
#pragma GCC unroll 4
  for (std::size_t i = 0; i < kLanes; i += 4) {
    const Floats low[] = {_mm256_unpacklo_ps(rows[i], rows[i + 1]), _mm256_unpacklo_ps(rows[i + 2], rows[i + 3])};
    const Floats high[] = {_mm256_unpackhi_ps(rows[i], rows[i + 1]), _mm256_unpackhi_ps(rows[i + 2], rows[i + 3])};
    fours[i] = _mm256_shuffle_ps(low[0], low[1], 0x44);
    fours[i + 1] = _mm256_shuffle_ps(low[0], low[1], 0xEE);
    fours[i + 2] = _mm256_shuffle_ps(high[0], high[1], 0x44);
    fours[i + 3] = _mm256_shuffle_ps(high[0], high[1], 0xEE);
  }
#pragma GCC unroll 4
  for (std::size_t i = 0; i < 4; ++i) {
    rows[i] = _mm256_permute2f128_ps(fours[i], fours[i + 4], 0x20);
    rows[i + 4] = _mm256_permute2f128_ps(fours[i], fours[i + 4], 0x31);
  }
}

// Two channels fill a vector of 16 bits. What rounds to 128 or more is what the others find to be 127.5 or more.
constexpr std::size_t kChannelsAtOnce = 2;
inline void store_spectra(Sample* const (&to)[2], const Complexes (&values)[2]) {
  const __m256i re = _mm256_packs_epi32(_mm256_cvtps_epi32(values[0].re), _mm256_cvtps_epi32(values[1].re));
  const __m256i im = _mm256_packs_epi32(_mm256_cvtps_epi32(values[0].im), _mm256_cvtps_epi32(values[1].im));
  const __m256i excess = (_mm256_abs_epi16(re) | _mm256_abs_epi16(im)) & _mm256_set1_epi16(-128);
  const __m256i in_turn =
      _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 8, 1, 9, 2, 10, 3, 11, 4, 12, 5, 13, 6, 14, 7, 15));
  const __m256i samples = _mm256_blendv_epi8(_mm256_set1_epi16(static_cast<std::int16_t>(kSaturatedBits)),
                                             _mm256_shuffle_epi8(_mm256_packs_epi16(re, im), in_turn),
                                             _mm256_cmpeq_epi16(excess, __m256i{}));
  const __m256i by_channel = _mm256_permute4x64_epi64(samples, 0xD8);
  store(to[0], _mm256_castsi256_si128(by_channel));
  store(to[1], _mm256_extracti128_si256(by_channel, 1));
}

#include "radio/stages/kernels/filter.inl"

// vpmaddwd multiplies pairs of 16-bit numbers and adds each pair up.
using Part = std::int16_t;
using Parts = Part __attribute__((vector_size(32)));
constexpr std::uint32_t kBias = 0;
constexpr std::size_t kRows = 4;

inline std::array<Parts, 2> split_samples(const Sample* from, Words& /*overflows*/) {
  return {reinterpret_cast<Parts>(_mm256_slli_epi16(load<__m256i>(from), 8)) >> 8, load<Parts>(from) >> 8};
}

inline Words add_products(Words sum, Words row, Words column) {
  sum += reinterpret_cast<Words>(_mm256_madd_epi16(reinterpret_cast<__m256i>(row), reinterpret_cast<__m256i>(column)));
  asm("" : "+x"(sum));  // Or the compiler regroups the additions, and runs out of registers.
  return sum;
}

#include "radio/stages/kernels/engine.inl"

}  // namespace

const Kernels kAvx2Kernels = {"avx2",
                              4,
                              sizeof(Group) / kInputMultiple,
                              channelise,
                              reaches_limits,
                              take_moments,
                              split,
                              cross_multiply,
                              multiply_few,
                              count_both_bad,
                              add_beam,
                              make_noise,
                              add_filtered,
                              digitise};

}  // namespace tidelock::radio

#ifdef __clang__
#pragma clang attribute pop
#endif
#endif
