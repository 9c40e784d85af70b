#include "radio/correlator/sky_model.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "core/error.hpp"
#include "radio/stages/phasor.hpp"

namespace tidelock::radio {

Direction beside(Direction centre, double east_deg, double north_deg) {
  const double dec = std::clamp(centre.dec_deg + north_deg, -90.0, 90.0);
  const double ra = centre.ra_deg + east_deg / std::max(phasor_of_degrees(dec).re, 0.01);
  return {ra - 360 * std::floor(ra / 360), dec};
}

SkyModel default_sky(Direction centre) {
  return {{{beside(centre, 0.3, 0.2), 0.2}, {beside(centre, -0.9, 0.6), 0.1}, {beside(centre, 0.5, -1.1), 0.05}}};
}

SkyModel parse_sky(const std::string& json, const std::string& path) {
  try {
    const nlohmann::json file = nlohmann::json::parse(json);
    SkyModel sky = {.beam_deg = file.value("beam_deg", 180.0)};
    for (const nlohmann::json& source : file.at("sources")) {
      sky.sources.push_back({{source.at("ra_deg"), source.at("dec_deg")},
                             source.at("flux"),
                             source.value("q", 0.0),
                             source.value("u", 0.0),
                             source.value("v", 0.0)});
    }
    for (const nlohmann::json& pulse : file.value("pulses", nlohmann::json::array())) {
      for (const char* key : {"ra_deg", "dec_deg", "flux", "at_s", "dm"}) sky.pulses.push_back(pulse.at(key));
    }
    return sky;
  } catch (const nlohmann::json::exception& error) {
    throw BadInput(fmt::format(R"({}: {}; write {{"sources": [{{"ra_deg": 200, "dec_deg": -40, "flux": 0.2}}]}})", path,
                               error.what()));
  }
}

std::string to_json(const SkyModel& sky) {
  nlohmann::ordered_json sources = nlohmann::ordered_json::array();
  for (const Source& source : sky.sources) {
    sources.push_back({{"ra_deg", source.place.ra_deg},
                       {"dec_deg", source.place.dec_deg},
                       {"flux", source.flux},
                       {"q", source.q},
                       {"u", source.u},
                       {"v", source.v}});
  }
  return nlohmann::ordered_json{{"beam_deg", sky.beam_deg}, {"sources", sources}}.dump(2) + "\n";
}

// The stage's X points north and its Y east, so the sky is turned, and if need be mirrored, to suit the real feeds.
std::vector<double> to_parameter(const SkyModel& sky, const FeedAngles& feeds) {
  std::vector<double> values;
  for (Source source : sky.sources) {
    if (feeds != FeedAngles{}) {
      const Phasor linear = Phasor{source.q, source.u} * phasor_of_degrees(-2 * feeds.x_deg);
      const double size = std::sqrt(source.q * source.q + source.u * source.u);
      source.q = std::clamp(linear.re, -size, size);  // Or rounding could leave it more than wholly polarised.
      source.u = linear.im * feeds.hand();
      source.v *= feeds.hand();
    }
    values.insert(values.end(), {source.place.ra_deg, source.place.dec_deg, source.flux, source.q, source.u, source.v});
  }
  return values;
}

}  // namespace tidelock::radio
