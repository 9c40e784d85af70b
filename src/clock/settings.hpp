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

inline const std::map<std::string, Pacing> kPacings{
    {"elastic", Pacing::elastic}, {"greedy", Pacing::greedy}, {"barrier", Pacing::barrier}};

// How a run keeps time. None of it can change a byte.
struct ClockSettings {
  Pacing pacing = Pacing::elastic;
  double rate = 0;               // The schedule, in rounds per second; 0 for none.
  std::uint32_t latency_ms = 0;  // From a feed to the reader; see rest.hpp. With 0, each link rests at its delay.
  TL_FIELDS(pacing, rate, latency_ms)
  bool operator==(const ClockSettings&) const = default;
};

}  // namespace tidelock
