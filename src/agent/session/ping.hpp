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
  TL_FIELDS(to, padding)
};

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
