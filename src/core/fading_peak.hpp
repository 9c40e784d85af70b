#pragma once

#include <algorithm>
#include <cmath>

#include "core/types.hpp"

namespace tidelock {

// The largest of the values that it has been given, each halved for every `half_life` of its age.
class FadingPeak {
 public:
  explicit FadingPeak(Duration half_life) : half_life_(half_life) {}

  void add(double value, Time now) {
    peak_ = std::max(value, at(now));
    added_at_ = now;
  }
  double at(Time now) const {
    return peak_ == 0 ? 0 : peak_ * std::exp2(-to_seconds(now - added_at_) / to_seconds(half_life_));
  }

 private:
  Duration half_life_;
  double peak_ = 0;
  Time added_at_{};
};

}  // namespace tidelock
