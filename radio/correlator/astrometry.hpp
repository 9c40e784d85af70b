// What is worked out when a graph is written, or its output is read. This is all that knows ERFA.
#pragma once

#include "radio/stages/geometry.hpp"

namespace tidelock::radio {

// By the IAU 2006/2000A precession and nutation. Throws BadInput.
Ephemeris make_ephemeris(std::int64_t start, std::size_t days);

// Between the seconds that have passed since `start`, and those by which UTC has gone on. They differ by the leap
// seconds that ERFA knows of. No file has a time for one, so it shares that of the second before, at half the speed.
double utc_seconds(std::int64_t start, double elapsed);
double elapsed_seconds(std::int64_t start, double utc);

// On the WGS 84 ellipsoid.
struct Site {
  double latitude_deg = 0;
  double longitude_deg = 0;
  double height_m = 0;
};
Site site_at(Vector itrf);  // Rounded to about a centimetre.

// These two need the observation's ephemeris.
Direction zenith(const Observation& observation);  // At the start.
double elevation_deg(const Observation& observation, Direction source, double seconds);

}  // namespace tidelock::radio
