// Where an array's antennas stand.
#pragma once

#include <cmath>
#include <map>
#include <string>
#include <vector>

#include "radio/stages/geometry.hpp"

namespace tidelock::radio {

// How late a signal arrives in round 0, beyond geometry, and by how many seconds a second that grows.
struct SignalDelay {
  double delay_s = 0;
  double rate = 0;

  // A fibre of 200 km, and a poor quartz. More is likely to be in another unit.
  bool is_plausible() const { return std::abs(delay_s) <= 1e-3 && std::abs(rate) <= 1e-8; }
};

// What holds for an input from the first round, besides its delay.
struct InputGain {
  double gain = 1;
  double phase_deg = 0;
  std::uint16_t fixed = 0;  // The fields of a Correction that logged orders leave as they are.
  std::uint16_t given = 0;  // Those that the user has set. The graph states them even if they have their defaults.
};

struct Station {
  std::string name;
  Vector position;                                  // Metres east, north and up.
  std::map<std::string, std::string> columns = {};  // All that its line of the layout file says, by title.
  std::array<SignalDelay, 2> late = {};             // By polarisation.
  std::array<InputGain, 2> gains = {};              // Likewise.
};
using Layout = std::vector<Station>;

// A sunflower spiral on uneven ground, dense in the middle. No two baselines are alike, which keeps sidelobes low.
Layout spiral_layout(std::size_t count, double radius_m);

// An antenna's name may have dots and spaces, and a node's may not. They become '_'.
std::string node_name_for(std::string name);

// An antenna with two polarisations has two inputs in a row, NAME_x and NAME_y.
std::string input_name(const std::string& antenna, std::size_t polarisation, std::size_t polarisations);
// The positions among `inputs` that a name stands for: an input's, an antenna's, or `all`. Throws BadInput.
std::vector<std::size_t> inputs_named(const std::vector<std::string>& inputs, const std::string& written);

}  // namespace tidelock::radio
