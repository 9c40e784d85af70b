// What a node's clock was doing at its last tick, for status.
#pragma once

#include <cstdint>

namespace tidelock {

enum class Steering : std::uint8_t {
  starting,
  // It steers.
  by_schedule,
  by_feeds,
  by_slowest,
  // It would, but the tick stalled.
  held_up,
  // It coasts.
  no_clock,
  in_branch,
  too_fast,
  crowded,
  no_room,
  replaying,
};

constexpr bool steers(Steering state) { return state >= Steering::by_schedule && state <= Steering::by_slowest; }

constexpr const char* explain(Steering state) {
  switch (state) {
    case Steering::by_schedule: return "keeps to the schedule";
    case Steering::by_feeds: return "keeps just behind the latest feed";
    case Steering::by_slowest: return "keeps just under the slowest node's speed";
    case Steering::held_up: return "is held up by an empty or full link or log";
    case Steering::no_clock: return "is off, since the pacing is not elastic";
    case Steering::in_branch: return "is left to the reader of its branch, on a crowded machine";
    case Steering::too_fast: return "coasts: it may run so fast that its links would fill within two ticks";
    case Steering::crowded: return "coasts: too many nodes share each core to tick often enough for their bounds";
    case Steering::no_room: return "coasts: the bound leaves no room beyond the round trip";
    case Steering::replaying: return "coasts: its node is running rounds again, as fast as it can";
    default: return "has not yet measured its node";
  }
}

}  // namespace tidelock
