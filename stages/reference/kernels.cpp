#include "kernels.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

// Everything here must be inlined into an entry point, since that is where it gets its instruction set.
#define INLINED [[gnu::always_inline]] inline
#define UNROLLED _Pragma("GCC unroll 8")

namespace tidelock::reference {
namespace {

static_assert(std::endian::native == std::endian::little, "frames are little-endian words");

using Words4 [[gnu::vector_size(16), gnu::may_alias]] = Word;
using Words8 [[gnu::vector_size(32), gnu::may_alias]] = Word;
using Words16 [[gnu::vector_size(64), gnu::may_alias]] = Word;

template <class T>
INLINED void stir(T& state, const T& value) {
  state = (state << 5 | state >> 27) * 0x9E3779B1 + value;
}

INLINED void noise(Word key, std::span<std::byte> frame) {
  for (std::size_t at = 0; at + sizeof(Word) <= frame.size(); at += sizeof(Word), key += 0x9E3779B9) {
    const Word word = hash(key);
    std::memcpy(frame.data() + at, &word, sizeof(Word));
  }
}

// Meanwhile it asks for the words `ahead`, which are probably in another core's cache.
INLINED void stir_in(Word* __restrict state, const Word* __restrict words, std::size_t count, const Word* ahead) {
  constexpr std::size_t kLineWords = 16;
  std::size_t j = 0;
  for (; j + kLineWords <= count; j += kLineWords) {
    __builtin_prefetch(ahead + j, 0, 2);
    _Pragma("GCC unroll 1") for (std::size_t k = j; k < j + kLineWords; ++k) stir(state[k], words[k]);
  }
  for (; j < count; ++j) stir(state[j], words[j]);
}

// For frames of any size: one pass over the page for each input, each unit of work and each port.
INLINED void mix_in_passes(Page& page, const Step& step, Word work) {
  Word* __restrict state = page.words.data();
  for (std::size_t i = 0; i < step.inputs.size(); ++i) {
    const auto words = step.inputs[i].as<Word>();
    const auto next = step.inputs[std::min(i + 1, step.inputs.size() - 1)].as<Word>();
    for (std::size_t start = 0; start < words.size(); start += kPageWords) {
      const Word* ahead = start < next.size() ? &next[start] : &words[start];
      stir_in(state, &words[start], std::min(kPageWords, words.size() - start), ahead);
    }
  }
  for (Word pass = 0; pass < work; ++pass) {
    for (Word j = 0; j < kPageWords; ++j) stir(state[j], j);
  }
  for (std::size_t port = 0; port < step.ports.size(); ++port) {
    const auto words = step.ports[port].as<Word>();
    for (std::size_t start = 0; start < words.size(); start += kPageWords) {
      const std::size_t count = std::min(kPageWords, words.size() - start);
      const auto added = static_cast<Word>(port + start / kPageWords);
      for (std::size_t j = 0; j < count; ++j) words[start + j] = state[j] + added;
    }
  }
}

// For frames of whole pages and no extra work: a strip of the page stays in registers from the first input to the last
// port, so every byte is touched once. Eight registers are enough to hide the latency of a multiplication.
template <class Vector>
INLINED void mix_in_registers(Page& page, const Step& step) {
  constexpr std::size_t kStrip = 8;
  constexpr std::size_t kPageVectors = sizeof(Page) / sizeof(Vector);
  auto* state = reinterpret_cast<Vector*>(page.words.data());
  for (std::size_t first = 0; first < kPageVectors; first += kStrip) {
    Vector strip[kStrip];
    UNROLLED for (std::size_t i = 0; i < kStrip; ++i) strip[i] = state[first + i];
    for (const InputFrame input : step.inputs) {
      const auto* from = reinterpret_cast<const Vector*>(input.data);
      for (std::size_t at = first; at < input.size / sizeof(Vector); at += kPageVectors) {
        UNROLLED for (std::size_t i = 0; i < kStrip; ++i) stir(strip[i], from[at + i]);
      }
    }
    UNROLLED for (std::size_t i = 0; i < kStrip; ++i) state[first + i] = strip[i];
    for (std::size_t index = 0; index < step.ports.size(); ++index) {
      const PortFrame port = step.ports[index];
      auto* to = reinterpret_cast<Vector*>(port.data);
      auto added = static_cast<Word>(index);
      for (std::size_t at = first; at < port.size / sizeof(Vector); at += kPageVectors, ++added) {
        UNROLLED for (std::size_t i = 0; i < kStrip; ++i) to[at + i] = strip[i] + added;
      }
    }
  }
}

template <class Vector>
INLINED void mix(Page& page, const Step& step, Word work) {
  std::size_t ragged = 0;
  for (const InputFrame& input : step.inputs) ragged |= input.size % sizeof(Page);
  for (const PortFrame& port : step.ports) ragged |= port.size % sizeof(Page);
  constexpr std::size_t kMostStreams = 8;  // The processor cannot fetch ahead in many frames at once.
  if (ragged == 0 && work == 0 && step.inputs.size() <= kMostStreams) return mix_in_registers<Vector>(page, step);
  mix_in_passes(page, step, work);
}

void noise_baseline(Word key, std::span<std::byte> frame) { noise(key, frame); }
void mix_baseline(Page& page, const Step& step, Word work) { mix<Words4>(page, step, work); }

#ifdef __x86_64__
[[gnu::target("avx2")]] void noise_avx2(Word key, std::span<std::byte> frame) { noise(key, frame); }
[[gnu::target("avx2")]] void mix_avx2(Page& page, const Step& step, Word work) { mix<Words8>(page, step, work); }
[[gnu::target("avx512f")]] void noise_avx512(Word key, std::span<std::byte> frame) { noise(key, frame); }
[[gnu::target("avx512f")]] void mix_avx512(Page& page, const Step& step, Word work) { mix<Words16>(page, step, work); }
#endif

}  // namespace

const std::vector<Kernels>& usable_kernels() {
  static const std::vector<Kernels> kUsable = [] {
    std::vector<Kernels> usable;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512f")) usable.push_back({"avx512", noise_avx512, mix_avx512});
    if (__builtin_cpu_supports("avx2")) usable.push_back({"avx2", noise_avx2, mix_avx2});
#endif
    usable.push_back({"baseline", noise_baseline, mix_baseline});
    return usable;
  }();
  return kUsable;
}

}  // namespace tidelock::reference
