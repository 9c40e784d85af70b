#include "graph/best_rate.hpp"

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/howard_cycle_ratio.hpp>
#include <numeric>

namespace tidelock {
namespace {

struct Arc {
  double ns = 0;
  double rounds = 0;
  Wait wait;
};
using Arcs = boost::adjacency_list<boost::vecS, boost::vecS, boost::directedS, boost::no_property, Arc>;

Arcs arcs_of(const Graph& graph, std::span<const Duration> round_trips, std::uint32_t least_bound) {
  Arcs arcs(graph.nodes.size());
  for (LinkId id = 0; id < graph.links.size(); ++id) {
    const LinkSpec& link = graph.links[id];
    const double one_way_ns = static_cast<double>(round_trips[id].count()) / 2;
    const auto add = [&](NodeId from, NodeId to, double rounds, bool for_room) {
      boost::add_edge(from, to, {one_way_ns + std::max(1.0, graph.nodes[from].round_ns), rounds, {id, for_room}}, arcs);
    };
    add(link.from, link.to, link.delay, false);
    add(link.to, link.from, std::max(link.bound, least_bound) - link.delay, true);
  }
  return arcs;
}

}  // namespace

RateLimit best_rate(const Graph& graph, std::span<const Duration> round_trips, std::uint32_t least_bound) {
  TL_ASSERT(round_trips.size() == graph.links.size());
  if (graph.links.empty()) return {};
  Arcs arcs = arcs_of(graph, round_trips, least_bound);
  std::vector<Arcs::edge_descriptor> cycle;
  // Keep Boost's odd, negative tolerance: with a small positive one it misses cycles (journal/frames/best-rate.md).
  boost::maximum_cycle_ratio(arcs, get(boost::vertex_index, arcs), get(&Arc::ns, arcs), get(&Arc::rounds, arcs),
                             &cycle);
  RateLimit limit;
  for (const auto& edge : cycle) {
    limit.cycle.push_back(arcs[edge].wait);
    limit.rounds += static_cast<std::uint64_t>(arcs[edge].rounds);
    limit.seconds += arcs[edge].ns / 1e9;
  }
  return limit;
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
