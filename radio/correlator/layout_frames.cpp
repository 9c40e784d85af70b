#include "radio/correlator/layout_frames.hpp"

#include <algorithm>
#include <cmath>

#include "radio/correlator/lines.hpp"

namespace tidelock::radio {
namespace {

constexpr double kEarthRadius = 6.371e6;
constexpr double kNearM = 100e3;

double length(const Vector& vector) { return std::sqrt(dot(vector, vector)); }
Vector less(const Vector& a, const Vector& b) { return {a[0] - b[0], a[1] - b[1], a[2] - b[2]}; }

Observation observer_at(const Site& site) { return {site.latitude_deg, site.longitude_deg, site.height_m}; }

template <class Measure>
double least(std::span<const Vector> places, Measure measure) {
  return measure(std::ranges::min(places, {}, measure));
}

template <class Measure>
double spread(std::span<const Vector> places, Measure measure) {
  return measure(std::ranges::max(places, {}, measure)) - least(places, measure);
}

Vector extent(std::span<const Vector> places) {
  const auto along = [&](std::size_t axis) { return spread(places, [&](const Vector& at) { return at[axis]; }); };
  return {along(0), along(1), along(2)};
}

double width_of(std::span<const Vector> places) { return std::hypot(extent(places)[0], extent(places)[1]); }

// Above the plane that touches the Earth, or above the Earth.
double rise_of(std::span<const Vector> places) {
  const auto above_sphere = [](const Vector& at) { return length({at[0], at[1], at[2] + kEarthRadius}); };
  return std::min(extent(places)[2], spread(places, above_sphere));
}

// The mean of a wide array is deep underground, so the height is the antennas' own.
Site site_amid(std::span<const Vector> places) {
  const auto count = static_cast<double>(places.size());
  Vector mean = {};
  double height = 0;
  for (const Vector& place : places) {
    for (std::size_t axis = 0; axis < 3; ++axis) mean[axis] += place[axis] / count;
    height += site_at(place).height_m / count;
  }
  const Site middle = site_at(mean);
  return {middle.latitude_deg, middle.longitude_deg, std::round(height)};
}

// Every antenna is held back by the longest delay from the site, and a wrong sign would also mislead about the horizon.
void check_nearness(std::span<const Vector> places, const Site& site) {
  const Vector origin = observer_at(site).site();
  const double away = least(places, [&](const Vector& at) { return length(less(at, origin)); });
  const Site own = site_amid(places);
  insist(away <= kNearM + length(extent(places)),
         fmt::format("the antennas are at {:.3f},{:.3f}, which is {:.0f} km from --site; correct that, or leave it out",
                     own.latitude_deg, own.longitude_deg, away / 1000));
}

// To a micrometre, so that the graph has no digits that mean nothing.
Vector local_of(const Vector& offset, const Observation& observer) {
  const auto along = [&](const Vector& axis) {
    return std::round(dot(offset, observer.earth_fixed(axis)) * 1e6) / 1e6;
  };
  return {along({1, 0, 0}), along({0, 1, 0}), along({0, 0, 1})};
}

}  // namespace

bool are_in_itrf(std::span<const Vector> places) {
  return std::ranges::all_of(places, [](const Vector& at) { return std::abs(length(at) - kEarthRadius) < 20e3; });
}

// A map grid, or the ITRF in kilometres, makes an array far from the site. Degrees make a huddle beside it.
std::string doubt_about_origin(std::span<const Vector> places, double most_widths) {
  const double width = width_of(places);
  const double away = least(places, [](const Vector& at) { return std::hypot(at[0], at[1]); });
  if (away <= kNearM + width && (width == 0 || away <= most_widths * width)) return "";
  return fmt::format("the antennas would be within {:.3g} m of each other, and {:.0f} m from the site", width, away);
}

std::string doubt_about_local(std::span<const Vector> places) {
  const double width = width_of(places);
  if (std::string doubt = doubt_about_origin(places, width < 10 ? 3 : kMostWidthsAway); !doubt.empty()) return doubt;
  // The ITRF's axes stand most arrays on a steep slope, and so do heights among degrees.
  const double rise = rise_of(places);
  if (width == 0 || rise <= 5 + width / 4) return "";
  return fmt::format("the ground would rise by {:.0f} m in {:.0f} m", rise, width);
}

bool could_be_itrf_offsets(std::span<const Vector> places, const Site& site) {
  std::vector<Vector> turned(places.begin(), places.end());
  make_local(turned, LayoutFrame::itrf_offsets, site);
  return rise_of(turned) < rise_of(places) + width_of(places) / 20;
}

std::optional<Site> make_local(std::span<Vector> places, LayoutFrame frame, std::optional<Site> site) {
  if (frame == LayoutFrame::enu) return site;
  if (frame == LayoutFrame::wgs84) {
    for (Vector& place : places) place = observer_at({place[0], place[1], place[2]}).site();
  }
  if (frame != LayoutFrame::itrf_offsets) {
    insist(are_in_itrf(places), "some of the antennas are far from the Earth's surface; give their places in metres");
    if (site) check_nearness(places, *site);
    site = site.value_or(site_amid(places));
    for (Vector& place : places) place = less(place, observer_at(*site).site());
  }
  if (!site) throw BadInput("its places are counted from the telescope's own; give that as --site");
  for (Vector& place : places) place = local_of(place, observer_at(*site));
  return site;
}

}  // namespace tidelock::radio
