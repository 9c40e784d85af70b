// How long a tick is, and so how deep a link must be for a clock to steer it.
#pragma once

#include <algorithm>

#include "core/types.hpp"

namespace tidelock {

inline constexpr Duration kShortestTick = 200us;  // A wake-up takes about a fiftieth of that.
inline constexpr Duration kLongestTick = 4ms;  // Unless a round takes longer, or the links and the latency allow more.
inline constexpr double kTicksPerSlack = 8;    // Where that is between the two.

// The nodes that share a core share its wake-ups.
inline double shortest_tick_s(double nodes_per_core) {
  return std::max(1.0, nodes_per_core) * to_seconds(kShortestTick);
}

inline constexpr double kTicksToSteer = 4;
// The fewest that a link rests with.
inline double frames_to_steer(double rate) { return kTicksToSteer * std::max(1.0, rate * to_seconds(kLongestTick)); }

// The occupancy that a link is steered towards. A schedule wants it to hold `scheduled` frames; see rest.hpp.
// To fill a deep one half way would make its reader late, so there it gets only the few ticks that it
// needs.
inline double resting_frames(std::uint32_t scheduled, std::uint32_t bound, double scheduled_rate) {
  const double half = bound / 2.0;
  if (scheduled_rate == 0) return half;
  const double margin = std::min(half, frames_to_steer(scheduled_rate));
  return std::clamp<double>(scheduled, margin, bound - margin);
}

// A link is centred while it is within a quarter of its bound of half full. That quarter has to hold a tick of each
// end, the frames and credits that are on the wire, and what piles up while one end has a hiccup.
inline double bound_to_steer(double rate, Duration round_trip, Duration hiccup, double nodes_per_core) {
  return 4 * (std::max(2.0, 2 * rate * shortest_tick_s(nodes_per_core)) + rate * to_seconds(round_trip + hiccup));
}

}  // namespace tidelock
