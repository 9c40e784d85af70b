#pragma once

#include <map>
#include <string>

#include "core/fields.hpp"
#include "core/types.hpp"

namespace tidelock {

enum class Pacing : std::uint8_t {
  elastic,  // A node runs the rounds that are due on its own clock.
  greedy,   // A node runs whenever it can.
  barrier,  // No node starts a round until all have finished the one before.
};

// What steers an elastic clock.
enum class Law : std::uint8_t {
  floor,         // The slowest capacity heard of, plus a term in proportion to the occupancy error.
  proportional,  // The node's own capacity, plus that term: bittide's hardware.
  integral,      // And the error's integral: PI.
  reframing,     // Proportional, and now and then the correction is made permanent, so that the links can recentre.
};

inline const std::map<std::string, Pacing> kPacings{
    {"elastic", Pacing::elastic}, {"greedy", Pacing::greedy}, {"barrier", Pacing::barrier}};
inline const std::map<std::string, Law> kLaws{
    {"floor", Law::floor}, {"proportional", Law::proportional}, {"pi", Law::integral}, {"reframing", Law::reframing}};

// How a run keeps time. None of it can change a byte.
struct ClockSettings {
  Pacing pacing = Pacing::elastic;
  double rate = 0;  // The schedule, in rounds per second; 0 for none.
  Law law = Law::floor;
  TL_FIELDS(pacing, rate, law)
  bool operator==(const ClockSettings&) const = default;
};

}  // namespace tidelock
