#include "graph/best_rate.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tidelock {
namespace {

// `to` can finish round r + rounds no sooner than `seconds` after `from` has finished round r.
struct Arc {
  NodeId from = 0;
  NodeId to = 0;
  std::uint32_t rounds = 0;
  double seconds = 0;
  Wait wait;
};

std::vector<Arc> arcs_of(const Graph& graph, std::span<const Duration> round_trips, std::uint32_t least_bound) {
  std::vector<Arc> arcs;
  for (LinkId id = 0; id < graph.links.size(); ++id) {
    const LinkSpec& link = graph.links[id];
    const auto add = [&](NodeId from, NodeId to, std::uint32_t rounds, bool for_room) {
      const double step_seconds = std::max(1.0, graph.nodes[from].round_ns) / 1e9;
      arcs.push_back({from, to, rounds, to_seconds(round_trips[id]) / 2 + step_seconds, {id, for_room}});
    };
    add(link.from, link.to, link.delay, false);
    add(link.to, link.from, std::max(link.bound, least_bound) - link.delay, true);
  }
  return arcs;
}

// A cycle among the arcs that hold each node back, or none.
RateLimit cycle_among(const std::vector<const Arc*>& held_by) {
  std::vector<std::size_t> walk(held_by.size(), SIZE_MAX);
  for (std::size_t first = 0; first < held_by.size(); ++first) {
    std::size_t node = first;
    for (; walk[node] == SIZE_MAX && held_by[node]; node = held_by[node]->from) walk[node] = first;
    if (walk[node] != first) continue;
    RateLimit limit;
    for (const Arc* arc = held_by[node]; limit.cycle.empty() || arc != held_by[node]; arc = held_by[arc->from]) {
      limit.cycle.push_back(arc->wait);
      limit.rounds += arc->rounds;
      limit.seconds += arc->seconds;
    }
    std::ranges::reverse(limit.cycle);
    return limit;
  }
  return {};
}

// Bellman-Ford: starts each node as late as its arcs need at `rate`. Only a slower cycle keeps that from settling.
RateLimit cycle_slower_than(double rate, std::span<const Arc> arcs, std::size_t nodes) {
  std::vector<double> start(nodes);
  std::vector<const Arc*> held_by(nodes);
  for (bool settled = false; !std::exchange(settled, true);) {
    for (const Arc& arc : arcs) {
      const double earliest = start[arc.from] + arc.seconds - arc.rounds / rate;
      if (earliest <= start[arc.to]) continue;
      start[arc.to] = earliest;
      held_by[arc.to] = &arc;
      settled = false;
    }
    if (RateLimit limit = cycle_among(held_by); !limit.cycle.empty()) return limit;
  }
  return {};
}

}  // namespace

// Not Boost's Howard algorithm, which missed the slowest cycle of some graphs: see journal/best-rate.md.
RateLimit best_rate(const Graph& graph, std::span<const Duration> round_trips, std::uint32_t least_bound) {
  constexpr double kClearlySlower = 1 - 1e-6;  // So that rounding cannot find the same cycle again.
  TL_ASSERT(round_trips.size() == graph.links.size());
  const std::vector<Arc> arcs = arcs_of(graph, round_trips, least_bound);
  for (RateLimit slowest;;) {
    RateLimit next = cycle_slower_than(slowest.rate() * kClearlySlower, arcs, graph.nodes.size());
    if (next.rate() >= slowest.rate()) return slowest;
    slowest = std::move(next);
  }
}

std::optional<std::uint32_t> bound_for_rate(const Graph& graph, std::span<const Duration> round_trips, double rate) {
  const auto enough = [&](std::uint32_t bound) { return best_rate(graph, round_trips, bound).rate() >= rate; };
  if (!enough(kMaxBound)) return std::nullopt;
  std::uint32_t too_low = 1;
  std::uint32_t found = kMaxBound;
  while (found - too_low > 1) {
    const std::uint32_t middle = std::midpoint(too_low, found);
    (enough(middle) ? found : too_low) = middle;
  }
  return found;
}

}  // namespace tidelock
