// What a run's one figure for latency is spent on. Most goes to the frames that rest in its links; see rest.hpp.
//
// The rest goes to batches. A batch, a tick and a message each cost about the same however little they hold, so a run
// that can wait takes fewer. See journal/clocks/resting-low.md.
#pragma once

#include <algorithm>

#include "clock/settings.hpp"

namespace tidelock {

// From a frame's arrival until its node has it, and from an output's node to the reader, with the longest batches.
inline constexpr Duration kLongestInLogs = 250ms;

inline Duration time_in_links(const ClockSettings& clock) {
  const Duration latency = clock.latency_ms * 1ms;
  return std::max(latency / 2, latency - kLongestInLogs);
}

inline constexpr int kMostPeriodFactor = 4;

// A period that takes one part in so many of the time in the links, from `shortest` up to four times that.
inline Duration period_within(const ClockSettings& clock, int parts, Duration shortest) {
  return std::clamp(time_in_links(clock) / parts, shortest, kMostPeriodFactor * shortest);
}

// How many times their shortest the run's batches, ticks and messages are.
inline int period_factor(const ClockSettings& clock) {
  return static_cast<int>(
      std::clamp<std::int64_t>(kMostPeriodFactor * time_in_links(clock) / kLongestInLogs, 1, kMostPeriodFactor));
}

}  // namespace tidelock
