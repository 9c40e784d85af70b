// Where an array's antennas stand.
#pragma once

#include <string>
#include <vector>

#include "radio/stages/geometry.hpp"

namespace tidelock::radio {

struct Station {
  std::string name;
  Vector position;  // Metres east, north and up.
};
using Layout = std::vector<Station>;

// A sunflower spiral on uneven ground, dense in the middle. No two baselines are alike, which keeps sidelobes low.
Layout spiral_layout(std::size_t count, double radius_m);

// A line for each antenna: its name, then metres east, north and up. `#` starts a comment. Throws BadInput.
Layout parse_layout(const std::string& text, const std::string& path);

// An antenna with two polarisations has two inputs in a row, NAME_x and NAME_y.
std::string input_name(const std::string& antenna, std::size_t polarisation, std::size_t polarisations);
// The positions among `inputs` that a name stands for: an input's, an antenna's, or `all`. Throws BadInput.
std::vector<std::size_t> inputs_named(const std::vector<std::string>& inputs, const std::string& name);

}  // namespace tidelock::radio
