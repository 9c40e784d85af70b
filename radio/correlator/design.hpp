// Writes the graph file of a correlator.
#pragma once

#include <optional>

#include "radio/correlator/layout.hpp"
#include "radio/correlator/sky_model.hpp"

namespace tidelock::radio {

struct Design {
  Layout layout;
  Observation observation = {.latitude_deg = -26.7,
                             .longitude_deg = 116.7,
                             .centre = {200, -40},
                             .start = 1798761600,  // 2027 begins.
                             .frequency_hz = 150e6,
                             .bandwidth_hz = 40.96e6};
  bool real = false;
  std::size_t channels = 128;
  std::size_t taps = 4;
  Round integration = 20000;
  std::size_t engines = 0;            // How many nodes share the channels; 0 for as many as real time needs.
  std::size_t spare_delay = 1024;     // Samples that corrections may add to the geometric delays.
  std::optional<SkyModel> simulated;  // With a sky, the antennas are stages. Without, they are logged feeds.
  std::uint32_t seed = 0;
  bool control = false;
  std::uint32_t delay = 32;
  std::uint32_t bound = 64;
};

std::string write_graph(const Design& design);  // Throws BadInput.

}  // namespace tidelock::radio
