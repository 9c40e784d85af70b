#include "radio/stages/geometry.hpp"

#include <algorithm>
#include <cmath>

#include "radio/stages/phasor.hpp"

namespace tidelock::radio {
namespace {

using Reals = std::vector<double>;

constexpr double kDay = 86400;
constexpr double kExtraTurnsADay = 0.00273781191135448;

// The Earth rotation angle of IERS Conventions 2010, equation 5.15.
double earth_turns(std::int64_t start, double ut1_seconds) {
  constexpr std::int64_t kJ2000 = 946728000;
  // Whole days are nearly whole turns. Keeping them apart keeps the precision that fringes need.
  const std::int64_t whole_days = (start - kJ2000) / 86400;
  const double rest = (static_cast<double>((start - kJ2000) % 86400) + ut1_seconds) / kDay;
  return 0.7790572732640 + rest + kExtraTurnsADay * (static_cast<double>(whole_days) + rest);
}

// A straight line between rows is true to a thousandth of an arcsecond.
std::array<double, kEphemerisColumns> interpolate(const Ephemeris& table, double seconds) {
  const std::size_t last_row = table.size() / kEphemerisColumns - 1;
  const double rows = std::min(seconds / kEphemerisStepSeconds, static_cast<double>(last_row));
  const double row = std::clamp(std::floor(rows), 0.0, static_cast<double>(last_row - 1));
  const double* before = &table[static_cast<std::size_t>(row) * kEphemerisColumns];
  std::array<double, kEphemerisColumns> values = {};
  for (std::size_t i = 0; i < values.size(); ++i) {
    values[i] = before[i] + (rows - row) * (before[i + kEphemerisColumns] - before[i]);
  }
  return values;
}

Vector cross(const Vector& a, const Vector& b) {
  return {a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
}

bool all_within(const Reals& values, double limit) {
  return std::ranges::all_of(values, [&](double value) { return std::abs(value) <= limit; });
}

}  // namespace

std::vector<Parameter> Observation::parameters(std::vector<Parameter> others) {
  others.insert(others.end(), {{"site", Kind::reals},
                               {"start", Kind::integer, std::nullopt, 0, std::int64_t{1} << 40},
                               {"frequency", Kind::real},
                               {"bandwidth", Kind::real},
                               {"dut1", Kind::real, 0.0},
                               {"polar_motion", Kind::reals, Reals{0, 0}},
                               {"ephemeris", Kind::reals}});
  return others;
}

Observation Observation::from(const Setup& setup) {
  const auto& site = setup.get<Reals>("site");
  const auto& pole = setup.get<Reals>("polar_motion");
  const auto& ephemeris = setup.get<Reals>("ephemeris");
  const double frequency = setup.get<double>("frequency");
  const double bandwidth = setup.get<double>("bandwidth");
  const double dut1 = setup.get<double>("dut1");
  require(site.size() == 3 && std::abs(site[0]) <= 90 && std::abs(site[1]) <= 360 && std::abs(site[2]) <= 1e4,
          "give site as [latitude, longitude, height], in degrees and metres");
  require(frequency >= 0 && frequency <= 1e13, "give frequency in hertz, from 0 to 1e13");
  require(bandwidth >= 1 && bandwidth <= 1e11, "give bandwidth in hertz, from 1 to 1e11");
  require(std::abs(dut1) <= 100, "give dut1, which is UT1 - UTC, in seconds");
  require(pole.size() == 2 && all_within(pole, 2), "give polar_motion as [x, y], in arcseconds");
  require(
      ephemeris.size() % kEphemerisColumns == 0 && ephemeris.size() > kEphemerisColumns && all_within(ephemeris, 0.1),
      "keep the ephemeris that `tidelock correlator` wrote");
  return {site[0], site[1], site[2], setup.get("start"), frequency, bandwidth, dut1, {pole[0], pole[1]}, ephemeris};
}

double Observation::lasts_seconds() const {
  const std::size_t rows = ephemeris.size() / kEphemerisColumns;
  return static_cast<double>(rows - 1) * kEphemerisStepSeconds;
}

Vector Observation::earth_fixed(const Vector& local) const {
  const auto [east, north, up] = local;
  const Phasor latitude = phasor_of_degrees(latitude_deg);
  const Phasor equatorial = Phasor{up * latitude.re - north * latitude.im, east} * phasor_of_degrees(longitude_deg);
  return {equatorial.re, equatorial.im, up * latitude.im + north * latitude.re};
}

Vector Observation::site() const {
  constexpr double kEquatorialRadius = 6378137;
  constexpr double kEccentricitySquared = 6.69437999014e-3;
  const double sine = phasor_of_degrees(latitude_deg).im;
  const double normal = kEquatorialRadius / std::sqrt(1 - kEccentricitySquared * sine * sine);
  Vector position = earth_fixed({0, 0, normal + height_m});
  position[2] -= normal * kEccentricitySquared * sine;
  return position;
}

// IERS Conventions 2010, equations 5.10, 5.5 and 5.3, in that order and each transposed.
Earth::Earth(const Observation& observation, const Vector& site, double seconds) : rotation_(), velocity_() {
  const auto [x, y, s, vx, vy, vz] = interpolate(observation.ephemeris, seconds);
  const double z = std::sqrt(1 - x * x - y * y);
  const double a = 1 / (1 + z);
  const std::array<Vector, 3> to_pole = {{{1 - a * x * x, -a * x * y, -x}, {-a * x * y, 1 - a * y * y, -y}, {x, y, z}}};
  const Phasor spin = phasor(s / (2 * kPi) - earth_turns(observation.start, seconds + observation.dut1_s));
  const double xp = observation.polar_motion_arcsec[0] * (kPi / 648000);
  const double yp = observation.polar_motion_arcsec[1] * (kPi / 648000);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const Phasor equatorial = Phasor{to_pole[0][axis], to_pole[1][axis]} * spin;
    const double polar = to_pole[2][axis];
    rotation_[0][axis] = equatorial.re + xp * polar;
    rotation_[1][axis] = equatorial.im - yp * polar;
    rotation_[2][axis] = polar - xp * equatorial.re + yp * equatorial.im;
  }
  constexpr double kSpin = kEarthRadiansASecond / kLightSpeed;
  velocity_ = earth_fixed({vx, vy, vz});
  velocity_[0] -= kSpin * site[1];
  velocity_[1] += kSpin * site[0];
}

Vector Earth::earth_fixed(const Vector& celestial) const {
  return {dot(rotation_[0], celestial), dot(rotation_[1], celestial), dot(rotation_[2], celestial)};
}

// Aberration, as special relativity has it.
Vector Earth::apparent(const Vector& source) const {
  Vector seen = earth_fixed(source);
  const double contraction = std::sqrt(1 - dot(velocity_, velocity_));
  const double along = dot(seen, velocity_);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    seen[axis] = (contraction * seen[axis] + (1 + along / (1 + contraction)) * velocity_[axis]) / (1 + along);
  }
  return seen;
}

Vector Earth::uvw(const Vector& place, Direction towards) const {
  const Vector w = apparent(unit_vector(towards));
  const Vector u = cross(earth_fixed(unit_vector({towards.ra_deg, towards.dec_deg + 90})), w);
  const double length = std::sqrt(dot(u, u));
  return {dot(place, u) / length, dot(place, cross(w, u)) / length, dot(place, w)};
}

Vector unit_vector(Direction direction) {
  const Phasor ra = phasor_of_degrees(direction.ra_deg);
  const Phasor dec = phasor_of_degrees(direction.dec_deg);
  return {dec.re * ra.re, dec.re * ra.im, dec.im};
}

bool is_within(Direction one, Direction other, double degrees) {
  return degrees >= 180 || dot(unit_vector(one), unit_vector(other)) >= phasor_of_degrees(degrees).re;
}

Vector position_of(const Setup& setup) {
  const auto& position = setup.get<Reals>("position");
  require(position.size() == 3 && all_within(position, 2e7),
          "give position as [east, north, up], in metres from the site");
  return {position[0], position[1], position[2]};
}

}  // namespace tidelock::radio
