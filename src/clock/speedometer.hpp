#pragma once

#include "core/types.hpp"

namespace tidelock {

// A node's rate as a bystander measures it, which is also right for a node that is frozen or has no clock.
class Speedometer {
 public:
  void note(Round round, Time now) {
    const double elapsed_s = to_seconds(now - at_);
    if (round >= round_ && now - at_ < kWindow) return;
    if (round == round_) {
      // A node that runs a few rounds a second has not stopped until it has missed one.
      if (rate_ * elapsed_s > 2) rate_ = 0;
      return;
    }
    if (round > round_) rate_ = static_cast<double>(round - round_) / elapsed_s;  // Not a rewind, or the first look.
    round_ = round;
    at_ = now;
  }

  float rate() const { return static_cast<float>(rate_); }

 private:
  static constexpr Duration kWindow = 45ms;

  Round round_ = kForever;
  Time at_{};
  double rate_ = 0;
};

}  // namespace tidelock
