#pragma once

#include <algorithm>
#include <cmath>

#include "clock/gauge.hpp"

namespace tidelock {

// How much more than its measured capacity a node claims, while its links can make up the difference.
//
// On a real machine every node is slow now and then, and a floor that followed each dip would always be at somebody's
// worst. So a node holds the others back only as its backlog grows. A backlog that lasts counts for more than a passing
// one, so a node that is simply slow brings the floor down before its links are far from the middle.
// Deeper links can make up for more.
class Leeway {
 public:
  double factor(const LinkReading& links, Duration elapsed) {
    if (links.links == 0) return 1;
    const double backlog = links.pull / links.links;
    const double used = (backlog + kLastingWeight * lasting_) / kMostBacklog;
    lasting_ += std::min(1.0, to_seconds(elapsed) / kLastingS) * (std::max(0.0, backlog) - lasting_);
    const double left = std::clamp(1 - used, 0.0, 1.0);
    const double depth = links.bounds / links.links / kShallowBound;
    return (1 + kMostExtra * left) * (depth > 1 ? std::pow(depth, left) : 1);
  }

 private:
  static constexpr double kMostExtra = 0.3;
  static constexpr double kShallowBound = 4096;
  static constexpr double kMostBacklog = 1.5;
  static constexpr double kLastingWeight = 5;
  static constexpr double kLastingS = 0.6;  // Long chains settle soonest at about this; see the journal.

  double lasting_ = 0;
};

}  // namespace tidelock
