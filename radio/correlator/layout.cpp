#include "radio/correlator/layout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "radio/correlator/lines.hpp"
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

std::string node_name_for(std::string name) {
  std::ranges::replace_if(
      name, [](char letter) { return letter == '.' || letter == ' '; }, '_');
  return name;
}

std::string input_name(const std::string& antenna, std::size_t polarisation, std::size_t polarisations) {
  return polarisations == 1 ? antenna : antenna + (polarisation == 0 ? "_x" : "_y");
}

std::vector<std::size_t> inputs_named(const std::vector<std::string>& inputs, const std::string& written) {
  const std::string name = node_name_for(written);
  std::vector<std::size_t> found;
  for (std::size_t input = 0; input < inputs.size(); ++input) {
    const std::string& own = inputs[input];
    if (name == "all" || own == name || own == input_name(name, input % 2, 2)) found.push_back(input);
  }
  insist(!found.empty(),
         fmt::format("there is no antenna '{}'; they are '{}' to '{}'", name, inputs.front(), inputs.back()));
  return found;
}

}  // namespace tidelock::radio
