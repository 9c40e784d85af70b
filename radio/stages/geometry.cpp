#include "radio/stages/geometry.hpp"

#include <algorithm>
#include <cmath>

#include "radio/stages/phasor.hpp"

namespace tidelock::radio {
namespace {

// The Earth rotation angle of IERS Conventions 2010, equation 5.15, taking UT1 to be UTC.
double earth_turns(std::int64_t start, double seconds) {
  constexpr std::int64_t kJ2000 = 946728000;
  constexpr std::int64_t kDay = 86400;
  // Whole days are nearly whole turns. Keeping them apart keeps the precision that fringes need.
  const std::int64_t whole_days = (start - kJ2000) / kDay;
  const double rest = (static_cast<double>((start - kJ2000) % kDay) + seconds) / kDay;
  return 0.7790572732640 + rest + 0.00273781191135448 * (static_cast<double>(whole_days) + rest);
}

bool all_within(const std::vector<double>& values, std::size_t count, double limit) {
  return values.size() == count && std::ranges::all_of(values, [&](double value) { return std::abs(value) <= limit; });
}

}  // namespace

Direction Observation::zenith() const {
  const double turns = earth_turns(start, 0) + longitude_deg / 360;
  return {360 * (turns - std::floor(turns)), latitude_deg};
}

Vector Observation::earth_fixed(const Vector& local) const {
  const auto [east, north, up] = local;
  const Phasor latitude = phasor_of_degrees(latitude_deg);
  const Phasor equatorial = Phasor{up * latitude.re - north * latitude.im, east} * phasor_of_degrees(longitude_deg);
  return {equatorial.re, equatorial.im, up * latitude.im + north * latitude.re};
}

Vector Observation::uvw(const Vector& earth_fixed, Direction towards, double seconds) const {
  const auto [x, y, z] = earth_fixed;
  const auto [outwards, east] = Phasor{x, y} * phasor(earth_turns(start, seconds) - towards.ra_deg / 360);
  const Phasor dec = phasor_of_degrees(towards.dec_deg);
  return {east, z * dec.re - outwards * dec.im, z * dec.im + outwards * dec.re};
}

std::vector<Parameter> Antenna::parameters(std::vector<Parameter> others) {
  others.insert(others.end(), {{"position", Kind::reals},
                               {"site", Kind::reals},
                               {"centre", Kind::reals},
                               {"start", Kind::integer, std::nullopt, 0, std::int64_t{1} << 40},
                               {"frequency", Kind::real},
                               {"bandwidth", Kind::real}});
  return others;
}

Antenna Antenna::from(const Setup& setup) {
  const auto& position = setup.get<std::vector<double>>("position");
  const auto& site = setup.get<std::vector<double>>("site");
  const auto& centre = setup.get<std::vector<double>>("centre");
  const double frequency = setup.get<double>("frequency");
  const double bandwidth = setup.get<double>("bandwidth");
  require(all_within(position, 3, 2e7), "give position as [east, north, up], in metres from the site");
  require(all_within(site, 2, 360), "give site as [latitude, longitude], in degrees");
  require(all_within(centre, 2, 360), "give centre as [right ascension, declination], in degrees");
  require(frequency >= 0 && frequency <= 1e13, "give frequency in hertz, from 0 to 1e13");
  require(bandwidth >= 1 && bandwidth <= 1e11, "give bandwidth in hertz, from 1 to 1e11");
  return {{site[0], site[1], {centre[0], centre[1]}, setup.get("start"), frequency, bandwidth},
          {position[0], position[1], position[2]}};
}

}  // namespace tidelock::radio
