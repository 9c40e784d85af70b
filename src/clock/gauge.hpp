// How far one link is from where it should rest, as one of its ends should see it.
//
// The writer counts the frames and credits that are on the wire, and the reader does not. Left alone, the writer would
// always think itself too fast and the reader itself too, and the whole graph would slow down. So the two swap what
// they see, and each takes half of the usual difference: what one is told to give up, the other is told to gain.
#pragma once

#include <algorithm>

#include "clock/beacon.hpp"

namespace tidelock {

// The sum of a node's gauges.
struct LinkReading {
  int links = 0;
  double pull = 0;  // Each link adds from about -1, "wait for me", to 1, "I am waiting for you".
  double bounds = 0;
  double in_flight = 0;                                    // The most frames' worth of round trip on any link.
  double free_slack = std::numeric_limits<double>::max();  // The least that any link can gain or lose beyond its own.
  Floor heard;
};

class Gauge {
 public:
  enum class End { writer = -1, reader = 1 };

  Gauge(End end, std::uint32_t bound, double resting_frames)
      : sign_(static_cast<float>(end)),
        bound_(static_cast<float>(bound)),
        rest_(static_cast<float>(resting_frames / bound)) {}

  void read(std::uint32_t occupancy, Beacon heard, LinkReading& sum) {
    fill_ = static_cast<float>(occupancy) / bound_;
    if (heard.capacity > 0) gap_ += kLearning * (static_cast<float>(heard.fill) / kFull - fill_ - gap_);
    position_ = sum.links++;
    sum.pull += sign_ * (2 * (fill_ - rest_) + gap_);
    const double in_flight = std::max(0.0F, sign_ * gap_ * bound_);
    sum.in_flight = std::max(sum.in_flight, in_flight);
    sum.free_slack = std::min(sum.free_slack, (bound_ - in_flight) / 2);
    sum.bounds += bound_;
    sum.heard.add(heard, position_);
  }

  // What to send to the other end.
  Beacon stamp(const Floor& floor) const {
    const Beacon news = floor.news_for(position_);
    return {news.capacity, news.age, static_cast<std::uint16_t>(fill_ * kFull)};
  }

 private:
  static constexpr float kFull = UINT16_MAX;
  static constexpr float kLearning = 1.0F / 64;  // For each tick: far slower than the law, so that they do not fight.

  float sign_;
  float bound_;
  float rest_;
  int position_ = 0;  // Among its node's gauges.
  float fill_ = 0.5F;
  float gap_ = 0;  // How much fuller the link usually looks from the other end.
};

}  // namespace tidelock
