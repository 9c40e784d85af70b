#include "clock/rest.hpp"

#include <cmath>

#include "clock/periods.hpp"
#include "clock/ticks.hpp"
#include "graph/paths.hpp"

namespace tidelock {

// Every link gives up the same share of its delay, but keeps a few ticks' worth of frames, and of room.
Rest::Rest(const Graph& graph, const CutShape& shape, const ClockSettings& clock) : leads_(graph.nodes.size()) {
  if (clock.latency_ms == 0 || clock.rate == 0 || clock.pacing == Pacing::barrier) return;
  const double wanted = to_seconds(time_in_links(clock)) * clock.rate;
  const auto depth = static_cast<double>(shape.depth());
  if (wanted >= depth) return;
  std::vector<Round> stops = shape.offset;
  for (Round& stop : stops) stop = stop == 0 ? 0 : kForever;
  leads_ = shortest_paths(graph, stops, Way::ahead, [&](const LinkSpec& link, Way way) {
    const auto whole = static_cast<double>(leeway_of(link, way));
    const double kept = std::max(frames_to_steer(clock.rate), way == Way::ahead ? whole * wanted / depth : 0);
    return static_cast<Round>(std::max(0.0, whole - kept));
  });
}

Round Rest::lead_of_outputs(const Graph& graph) const {
  Round least = graph.outputs.empty() ? 0 : kForever;
  for (const LogSpec& output : graph.outputs) least = std::min(least, leads_[output.node]);
  return least;
}

Round Rest::due_by(const std::vector<Round>& rounds) const {
  Round due = 0;
  for (NodeId node = 0; node < rounds.size(); ++node)
    due = std::max(due, rounds[node] - std::min(rounds[node], lead(node)));
  return due;
}

std::uint32_t choose_latency_ms(const Graph& graph, double rate, std::optional<double> asked_s) {
  if (asked_s && !(*asked_s >= 0.001)) throw BadInput("the latency must be at least 0.001 seconds");
  if (asked_s && rate == 0) throw BadInput("a latency needs a schedule; give a rate");
  if (rate == 0) return graph.rate == 0 ? 0 : choose_latency_ms(graph, graph.rate, std::nullopt);
  const double links_s = static_cast<double>(cut_shape(graph).depth()) / rate;
  const double deep_ms = std::floor(1000 * (links_s + std::min(links_s, to_seconds(kLongestInLogs)))) + 1;
  return static_cast<std::uint32_t>(
      std::min({deep_ms, std::round(1000 * asked_s.value_or(INFINITY)), double{UINT32_MAX}}));
}

}  // namespace tidelock
