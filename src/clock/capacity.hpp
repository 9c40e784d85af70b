#pragma once

#include <algorithm>

#include "core/types.hpp"

namespace tidelock {

// How fast a node could run if it never had to wait.
//
// It leans towards hope. Too high an estimate costs some stalls nearby, but too low a one slows the whole graph, and
// among 900 nodes there is always one that has just lost its core for a while.
class Capacity {
 public:
  void note(Round rounds, Duration took) {
    const double sample_s = std::max(to_seconds(took), 1e-9) / static_cast<double>(rounds);
    cost_s_ = std::min(cost_s_, kSurprise * sample_s);
    cost_s_ += kLearning * (std::min(sample_s, kSurprise * cost_s_) - cost_s_);
    if (turns_ < kColdTurns && ++turns_ < kColdTurns) cost_s_ = std::min(cost_s_, sample_s);
  }

  // 0 until it knows.
  double rounds_per_s() const { return turns_ < kColdTurns ? 0 : 1 / cost_s_; }

 private:
  static constexpr double kLearning = 1.0 / 16;  // For each turn.
  static constexpr double kSurprise = 2;         // One turn is never believed to be slower than this times the usual.
  static constexpr int kColdTurns = 4;           // These fault pages in.

  double cost_s_ = 1e9;
  int turns_ = 0;
};

}  // namespace tidelock
