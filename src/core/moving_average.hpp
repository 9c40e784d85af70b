#pragma once

#include "core/types.hpp"

namespace tidelock {

// An average over time, in which a sample counts for as long as it held, and then fades.
class MovingAverage {
 public:
  explicit MovingAverage(Duration memory) : memory_(memory) {}

  void add(double sample, Duration held) {
    const double share = to_seconds(held) / to_seconds(held + memory_);
    sum_ += share * (sample - sum_);
    weight_ += share * (1 - weight_);
  }
  double value() const { return weight_ > 0 ? sum_ / weight_ : 0; }

 private:
  Duration memory_;
  double sum_ = 0;
  double weight_ = 0;
};

}  // namespace tidelock
