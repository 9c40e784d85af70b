#include "radio/correlator/astrometry.hpp"

#include <erfa.h>
#include <erfam.h>

#include <algorithm>
#include <chrono>
#include <cmath>

#include "radio/correlator/lines.hpp"

namespace tidelock::radio {
namespace {

// Digits that mean nothing would make a graph depend on the maths library that wrote it.
double rounded(double value, double scale) { return std::round(value * scale) / scale; }

double tai_less_utc(std::int64_t unix_time) {
  using namespace std::chrono;
  const year_month_day date = floor<days>(sys_seconds(seconds(unix_time)));
  double difference = 0;
  eraDat(static_cast<int>(date.year()), static_cast<int>(unsigned{date.month()}),
         static_cast<int>(unsigned{date.day()}), 0, &difference);
  return difference;
}

double leap_seconds(std::int64_t start, double within) {
  constexpr double kLongestS = 1e10;
  if (!(within > 0)) return 0;
  return std::round(tai_less_utc(start + static_cast<std::int64_t>(std::min(within, kLongestS))) - tai_less_utc(start));
}

}  // namespace

double utc_seconds(std::int64_t start, double elapsed) {
  const double part = elapsed - std::floor(elapsed);
  return elapsed - (std::lerp(leap_seconds(start, elapsed - 1), leap_seconds(start, elapsed + 1), part) +
                    leap_seconds(start, elapsed)) /
                       2;
}

double elapsed_seconds(std::int64_t start, double utc) { return utc + leap_seconds(start, utc); }

Ephemeris make_ephemeris(std::int64_t start, std::size_t days) {
  constexpr double kJulianDateOf1970 = 2440587.5;
  constexpr std::int64_t kStartOf2100 = 4102444800;
  insist(start >= 0 && start < kStartOf2100, "give a start between 1970 and 2100");
  double tai[2];
  double tt[2];
  // It may lack a leap second that is yet to be announced. That moves the sky by 5 millionths of an arcsecond.
  eraUtctai(kJulianDateOf1970, static_cast<double>(start) / ERFA_DAYSEC, &tai[0], &tai[1]);
  eraTaitt(tai[0], tai[1], &tt[0], &tt[1]);

  Ephemeris table;
  for (std::size_t row = 0; row <= 2 * days; ++row) {
    const double date = tt[1] + static_cast<double>(row) * kEphemerisStepSeconds / ERFA_DAYSEC;
    double x = 0, y = 0, s = 0;
    double from_sun[2][3];
    double barycentric[2][3];
    eraXys06a(tt[0], date, &x, &y, &s);
    eraEpv00(tt[0], date, from_sun, barycentric);
    const double* velocity = barycentric[1];
    for (const double value : {x, y, s, velocity[0] / ERFA_DC, velocity[1] / ERFA_DC, velocity[2] / ERFA_DC}) {
      table.push_back(rounded(value, 1e11));
    }
  }
  return table;
}

Site site_at(Vector itrf) {
  double longitude = 0, latitude = 0, height = 0;
  eraGc2gd(ERFA_WGS84, itrf.data(), &longitude, &latitude, &height);
  return {rounded(latitude * ERFA_DR2D, 1e7), rounded(longitude * ERFA_DR2D, 1e7), rounded(height, 100)};
}

Direction zenith(const Observation& observation) {
  const Earth earth(observation, observation.site(), 0);
  const auto up_along = [&](const Vector& axis) {
    return dot(earth.earth_fixed(axis), observation.earth_fixed({0, 0, 1}));
  };
  Vector up = {up_along({1, 0, 0}), up_along({0, 1, 0}), up_along({0, 0, 1})};
  double ra = 0, dec = 0;
  eraC2s(up.data(), &ra, &dec);
  return {rounded(eraAnp(ra) * ERFA_DR2D, 100), rounded(dec * ERFA_DR2D, 100)};
}

double elevation_deg(const Observation& observation, Direction source, double seconds) {
  const Vector seen = Earth(observation, observation.site(), seconds).apparent(unit_vector(source));
  return std::asin(std::clamp(dot(seen, observation.earth_fixed({0, 0, 1})), -1.0, 1.0)) * ERFA_DR2D;
}

}  // namespace tidelock::radio
