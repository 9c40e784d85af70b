// Times a connection's round trip from within its own messages, so that all their queueing counts. As in TCP, each side
// stamps what it sends and echoes the oldest stamp that it has not yet answered. It adds the time for which it kept
// that, so the two clocks need not agree.
#pragma once

#include <algorithm>
#include <optional>

#include "core/moving_average.hpp"

namespace tidelock {

class RoundTrip {
 public:
  struct Stamps {
    std::uint64_t sent_ns = 0;
    std::optional<std::uint64_t> echo_ns;
  };

  Stamps stamp(Time now) {
    const auto offset = std::exchange(peer_offset_ns_, std::nullopt);
    return {ns_of(now), offset ? std::optional(ns_of(now) + *offset) : std::nullopt};
  }

  void hear(const Stamps& stamps, Time now) {
    if (!peer_offset_ns_) peer_offset_ns_ = stamps.sent_ns - ns_of(now);
    if (!stamps.echo_ns) return;
    const Duration took = std::clamp<Duration>(Duration(ns_of(now) - *stamps.echo_ns), 0ns, 1min);
    least_ = std::min(least_.value_or(took), took);
    // One long wait among a thousand short ones may be most of the time.
    const Duration since = now - std::exchange(timed_at_, now);
    average_s_.add(to_seconds(took), std::min(since, std::max<Duration>(took, kLongestStep)));
  }

  Duration average() const { return from_seconds(average_s_.value()); }
  Duration least() const { return least_.value_or(0ns); }
  void forget_least() { least_.reset(); }

 private:
  static constexpr Duration kLongestStep = 50ms;

  static std::uint64_t ns_of(Time time) { return static_cast<std::uint64_t>(time.count()); }

  std::optional<std::uint64_t> peer_offset_ns_;  // Unsigned, so that nonsense from a peer wraps harmlessly.
  std::optional<Duration> least_;
  Time timed_at_ = -kNever / 2;
  MovingAverage average_s_{150ms};
};

}  // namespace tidelock
