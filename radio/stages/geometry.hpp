// Where an antenna is, what it looks at, and so when a wavefront reaches it.
//
// What takes a library to compute, the drift of the Earth's pole and the Earth's velocity, comes as a table in the
// graph. The rest is plain arithmetic, so a re-run years later gives the same bits. The atmosphere is left to
// calibration, and so is the bending of light, which is under 0.02 arcseconds beyond 25 degrees from the Sun.
#pragma once

#include <array>
#include <tidelock/stage.hpp>

#include "radio/stages/frames.hpp"

namespace tidelock::radio {

inline constexpr double kLightSpeed = 299792458;
inline constexpr double kEarthRadiansASecond = 7.29211514670698e-5;

using Vector = std::array<double, 3>;

constexpr double dot(const Vector& a, const Vector& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }

// A row for each half day from the start: the celestial pole's X and Y and the locator s of IERS Conventions 2010, in
// radians, then the Earth's barycentric velocity over that of light.
using Ephemeris = std::vector<double>;
inline constexpr std::size_t kEphemerisColumns = 6;
inline constexpr double kEphemerisStepSeconds = 43200;

// What all the antennas of an observation share.
struct Observation {
  double latitude_deg = 0;  // Of the array's origin, on the WGS 84 ellipsoid.
  double longitude_deg = 0;
  double height_m = 0;
  std::int64_t start = 0;   // When round 0 was sampled, in seconds since 1970.
  double frequency_hz = 0;  // What the receiver mixes down to 0: the band's middle, or its foot if samples are real.
  double bandwidth_hz = 0;  // Also the number of Samples a second.
  double dut1_s = 0;        // UT1 - UTC.
  std::array<double, 2> polar_motion_arcsec = {};
  Ephemeris ephemeris;

  static std::vector<Parameter> parameters(std::vector<Parameter> others);
  static Observation from(const Setup& setup);  // Refuses, as StageType::check does, what makes no sense.

  double lasts_seconds() const;  // The ephemeris does.
  // From metres east, north and up to the ITRF's axes: towards longitude 0, longitude 90 east, and the north pole.
  Vector earth_fixed(const Vector& local) const;
  Vector site() const;  // From the Earth's centre, on those axes.
};

// The Earth at one moment, so many seconds from the start.
class Earth {
 public:
  Earth(const Observation& observation, const Vector& site, double seconds);

  Vector earth_fixed(const Vector& celestial) const;
  // Where a source appears to be from the site, on the ITRF's axes. A place hears it dot(place, that) / kLightSpeed
  // before the site does.
  Vector apparent(const Vector& source) const;
  // Eastwards and northwards on the J2000 sky at `towards`, and along the apparent line of sight, so that w is the
  // delay that was applied.
  Vector uvw(const Vector& earth_fixed, Direction towards) const;

 private:
  std::array<Vector, 3> rotation_;
  Vector velocity_;  // Of the site, over that of light.
};

Vector unit_vector(Direction direction);
bool is_within(Direction one, Direction other, double degrees);

// How fast dot(place, apparent) / kLightSpeed grows as the Earth turns, in seconds a second.
constexpr double advance_rate(const Vector& place, const Vector& apparent) {
  return (place[0] * apparent[1] - place[1] * apparent[0]) * (kEarthRadiansASecond / kLightSpeed);
}

// The `position` parameter of a stage that belongs to one antenna: metres east, north and up.
Vector position_of(const Setup& setup);

}  // namespace tidelock::radio
