#pragma once

#include <bit>
#include <cstdint>
#include <utility>

#include "core/types.hpp"

namespace tidelock {

// What a clock tells its neighbour, on the back of frames and credits.
struct Beacon {
  using Age = std::chrono::duration<std::uint16_t, std::ratio<1, 100'000>>;
  static constexpr Duration kDoubling = 150ms;

  // The slowest capacity that the sender has heard of, in rounds per second; 0 for none. It passes from neighbour to
  // neighbour and ages on the way, so that the memory of a node that is no longer slow dies out.
  float capacity = 0;
  Age age{};
  std::uint16_t fill = 0;  // How full the link looked to the sender; see Gauge.

  // One word, so that it can be handed over atomically.
  std::uint64_t pack() const { return std::bit_cast<std::uint64_t>(*this); }
  static Beacon unpack(std::uint64_t word) { return std::bit_cast<Beacon>(word); }

  // The rate that it allows. Old news fades instead of ending: it hides all higher capacities while it lasts, so at a
  // sudden end far nodes would race until the next slowest had been heard of.
  double limit() const {
    if (!(capacity > 0)) return std::numeric_limits<double>::infinity();
    const double x = to_seconds(age) / to_seconds(kDoubling);
    return capacity * (1 + x * x * x * x);
  }
  Beacon aged(Duration more) const {
    return age + more < 2 * kDoubling ? Beacon{capacity, std::chrono::ceil<Age>(age + more)} : Beacon{};
  }
  static Beacon slower(Beacon a, Beacon b) { return a.limit() <= b.limit() ? a : b; }
};

// The slowest that a node knows of. The neighbour who told of it gets the next slowest back, since an echo would hide
// what that neighbour says next. Round a cycle it does come back, and then only its age ends it.
struct Floor {
  Beacon slowest;
  int link = -1;     // On which that came.
  Beacon otherwise;  // The slowest without that link.

  void add(Beacon heard, int on_link) {
    if (heard.limit() < slowest.limit()) {
      std::swap(heard, slowest);
      link = on_link;
    }
    otherwise = Beacon::slower(otherwise, heard);
  }
  Beacon news_for(int to_link) const { return to_link == link ? otherwise : slowest; }
};

}  // namespace tidelock
