#include "graph/expiry.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>

#include "core/error.hpp"

namespace tidelock {

std::optional<Expiry> expiry_of(const Graph& graph, Round rounds) {
  Round end = rounds;
  for (const NodeSpec& node : graph.nodes) {
    const auto param = node.params.find("expires");
    if (node.from_plugin || param == node.params.end()) continue;
    const auto* round = std::get_if<std::int64_t>(&param->second);
    if (round != nullptr && *round > 0) end = std::min(end, static_cast<Round>(*round));
  }
  if (end == rounds) return std::nullopt;

  const auto count = static_cast<double>(end);
  double notice = count / 4;
  std::string when = fmt::format("round {}", end);
  if (const auto start = start_time_of(graph)) {
    constexpr double kDay = 86400;
    constexpr double kMostSeconds = 1e10;
    notice = std::min(notice, kDay * graph.rate);
    when +=
        fmt::format(" ({:%FT%T} UTC)", fmt::gmtime(*start + std::lround(std::min(count / graph.rate, kMostSeconds))));
  }
  return Expiry{end, end - static_cast<Round>(notice),
                fmt::format("the delay model ends at {}, and the graph goes no further; go on with one that has a "
                            "later --start, or more --days",
                            when)};
}

void check_expiry(const Graph& graph, Round rounds, bool trims) {
  const std::optional<Expiry> expiry = expiry_of(graph, rounds);
  const bool is_irreplaceable = std::ranges::any_of(graph.nodes, [](const NodeSpec& node) {
    const auto param = node.params.find("irreplaceable");
    return !node.from_plugin && param != node.params.end() && param->second == decltype(param->second)(true);
  });
  if (!expiry || (rounds == kForever && !(trims && is_irreplaceable))) return;
  throw BadInput(
      fmt::format("the run would outlast its delay model{}; give --rounds {} or fewer, or write the graph "
                  "with more --days",
                  rounds == kForever ? ", and then trim input of which it has made nothing" : "", expiry->round));
}

}  // namespace tidelock
