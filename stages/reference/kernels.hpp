// The arithmetic of noise and mix, compiled once for each instruction set.
#pragma once

#include <array>
#include <tidelock/stage.hpp>

namespace tidelock::reference {

using Word = std::uint32_t;
inline constexpr std::size_t kPageWords = 1024;

struct alignas(64) Page {
  std::array<Word, kPageWords> words;
};

constexpr Word hash(Word x) {
  x = (x ^ (x >> 16)) * 0x7FEB352D;
  x = (x ^ (x >> 15)) * 0x846CA68B;
  return x ^ (x >> 16);
}

struct Kernels {
  const char* name;
  void (*noise)(Word key, std::span<std::byte> frame);
  void (*mix)(Page& page, const Step& step, Word work);
};

// Those that this processor can run, fastest first. All give the same bytes.
const std::vector<Kernels>& usable_kernels();

}  // namespace tidelock::reference
