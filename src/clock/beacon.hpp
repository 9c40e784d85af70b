#pragma once

#include <bit>
#include <cstdint>

#include "core/types.hpp"

namespace tidelock {

// The slowest capacity that a node has heard of. It rides on frames and credits, from neighbour to neighbour, and ages
// on the way, so that the memory of a node that is no longer slow dies out.
struct Beacon {
  float capacity = 0;  // Rounds per second; 0 for none.
  std::uint32_t age_us = 0;

  // One word, so that it can be handed over atomically.
  std::uint64_t pack() const { return std::bit_cast<std::uint64_t>(*this); }
  static Beacon unpack(std::uint64_t word) { return std::bit_cast<Beacon>(word); }

  // The one to believe.
  static Beacon slower(Beacon a, Beacon b) {
    if (!(a.capacity > 0) || !(b.capacity > 0)) return a.capacity > 0 ? a : b;
    return a.capacity < b.capacity || (a.capacity == b.capacity && a.age_us < b.age_us) ? a : b;
  }
};

}  // namespace tidelock
