#ifdef __x86_64__
#include <immintrin.h>

#include <cstring>

#include "radio/stages/kernels/kernels.hpp"

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx512bw,avx512vnni"))), apply_to = function)
#else
#pragma GCC target("avx512bw,avx512vnni")
#endif

namespace tidelock::radio {
namespace {

constexpr std::uint32_t kLanes = 16;
#include "radio/stages/kernels/lanes.inl"

// vpdpbusd adds four products of bytes to each lane: two spectra's worth of one part of a * conj(b). It wants one
// factor unsigned, so 128 is added to every part of b. Both sums then come out too large by 128 * (a.re + a.im), which
// is taken off again. Sums may wrap on the way; the result is exact whenever it fits.
constexpr std::size_t kPairs = kBatchSpectra / 2;
constexpr std::size_t kRows = kInputMultiple;  // 16 sums in flight hide the instruction's latency.

struct Columns {
  Words for_re;  // (b.re, b.im)
  Words for_im;  // (-b.im, b.re)
};

inline void add_products(Words& sum, Words unsigned_bytes, Words signed_bytes) {
  sum = reinterpret_cast<Words>(_mm512_dpbusd_epi32(reinterpret_cast<__m512i>(sum),
                                                    reinterpret_cast<__m512i>(unsigned_bytes),
                                                    reinterpret_cast<__m512i>(signed_bytes)));
}

void pack_strip(std::span<const Series> firsts, Columns* panel) {
  using Bytes = std::uint8_t __attribute__((vector_size(64)));
  using Shorts = std::uint16_t __attribute__((vector_size(64)));
  const __mmask16 present = firsts.size() < kTileInputs ? (1U << firsts.size()) - 1 : 0xFFFF;
  const Ints offsets = Ints{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} * int{sizeof(Series)};
  for (std::size_t pair = 0; pair < kPairs; ++pair) {
    const __m512i b = _mm512_mask_i32gather_epi32(_mm512_setzero_si512(), present, reinterpret_cast<__m512i>(offsets),
                                                  &firsts[0][2 * pair], 1);
    const Shorts turned = reinterpret_cast<Shorts>(-reinterpret_cast<Bytes>(b)) >> 8 | reinterpret_cast<Shorts>(b) << 8;
    panel[pair] = {reinterpret_cast<Words>(b) ^ 0x80808080U, reinterpret_cast<Words>(turned) ^ 0x80808080U};
  }
}

std::uint32_t excess_of(const Series& a) {
  Words sums = {};
  for (std::size_t t = 0; t < kBatchSpectra; t += 2 * kLanes)
    add_products(sums, Words{} + 0x80808080U, load<Words>(&a[t]));
  std::uint32_t excess = 0;
  for (std::size_t lane = 0; lane < kLanes; ++lane) excess += sums[lane];
  return excess;
}

void multiply_rows(const Columns* panel, const Series* seconds, const std::uint32_t* excess, Tile* tiles) {
  Words re[kRows] = {};
  Words im[kRows] = {};
  for (std::size_t pair = 0; pair < kPairs; ++pair) {
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kRows; ++row) {
      const Words a = Words{} + load<std::uint32_t>(&seconds[row][2 * pair]);
      add_products(re[row], panel[pair].for_re, a);
      add_products(im[row], panel[pair].for_im, a);
    }
  }
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kRows; ++row) {
    store(tiles[row].re, load<Words>(tiles[row].re) + re[row] - excess[row]);
    store(tiles[row].im, load<Words>(tiles[row].im) + im[row] - excess[row]);
  }
}

void cross_multiply(std::span<const Series> inputs, Tile* tiles) {
  std::uint32_t excess[kMaxInputs];
  for (std::size_t input = 0; input < inputs.size(); ++input) excess[input] = excess_of(inputs[input]);
  Columns panel[kPairs];
  for (std::size_t strip = 0; strip < inputs.size(); strip += kTileInputs) {
    pack_strip(inputs.subspan(strip), panel);
    for (std::size_t second = strip; second < inputs.size(); second += kRows, tiles += kRows) {
      multiply_rows(panel, &inputs[second], &excess[second], tiles);
    }
  }
}

}  // namespace

const Kernels kAvx512Kernels = {"avx512",   channelise,   cross_multiply, count_both_bad,
                                make_noise, add_filtered, digitise};

}  // namespace tidelock::radio

#ifdef __clang__
#pragma clang attribute pop
#endif
#endif
