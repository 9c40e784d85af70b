// The time that a feed has lost while its way was slow, and has not made up.
//
// One pause is only a stumble, however long. So the feed is charged with only so much each time that its loss is worse
// than ever, and a way that goes in bursts is found by its pauses ending further and further behind.
#pragma once

#include "cluster/grace.hpp"

namespace tidelock {

class LostTime {
 public:
  // Frames that are worth `worth_s` of the schedule took so long to come.
  void note(Duration took, double worth_s, bool is_slow) {
    const Duration worth = from_seconds(std::min(worth_s, to_seconds(took + lost_)));
    lost_ = std::max(lost_ + std::min(took - worth, is_slow ? took : -took / kSlowerToForgive), 0ns);
    charged_ = std::min(lost_, charged_ + std::clamp(lost_ - worst_, 0ns, kMostForOnePause));
    worst_ = charged_ < lost_ ? std::max(worst_, lost_) : lost_;
  }

  bool is_telling() const { return 2 * lost_ >= kLongestStumble; }
  // And it is not being made up.
  bool is_too_much() const { return charged_ >= kLongestStumble && lost_ + kMostForOnePause > worst_; }

 private:
  static constexpr Duration kMostForOnePause = kLongestStumble / 3;
  static constexpr int kSlowerToForgive = 4;

  Duration lost_{};
  Duration charged_{};
  Duration worst_{};  // Since all that was lost was last charged.
};

}  // namespace tidelock
