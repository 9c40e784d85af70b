#include "cluster/trace.hpp"

#include <cmath>
#include <nlohmann/json.hpp>

namespace tidelock {

using Json = nlohmann::ordered_json;

std::string trace_heading(const Status& status) {
  Json json{{"name", status.name},
            {"scheduled_rate", status.options.clock.rate},
            {"nodes", Json::array()},
            {"links", Json::array()}};
  for (const NodeStatus& node : status.nodes) json["nodes"].push_back(node.name);
  for (const LinkStatus& link : status.links) {
    json["links"].push_back({{"from", link.spec.from}, {"to", link.spec.to}, {"bound", link.spec.bound}});
  }
  return json.dump();
}

std::string trace_sample(const Status& status, Duration since_start) {
  Json json{{"time_s", to_seconds(since_start)},
            {"lag_s", status.lag_s()},
            {"rates", Json::array()},
            {"occupancies", Json::array()}};
  std::uint64_t ticks = 0;
  std::uint64_t stalled_ticks = 0;
  for (const NodeStatus& node : status.nodes) {
    json["rates"].push_back(std::lround(node.report.rate));
    ticks += node.report.ticks;
    stalled_ticks += node.report.stalled_ticks;
  }
  for (const LinkStatus& link : status.links) json["occupancies"].push_back(link.occupancy);
  json.update({{"ticks", ticks}, {"stalled_ticks", stalled_ticks}});
  return json.dump();
}

}  // namespace tidelock
