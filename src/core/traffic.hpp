// What an agent is told of its machine's connections and cores, to measure them by. See agent/meter.hpp.
#pragma once

#include <cstdint>

#include "core/types.hpp"

namespace tidelock {

inline constexpr Duration kTrafficPeriod = 100ms;  // From one reading to the next.

inline constexpr int kReadingsHeldUp = 6;  // A flow that comes in bursts counts as held up between them too.

// One direction of one connection, since the last reading.
struct Passage {
  std::uint64_t bytes = 0;  // That arrived.
  bool is_held_up = false;  // Its sender has lately had bytes queued for a whole period.
};

struct Traffic {
  std::uint64_t peer = 0;  // The same for all connections to one machine.
  Passage in;
  Passage out;
};

// Of the cores that an agent may use, whoever else uses them. The times count from any start.
struct CoreTimes {
  double cores = 0;  // 0 if that is not known.
  double quota = 0;  // Of its control group; no more than `cores`.
  double busy_s = 0;
  double stolen_s = 0;  // By the host of a virtual machine.
};

}  // namespace tidelock
