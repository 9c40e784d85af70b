// How far the sampling of a run's feeds has got.
#pragma once

#include <algorithm>
#include <set>

#include <tidelock/stage.hpp>

namespace tidelock {

// A feed may lag, and its flags may be logged ahead of their time, but its samples cannot be. So the present is the
// nearest end of a feed that is not behind any other's samples.
class PresentRound {
 public:
  void add_feed(Round logged, Round flagged) {
    sampled_ = std::max(sampled_, logged - std::min(logged, flagged));
    ends_.insert(logged);
  }
  Round get() const { return *ends_.lower_bound(sampled_); }

 private:
  Round sampled_ = 0;
  std::set<Round> ends_ = {0};
};

}  // namespace tidelock
