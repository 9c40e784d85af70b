#include "radio/correlator/layout.hpp"

#include <fmt/format.h>

#include <cmath>
#include <sstream>

#include "core/error.hpp"
#include "radio/stages/phasor.hpp"

namespace tidelock::radio {

Layout spiral_layout(std::size_t count, double radius_m) {
  constexpr double kGoldenTurns = 0.3819660112501051;
  const auto to_millimetres = [](double metres) { return std::floor(metres * 1000 + 0.5) / 1000; };
  Layout layout;
  for (std::size_t index = 0; index < count; ++index) {
    const auto n = static_cast<double>(index);
    const Phasor place = Phasor{radius_m * (n + 1) / static_cast<double>(count), 0} * phasor(n * kGoldenTurns);
    const double height = radius_m / 200 * phasor(n * n * kGoldenTurns).im;
    layout.push_back(
        {fmt::format("ant{}", index), {to_millimetres(place.re), to_millimetres(place.im), to_millimetres(height)}});
  }
  return layout;
}

Layout parse_layout(const std::string& text, const std::string& path) {
  Layout layout;
  std::istringstream lines(text);
  std::size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    std::istringstream words(line.substr(0, line.find('#')));
    Station station = {};
    if (!(words >> station.name)) continue;
    if (std::string more;
        !(words >> station.position[0] >> station.position[1] >> station.position[2]) || words >> more) {
      throw BadInput(fmt::format("{}:{}: write a name, then metres east, north and up", path, number));
    }
    layout.push_back(station);
  }
  return layout;
}

}  // namespace tidelock::radio
