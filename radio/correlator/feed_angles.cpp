#include "radio/correlator/feed_angles.hpp"

#include <cmath>
#include <set>

#include "radio/correlator/table.hpp"

namespace tidelock::radio {

bool FeedAngles::are_crossed() const {
  return std::abs(x_deg) <= 360 && std::abs(std::abs(std::remainder(y_deg - x_deg, 360)) - 90) < 1e-9;
}

int FeedAngles::hand() const { return std::remainder(y_deg - x_deg, 360) > 0 ? 1 : -1; }

FeedAngles feeds_of(const std::string& telescope) {
  // By pyuvdata's table of known telescopes.
  const std::set<std::string> x_is_east = {"ata", "mwa", "ovrolwa", "paper", "sza"};
  return x_is_east.contains(title_of(telescope)) ? FeedAngles{90, 0} : FeedAngles{};
}

}  // namespace tidelock::radio
