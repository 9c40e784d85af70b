#ifdef __x86_64__
// GCC 12 takes the "undefined" vectors in its own intrinsics for mistakes.
#ifndef __clang__
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wuninitialized"
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>
#ifndef __clang__
#pragma GCC diagnostic pop
#endif

#include <cstring>

#include "radio/stages/kernels/kernels.hpp"

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx512bw,avx512dq,avx512vl,avx512vnni"))), apply_to = function)
#else
#pragma GCC target("avx512bw,avx512dq,avx512vl,avx512vnni")
#endif

namespace tidelock::radio {
namespace {

constexpr std::uint32_t kLanes = 16;
#include "radio/stages/kernels/lanes.inl"

inline Floats load_parts(const std::int8_t* from) {
  return _mm512_cvtepi32_ps(_mm512_cvtepi8_epi32(load<__m128i>(from)));
}

[[gnu::always_inline]] inline void transpose(Floats (&rows)[kLanes]) {
  Floats fours[kLanes];
#pragma GCC unroll 4
  for (std::size_t i = 0; i < kLanes; i += 4) {
    const Floats low[] = {_mm512_unpacklo_ps(rows[i], rows[i + 1]), _mm512_unpacklo_ps(rows[i + 2], rows[i + 3])};
    const Floats high[] = {_mm512_unpackhi_ps(rows[i], rows[i + 1]), _mm512_unpackhi_ps(rows[i + 2], rows[i + 3])};
    fours[i] = _mm512_shuffle_ps(low[0], low[1], 0x44);
    fours[i + 1] = _mm512_shuffle_ps(low[0], low[1], 0xEE);
    fours[i + 2] = _mm512_shuffle_ps(high[0], high[1], 0x44);
    fours[i + 3] = _mm512_shuffle_ps(high[0], high[1], 0xEE);
  }
#pragma GCC unroll 4
  for (std::size_t i = 0; i < 4; ++i) {
    const Floats even[] = {_mm512_shuffle_f32x4(fours[i], fours[i + 4], 0x88),
                           _mm512_shuffle_f32x4(fours[i + 8], fours[i + 12], 0x88)};
    const Floats odd[] = {_mm512_shuffle_f32x4(fours[i], fours[i + 4], 0xDD),
                          _mm512_shuffle_f32x4(fours[i + 8], fours[i + 12], 0xDD)};
    rows[i] = _mm512_shuffle_f32x4(even[0], even[1], 0x88);
    rows[i + 4] = _mm512_shuffle_f32x4(odd[0], odd[1], 0x88);
    rows[i + 8] = _mm512_shuffle_f32x4(even[0], even[1], 0xDD);
    rows[i + 12] = _mm512_shuffle_f32x4(odd[0], odd[1], 0xDD);
  }
}

constexpr std::size_t kChannelsAtOnce = 1;
inline void store_spectra(Sample* const (&to)[1], const Complexes (&values)[1]) {
  const Complexes& value = values[0];
  constexpr int kLargerMagnitude = 0xB;
  const Floats larger = _mm512_range_ps(value.re, value.im, kLargerMagnitude);
  const Words both = (rounded(value.re) & 0xFF) | rounded(value.im) << 8;
  store(to[0], _mm512_cvtepi32_epi16(reinterpret_cast<__m512i>(larger < 127.5F ? both : Words{} + kSaturatedBits)));
}

#include "radio/stages/kernels/filter.inl"

// vpdpbusd adds four products of bytes to each lane. It wants one factor unsigned, so 128 is added to the rows.
using Part = std::uint8_t;
using Parts = Part __attribute__((vector_size(64)));
constexpr std::uint32_t kBias = 0x80808080;
constexpr std::size_t kRows = 8;  // 16 sums in flight hide the instruction's latency.

inline std::array<Parts, 2> split_samples(const Sample* from, Words& overflows) {
  using Shorts = std::uint16_t __attribute__((vector_size(64)));
  const auto early = load<Shorts>(from);
  const auto late = load<Shorts>(from + 32);
  const auto re = reinterpret_cast<__m512i>((early & 0xFF) | late << 8);
  const auto im = reinterpret_cast<__m512i>(early >> 8 | (late & 0xFF00));
  overflows |= (reinterpret_cast<Words>(_mm512_abs_epi8(re)) + reinterpret_cast<Words>(_mm512_abs_epi8(im))) & kBias;
  return {reinterpret_cast<Parts>(re), reinterpret_cast<Parts>(im)};
}

inline Words add_products(Words sum, Words row, Words column) {
  // With the intrinsic, GCC 12 copies every sum to another register and back.
  asm("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(row), "v"(column));
  return sum;
}

#include "radio/stages/kernels/engine.inl"

}  // namespace

const Kernels kAvx512Kernels = {"avx512",
                                8,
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
