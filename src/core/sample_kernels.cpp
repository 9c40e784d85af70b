#include "core/sample_kernels.hpp"

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstring>

// GCC 12 takes the undefined vectors inside its own intrinsics for a mistake.
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif

#define TL_AVX2 __attribute__((target("avx2,popcnt")))
#define TL_AVX512 __attribute__((target("avx512f,avx512bw,avx512vbmi,avx512vbmi2,gfni,popcnt")))

namespace tidelock {
namespace sample_loops {
namespace {

using Byte = SampleKernels::Byte;
using Word = std::uint64_t;
using std::size_t;

constexpr Word kOnes = 0x0101010101010101;
constexpr Word kDiagonal = 0x8040201008040201;

template <class Value = Word>
[[gnu::always_inline]] inline Value load(const Byte* from) {
  Value value = 0;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class Value>
[[gnu::always_inline]] inline void store(Byte* to, Value value) {
  std::memcpy(to, &value, sizeof value);
}

// For each set of eight bits: where the set ones are, and for each of those how many came before.
struct Shuffles {
  std::array<Word, 256> gather{};
  std::array<Word, 256> scatter{};

  constexpr Shuffles() {
    for (Word bits = 0; bits < 256; ++bits) {
      for (Word bit = 0, before = 0; bit < 8; ++bit) {
        const bool is_set = (bits >> bit & 1) != 0;
        scatter[bits] |= (is_set ? before : 0x80) << 8 * bit;
        if (is_set) gather[bits] |= bit << 8 * before++;
      }
    }
  }
};
constexpr Shuffles kShuffles;

// The compiler makes vectors of the first three, as wide as their callers allow.
namespace plain {

[[gnu::always_inline]] inline void fold(const Byte* __restrict samples, size_t size, Byte* __restrict values) {
  for (; size > 0; size -= kSampleGroup, samples += kSampleGroup, values += kSampleGroup) {
    for (size_t i = 0; i < kSampleGroup; ++i)
      values[i] = static_cast<Byte>(samples[i] + samples[i]) ^ (static_cast<std::int8_t>(samples[i]) < 0 ? 0xFF : 0);
  }
}

[[gnu::always_inline]] inline void unfold(const Byte* __restrict values, size_t size, Byte* __restrict samples) {
  for (; size > 0; size -= kSampleGroup, samples += kSampleGroup, values += kSampleGroup) {
    for (size_t i = 0; i < kSampleGroup; ++i) samples[i] = static_cast<Byte>(values[i] >> 1 ^ -(values[i] & 1));
  }
}

[[gnu::always_inline]] inline size_t count_bits(const Byte* bits, size_t count) {
  size_t ones = 0;
  for (; count >= 64; count -= 64, bits += 8) ones += std::popcount(load(bits));
  return ones + std::popcount(load(bits) & ((Word{1} << count) - 1));
}

size_t find(const Byte* samples, size_t size, const Byte* levels, size_t count, Byte* values) {
  std::array<Byte, 256> places{};
  places.fill(0x80);
  for (size_t place = 0; place < count; ++place) places[levels[place]] = static_cast<Byte>(place);
  for (size_t at = 0; at < size; at += kSampleGroup) {
    unsigned all = 0;
    for (size_t i = at; i < at + kSampleGroup; ++i) all |= values[i] = places[samples[i]];
    if (all >= 0x80) return at;
  }
  return size;
}

void look_up(const Byte* values, size_t size, const Byte* levels, Byte* samples) {
  for (size_t i = 0; i < size; ++i) samples[i] = levels[values[i]];
}

void put_planes(const Byte* values, size_t size, int planes, Byte* to) {
  for (size_t at = 0; at < size; at += kSampleGroup) {
    for (int plane = 0; plane < planes; ++plane) {
      for (size_t i = at; i < at + kSampleGroup; i += 8)
        *to++ = static_cast<Byte>((load(values + i) >> plane & kOnes) * 0x0102040810204080 >> 56);
    }
  }
}

void add_planes(const Byte* from, size_t size, int planes, Byte* values) {
  for (size_t at = 0; at < size; at += kSampleGroup) {
    for (int plane = 0; plane < planes; ++plane) {
      for (size_t i = at; i < at + kSampleGroup; i += 8)
        store(values + i, load(values + i) | (~kShuffles.scatter[*from++] >> 7 & kOnes) << plane);
    }
  }
}

size_t split(const Byte* values, size_t count, Byte limit, Byte* bits, Byte* kept) {
  size_t kept_count = 0;
  for (size_t at = 0; at < count; at += 8) {
    unsigned eight = 0;
    for (unsigned i = 0; i < 8; ++i) {
      const unsigned reaches = values[at + i] >= limit ? 1 : 0;
      eight |= reaches << i;
      kept[kept_count] = values[at + i];
      kept_count += reaches;
    }
    *bits++ = static_cast<Byte>(eight);
  }
  return kept_count;
}

void merge(const Byte* bits, size_t count, Byte base, const Byte* kept, Byte* values) {
  for (size_t i = 0; i < count; ++i) {
    const unsigned is_set = bits[i / 8] >> i % 8 & 1U;
    values[i] = static_cast<Byte>((*kept & -is_set) | (base & (is_set - 1)));
    kept += is_set;
  }
}

constexpr SampleKernels kKernels{"plain",    fold,       unfold, find,  look_up,
                                 put_planes, add_planes, split,  merge, count_bits};

}  // namespace plain

namespace avx2 {

TL_AVX2 inline __m256i read(const Byte* from) { return _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(from)); }
TL_AVX2 inline void write(Byte* to, __m256i bytes) { _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(to), bytes); }
TL_AVX2 inline __m128i eight(Word bytes) { return _mm_cvtsi64_si128(static_cast<long long>(bytes)); }

TL_AVX2 void fold(const Byte* __restrict samples, size_t size, Byte* __restrict values) {
  plain::fold(samples, size, values);
}
TL_AVX2 void unfold(const Byte* __restrict values, size_t size, Byte* __restrict samples) {
  plain::unfold(values, size, samples);
}
TL_AVX2 size_t count_bits(const Byte* bits, size_t count) { return plain::count_bits(bits, count); }

TL_AVX2 size_t find(const Byte* samples, size_t size, const Byte* levels, size_t count, Byte* values) {
  for (size_t at = 0; at < size; at += 32) {
    const __m256i group = read(samples + at);
    __m256i places = _mm256_set1_epi8(-1);
    for (size_t place = 0; place < count; ++place) {
      const __m256i is_it = _mm256_cmpeq_epi8(group, _mm256_set1_epi8(static_cast<char>(levels[place])));
      places = _mm256_blendv_epi8(places, _mm256_set1_epi8(static_cast<char>(place)), is_it);
    }
    if (_mm256_movemask_epi8(places) != 0) return at - at % kSampleGroup;
    write(values + at, places);
  }
  return size;
}

TL_AVX2 void look_up(const Byte* values, size_t size, const Byte* levels, Byte* samples) {
  const __m256i table = _mm256_broadcastsi128_si256(_mm_loadu_si128(reinterpret_cast<const __m128i_u*>(levels)));
  for (size_t at = 0; at < size; at += 32) write(samples + at, _mm256_shuffle_epi8(table, read(values + at)));
}

TL_AVX2 void put_planes(const Byte* values, size_t size, int planes, Byte* to) {
  for (size_t at = 0; at < size; at += kSampleGroup, to += 8 * planes) {
    __m256i low = _mm256_slli_epi16(read(values + at), 8 - planes);
    __m256i high = _mm256_slli_epi16(read(values + at + 32), 8 - planes);
    for (int plane = planes - 1; plane >= 0; --plane) {
      store(to + 8 * plane, _mm256_movemask_epi8(low));
      store(to + 8 * plane + 4, _mm256_movemask_epi8(high));
      low = _mm256_add_epi8(low, low);
      high = _mm256_add_epi8(high, high);
    }
  }
}

TL_AVX2 void add_planes(const Byte* from, size_t size, int planes, Byte* values) {
  const __m256i which_byte = _mm256_setr_epi64x(0, kOnes, 2 * kOnes, 3 * kOnes);
  const __m256i which_bit = _mm256_set1_epi64x(static_cast<long long>(kDiagonal));
  for (size_t at = 0; at < size; at += 32) {
    const Byte* words = from + at / kSampleGroup * 8 * planes + at % kSampleGroup / 8;
    __m256i low = _mm256_setzero_si256();
    for (int plane = planes - 1; plane >= 0; --plane) {
      const __m256i spread = _mm256_shuffle_epi8(_mm256_set1_epi32(load<int>(words + 8 * plane)), which_byte);
      low =
          _mm256_sub_epi8(_mm256_add_epi8(low, low), _mm256_cmpeq_epi8(_mm256_and_si256(spread, which_bit), which_bit));
    }
    write(values + at, _mm256_or_si256(read(values + at), low));
  }
}

TL_AVX2 size_t split(const Byte* values, size_t count, Byte limit, Byte* bits, Byte* kept) {
  const __m256i limits = _mm256_set1_epi8(static_cast<char>(limit));
  Byte* next = kept;
  for (size_t at = 0; at < count; at += 32) {
    const __m256i group = read(values + at);
    const auto reach =
        static_cast<unsigned>(_mm256_movemask_epi8(_mm256_cmpeq_epi8(_mm256_max_epu8(group, limits), group)));
    store(bits + at / 8, reach);
#pragma GCC unroll 4
    for (unsigned i = 0; i < 32; i += 8) {
      const unsigned some = reach >> i & 0xFF;
      store(next, _mm_cvtsi128_si64(_mm_shuffle_epi8(eight(load(values + at + i)), eight(kShuffles.gather[some]))));
      next += std::popcount(some);
    }
  }
  return next - kept;
}

TL_AVX2 void merge(const Byte* bits, size_t count, Byte base, const Byte* kept, Byte* values) {
  const __m128i bases = _mm_set1_epi8(static_cast<char>(base));
  for (size_t at = 0; at < count; at += 8) {
    const unsigned some = *bits++;
    const __m128i order = eight(kShuffles.scatter[some]);
    store(values + at, _mm_cvtsi128_si64(_mm_blendv_epi8(_mm_shuffle_epi8(eight(load(kept)), order), bases, order)));
    kept += std::popcount(some);
  }
}

constexpr SampleKernels kKernels{"AVX2", fold, unfold, find, look_up, put_planes, add_planes, split, merge, count_bits};

}  // namespace avx2

namespace avx512 {

// GFNI turns each eight bytes on their side, and a permutation brings the rows of one plane together.
struct Turns {
  std::array<Byte, 64> reverse{};
  std::array<Byte, 64> to_planes{};
  std::array<Byte, 64> from_planes{};

