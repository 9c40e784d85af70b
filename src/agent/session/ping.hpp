// The messages of the echo lane.
#pragma once

#include "core/fields.hpp"
#include "core/machine.hpp"

namespace tidelock {

// Only that agent answers, so one whose address leads to another counts as out of reach.
struct Ping {
  static constexpr std::uint8_t kType = 0;
  Incarnation to = 0;
  std::string padding;
  bool asks_of_large_packets = false;  // Whether they pass between that agent and anybody.
  TL_FIELDS(to, padding, asks_of_large_packets)
};

// The type of a ping's empty answer, in place of 0, if they have passed lately.
constexpr std::uint8_t kLargePacketsPass = 3;

// Asks for a ping of that size to a third machine. See member_timer.hpp.
struct AskTrial {
  static constexpr std::uint8_t kType = 1;
  MachineId peer = 0;
  std::uint64_t bytes = 0;
  TL_FIELDS(peer, bytes)
};

struct TrialResult {
  static constexpr std::uint8_t kType = 2;
  bool is_slow = false;
  TL_FIELDS(is_slow)
};

}  // namespace tidelock
