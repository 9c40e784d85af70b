// For stages of your own that must know the time, or ask for dumps. It is installed as <tidelock/radio/events.hpp>.
#pragma once

#include <chrono>
#include <cmath>
#include <tidelock/stage.hpp>

namespace tidelock::radio {

// When the voltages that a node has in each round were sampled. `correlator` gives it to a stage that lists
// SampleClock::parameter().
struct SampleClock {
  using Utc = std::chrono::sys_time<std::chrono::nanoseconds>;

  double start = 0;    // The antennas' round 0, in whole seconds since 1970.
  double first_s = 0;  // From then to the first sample of the node's round 0. It is negative, since links delay.
  double round_s = 0;
  double leap_s = 1e9;  // From `start` to the next leap second.

  static Parameter parameter() { return {"clock", Kind::reals}; }
  static SampleClock from(const Setup& setup) {
    const auto& values = setup.get<std::vector<double>>("clock");
    return {values.at(0), values.at(1), values.at(2), values.at(3)};
  }

  double seconds(Round round) const { return first_s + static_cast<double>(round) * round_s; }  // Since `start`.
  Utc utc(Round round) const {
    const double since = seconds(round) - (seconds(round) >= leap_s ? 1 : 0);
    return Utc(std::chrono::seconds(std::llround(start)) + std::chrono::nanoseconds(std::llround(since * 1e9)));
  }
};

// What a trigger stage writes in each round. The voltages are wanted from `before_s` before the round's first sample
// until `after_s` after it. If neither is positive, there is no event.
struct Event {
  float before_s = 0;
  float after_s = 0;
  float score = 0;  // These two are only noted beside the dump.
  float detail = 0;

  bool has_happened() const { return before_s > 0 || after_s > 0; }
};

}  // namespace tidelock::radio
