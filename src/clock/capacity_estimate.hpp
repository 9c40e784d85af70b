#pragma once

#include <algorithm>
#include <cstdlib>

#include "core/types.hpp"

namespace tidelock {

// How fast a node could run if it never had to wait.
//
// It leans towards hope. Too high an estimate costs some stalls nearby, but too low a one slows the whole graph, and
// among 900 nodes there is always one that has just lost its core for a while. So it learns slowly, unless the
// evidence of a change is steady.
class CapacityEstimate {
 public:
  void note(Round rounds, Duration took) {
    const double sample_s = std::max(to_seconds(took), 1e-9) / static_cast<double>(rounds);
    cost_s_ = std::min(cost_s_, kSurprise * sample_s);
    const int side = (sample_s > kChange * cost_s_ ? 1 : 0) - (sample_s * kChange < cost_s_ ? 1 : 0);
    streak_ = side * streak_ > 0 ? std::clamp(streak_ + side, -kStreak, kStreak) : side;
    const double learning = std::abs(streak_) == kStreak ? kQuickLearning : kSlowLearning;
    cost_s_ += learning * (std::min(sample_s, kSurprise * cost_s_) - cost_s_);
    if (turns_ < kColdTurns && ++turns_ < kColdTurns) cost_s_ = std::min(cost_s_, sample_s);
  }

  // 0 until it knows.
  double rounds_per_s() const { return turns_ < kColdTurns ? 0 : 1 / cost_s_; }

 private:
  static constexpr double kSlowLearning = 1.0 / 64;  // For each turn.
  static constexpr double kQuickLearning = 1.0 / 8;
  static constexpr int kStreak = 8;  // So many turns in a row, all off by kChange on the same side, are not noise.
  static constexpr double kChange = 1.1;
  static constexpr double kSurprise = 2;  // One turn is never believed to be slower than this times the usual.
  static constexpr int kColdTurns = 4;    // These fault pages in.

  double cost_s_ = 1e9;
  int streak_ = 0;  // Negative for faster turns.
  int turns_ = 0;
};

}  // namespace tidelock
