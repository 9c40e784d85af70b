// Point sources, and their file: {"sources": [{"ra_deg": 200.0, "dec_deg": -40.0, "flux": 0.2}]}.
// A source may also have Stokes "q", "u" and "v", and the file a "beam_deg", and "pulses", which also have "at_s" and
// "dm".
#pragma once

#include <string>
#include <vector>

#include "radio/correlator/feed_angles.hpp"
#include "radio/stages/geometry.hpp"

namespace tidelock::radio {

struct Source {
  Direction place;
  double flux = 0;  // Stokes I. 1 is as strong as a receiver's noise.
  double q = 0;
  double u = 0;
  double v = 0;
};

struct SkyModel {
  std::vector<Source> sources;
  double beam_deg = 180;       // The antennas hear only what is this near to the centre of the scan.
  std::vector<double> pulses;  // As the sky stage takes them.
};

// Degrees east and north of `centre`, as they appear on the sky.
Direction beside(Direction centre, double east_deg, double north_deg);
SkyModel default_sky(Direction centre);

SkyModel parse_sky(const std::string& json, const std::string& path);  // Throws BadInput.
std::string to_json(const SkyModel& sky);
std::vector<double> to_parameter(const SkyModel& sky, const FeedAngles& feeds = {});  // The `sources` of the sky stage.

}  // namespace tidelock::radio
