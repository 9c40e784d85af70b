// How far behind the schedule to run a graph, so that its feeds' frames are there when they are due.
//
// An antenna has a clock of its own, which nothing can steer, and its frames are acknowledged late and in bursts. A
// graph that ran each as it came would have empty links and no slack. So, like a player of streamed sound, it keeps
// just behind the latest that its feeds have been lately. This looks at the feeds alone and never at the graph, so it
// is in no loop and cannot ring.
#pragma once

#include <algorithm>
#include <utility>

#include "core/types.hpp"

namespace tidelock {

class FeedLag {
 public:
  // `lateness` is how long ago the first round that is not yet acknowledged was due. Frames are kept waiting for at
  // most `allowance`. A feed that varies by more has stopped, or has another rate, and the graph must not wait with it.
  void note(Duration lateness, Duration allowance, Time now) {
    allowance = std::min(allowance, kWindow / 2);
    watched_since_ = std::min(watched_since_, now);
    if (now - window_began_ >= kWindow) {
      least_before_ = std::exchange(least_, kNever);
      window_began_ = now;
    }
    least_ = std::min(least_, lateness);
    const Duration most = std::min(least_, least_before_) + allowance;
    lag_ -= (now - std::exchange(noted_at_, now)) / kForgetting;
    const bool steady = lateness <= most && now - watched_since_ > allowance;  // One burst is not a feed.
    if (steady) lag_ = std::max(lag_, lateness);
    lag_ = std::max(0ns, std::min(lag_, most));
  }

  Duration lag() const { return lag_; }

 private:
  static constexpr Duration kWindow = 1s;
  static constexpr int kForgetting = 50;  // The graph then runs 2% fast.

  Duration lag_{};
  Duration least_ = kNever;  // Lateness in this window, and in the one before.
  Duration least_before_ = kNever;
  Time watched_since_ = kNever;
  Time window_began_{};
  Time noted_at_{};
};

}  // namespace tidelock
