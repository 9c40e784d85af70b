// Which way an antenna's two linear feeds point.
#pragma once

#include <string>

namespace tidelock::radio {

// From north through east, or on an alt-az mount from the zenith's side. The IAU's are the default.
struct FeedAngles {
  double x_deg = 0;
  double y_deg = 90;

  bool operator==(const FeedAngles&) const = default;
  bool are_crossed() const;
  int hand() const;  // 1 if Y is a quarter of a turn after X, and -1 if it is before.
};

// Those of a telescope that is known to differ from the IAU's, or else the IAU's.
FeedAngles feeds_of(const std::string& telescope);

}  // namespace tidelock::radio
