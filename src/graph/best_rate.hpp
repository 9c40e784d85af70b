// How fast a graph's delays and bounds let it run, however fast its machines are.
//
// A link lets its reader be `delay` rounds ahead of its writer, and its writer `bound - delay` ahead of its reader, and
// news takes time to cross it either way. Around any cycle of such waits, the rate is at most those rounds over that
// time.
#pragma once

#include <optional>

#include "graph/graph.hpp"

namespace tidelock {

struct Wait {
  LinkId link = 0;
  bool for_room = false;  // The writer waits for the reader's credit, not the reader for the writer's frame.
};

struct RateLimit {
  std::vector<Wait> cycle;  // Empty if the graph has no links.
  std::uint64_t rounds = 0;
  double seconds = 0;

  double rate() const {
    return cycle.empty() ? std::numeric_limits<double>::infinity() : static_cast<double>(rounds) / seconds;
  }
};

// The slowest cycle. `round_trips` has one entry for each link. Bounds below `least_bound` count as raised to it.
RateLimit best_rate(const Graph& graph, std::span<const Duration> round_trips, std::uint32_t least_bound = 0);

// The smallest `least_bound` that allows `rate`. Nothing if a feedback loop is too tight, which only delay can fix.
std::optional<std::uint32_t> bound_for_rate(const Graph& graph, std::span<const Duration> round_trips, double rate);

}  // namespace tidelock
