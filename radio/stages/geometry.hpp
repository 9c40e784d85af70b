// Where an antenna is, what it looks at, and so when a wavefront reaches it.
//
// The Earth turns uniformly about a fixed pole. Precession, aberration and the atmosphere are left to corrections.
#pragma once

#include <array>
#include <tidelock/stage.hpp>

namespace tidelock::radio {

inline constexpr double kLightSpeed = 299792458;

using Vector = std::array<double, 3>;

struct Direction {
  double ra_deg = 0;
  double dec_deg = 0;
};

// What all the antennas of an observation share.
struct Observation {
  double latitude_deg = 0;
  double longitude_deg = 0;
  Direction centre;
  std::int64_t start = 0;   // When round 0 was sampled, in seconds since 1970.
  double frequency_hz = 0;  // What the receiver mixes down to 0: the band's middle, or its foot if samples are real.
  double bandwidth_hz = 0;  // Also the number of Samples a second.

  Direction zenith() const;  // At the start.
  // From metres east, north and up to the Earth's axes: towards longitude 0, longitude 90 east, and the north pole.
  Vector earth_fixed(const Vector& local) const;
  // In metres: eastwards and northwards on the sky at `towards`, and along the line of sight.
  Vector uvw(const Vector& earth_fixed, Direction towards, double seconds) const;
  // How many seconds before the array's origin a place hears a source.
  double advance(const Vector& earth_fixed, Direction source, double seconds) const {
    return uvw(earth_fixed, source, seconds)[2] / kLightSpeed;
  }
};

// The parameters of every stage that belongs to one antenna.
struct Antenna {
  Observation observation;
  Vector position = {};  // Metres east, north and up.

  static std::vector<Parameter> parameters(std::vector<Parameter> others);
  static Antenna from(const Setup& setup);  // Refuses, as StageType::check does, what makes no sense.
};

}  // namespace tidelock::radio
