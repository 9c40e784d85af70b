// The simulator's only source of chance. The standard library's distributions differ from one implementation to the
// next, and a seed has to mean the same run everywhere.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "core/error.hpp"
#include "core/types.hpp"

namespace tidelock::sim {

// SplitMix64's finalizer: every bit of the input moves every bit of the output.
constexpr std::uint64_t scramble(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xBF58476D1CE4E5B9;
  x = (x ^ (x >> 27)) * 0x94D049BB133111EB;
  return x ^ (x >> 31);
}

// Draw at most once in an expression: C++ does not fix the order of operands and arguments.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(scramble(seed)) {}

  std::uint64_t next() { return scramble(state_ += 0x9E3779B97F4A7C15); }
  bool chance(double probability) { return static_cast<double>(next() >> 11) * 0x1p-53 < probability; }

  std::uint64_t below(std::uint64_t limit) {
    TL_ASSERT(limit > 0);
    return static_cast<std::uint64_t>(static_cast<__uint128_t>(next()) * limit >> 64);
  }
  // Both ends included.
  std::uint64_t between(std::uint64_t low, std::uint64_t high) {
    TL_ASSERT(low <= high);
    return low + below(high - low + 1);
  }
  Duration between(Duration low, Duration high) { return low + Duration(between(0, (high - low).count())); }

  // Every power of two in the range is equally likely, so small values get as much attention as large ones.
  std::uint64_t any_scale(std::uint64_t low, std::uint64_t high) {
    TL_ASSERT(low > 0);
    const auto octave = std::uint64_t{1} << (between(std::bit_width(low), std::bit_width(high)) - 1);
    return between(std::max(low, octave), std::min(high, 2 * octave - 1));
  }
  Duration any_scale(Duration low, Duration high) { return Duration(any_scale(low.count(), high.count())); }

  template <class Items>
  auto& pick(Items& items) {
    return items[below(std::size(items))];
  }

 private:
  std::uint64_t state_;
};

}  // namespace tidelock::sim
