// The frames in which antennas' places are given, and the way from each to metres east, north and up.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "radio/correlator/astrometry.hpp"

namespace tidelock::radio {

enum class LayoutFrame {
  enu,           // Metres east, north and up, on the plane that touches the Earth at the site.
  itrf,          // Metres from the Earth's centre.
  itrf_offsets,  // Metres from the site, on the same axes.
  wgs84          // Latitude and longitude in degrees, and metres above the ellipsoid.
};
inline const std::map<std::string, LayoutFrame> kLayoutFrames = {{"enu", LayoutFrame::enu},
                                                                 {"itrf", LayoutFrame::itrf},
                                                                 {"itrf-offsets", LayoutFrame::itrf_offsets},
                                                                 {"wgs84", LayoutFrame::wgs84}};

bool are_in_itrf(std::span<const Vector> places);  // All are as far from the origin as the ground is from the centre.

// Why numbers that nothing has declared can hardly be metres east, north and up; or else nothing.
std::string doubt_about_local(std::span<const Vector> places);
// Why numbers that are declared to be east and north can hardly be counted from the site; or else nothing.
inline constexpr double kMostWidthsAway = 100;
std::string doubt_about_origin(std::span<const Vector> places, double most_widths = kMostWidthsAway);
// They would lie about as level that way, as a row from east to west does.
bool could_be_itrf_offsets(std::span<const Vector> places, const Site& site);

// Rewrites them from `frame` to `enu`. Returns the site: that which is given, or else for a frame that is fixed to the
// Earth one amid the antennas. Throws BadInput.
std::optional<Site> make_local(std::span<Vector> places, LayoutFrame frame, std::optional<Site> site);

}  // namespace tidelock::radio