  constexpr Turns() {
    for (Byte i = 0; i < 64; ++i) {
      reverse[i] = i ^ 7;
      to_planes[i] = i % 8 * 8 + i / 8;
      from_planes[i] = (7 - i % 8) * 8 + i / 8;
    }
  }
};
constexpr Turns kTurns;

TL_AVX512 inline __m512i turn(__m512i bytes) {
  return _mm512_gf2p8affine_epi64_epi8(_mm512_set1_epi64(static_cast<long long>(kDiagonal)), bytes, 0);
}

TL_AVX512 void fold(const Byte* samples, size_t size, Byte* values) {
  const __m512i matrix = _mm512_set1_epi64(static_cast<long long>(0x808182848890A0C0));
  for (size_t at = 0; at < size; at += kSampleGroup)
    _mm512_storeu_si512(values + at, _mm512_gf2p8affine_epi64_epi8(_mm512_loadu_si512(samples + at), matrix, 0));
}

TL_AVX512 void unfold(const Byte* values, size_t size, Byte* samples) {
  const __m512i matrix = _mm512_set1_epi64(0x0305091121418101);
  for (size_t at = 0; at < size; at += kSampleGroup)
    _mm512_storeu_si512(samples + at, _mm512_gf2p8affine_epi64_epi8(_mm512_loadu_si512(values + at), matrix, 0));
}

TL_AVX512 void put_planes(const Byte* values, size_t size, int planes, Byte* to) {
  const __m512i reverse = _mm512_loadu_si512(kTurns.reverse.data());
  const __m512i order = _mm512_loadu_si512(kTurns.to_planes.data());
  for (size_t at = 0; at < size; at += kSampleGroup, to += 8 * planes) {
    const __m512i turned = turn(_mm512_shuffle_epi8(_mm512_loadu_si512(values + at), reverse));
    _mm512_mask_storeu_epi8(to, (Word{1} << 8 * planes) - 1, _mm512_permutexvar_epi8(order, turned));
  }
}

TL_AVX512 void add_planes(const Byte* from, size_t size, int planes, Byte* values) {
  const __m512i order = _mm512_loadu_si512(kTurns.from_planes.data());
  for (size_t at = 0; at < size; at += kSampleGroup, from += 8 * planes) {
    const __m512i low =
        turn(_mm512_permutexvar_epi8(order, _mm512_maskz_loadu_epi8((Word{1} << 8 * planes) - 1, from)));
    _mm512_storeu_si512(values + at, _mm512_or_si512(_mm512_loadu_si512(values + at), low));
  }
}

TL_AVX512 size_t split(const Byte* values, size_t count, Byte limit, Byte* bits, Byte* kept) {
  const __m512i limits = _mm512_set1_epi8(static_cast<char>(limit));
  Byte* next = kept;
  for (size_t at = 0; at < count; at += kSampleGroup) {
    const __m512i group = _mm512_loadu_si512(values + at);
    const Word reach = _mm512_cmpge_epu8_mask(group, limits);
    store(bits + at / 8, reach);
    _mm512_storeu_si512(next, _mm512_mask_compress_epi8(group, reach, group));
    next += std::popcount(reach);
  }
  return next - kept;
}

TL_AVX512 void merge(const Byte* bits, size_t count, Byte base, const Byte* kept, Byte* values) {
  const __m512i bases = _mm512_set1_epi8(static_cast<char>(base));
  for (size_t at = 0; at < count; at += kSampleGroup) {
    const Word some = load(bits + at / 8);
    _mm512_storeu_si512(values + at, _mm512_mask_expand_epi8(bases, some, _mm512_loadu_si512(kept)));
    kept += std::popcount(some);
  }
}

constexpr SampleKernels kKernels{"AVX-512",  fold,       unfold, avx2::find, avx2::look_up,
                                 put_planes, add_planes, split,  merge,      avx2::count_bits};

}  // namespace avx512
}  // namespace
}  // namespace sample_loops

std::vector<const SampleKernels*> usable_sample_kernels() {
  std::vector<const SampleKernels*> usable;
  const bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("popcnt");
  if (has_avx2 && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vbmi") &&
      __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("gfni"))
    usable.push_back(&sample_loops::avx512::kKernels);
  if (has_avx2) usable.push_back(&sample_loops::avx2::kKernels);
  usable.push_back(&sample_loops::plain::kKernels);
  return usable;
}

}  // namespace tidelock
