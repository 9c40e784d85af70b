#include "graph/units.hpp"

#include <algorithm>
#include <numeric>
#include <queue>

namespace tidelock {
namespace {

constexpr std::size_t kManyLinks = 48;
constexpr std::uint32_t kAmpleSlack = 16;  // Rounds.

void list_links(Units& graph) {
  for (std::uint32_t id = 0; id < graph.links.size(); ++id) {
    graph.units[graph.links[id].from].links.push_back(id);
    graph.units[graph.links[id].to].links.push_back(id);
  }
}

// Nearly all the links of a large corner turn cross wherever the nodes are, so they count as cut, and are not looked at
// again.
Units one_for_each_node(const Account& account, std::span<const MachineId> fixed) {
  const Graph& graph = account.graph();
  Units each{.of_node = std::vector<UnitId>(graph.nodes.size())};
  std::iota(each.of_node.begin(), each.of_node.end(), 0);
  for (NodeId node = 0; node < graph.nodes.size(); ++node) each.units.push_back({account.apart()[node], fixed[node]});
  for (const LinkSpec& link : graph.links) {
    const std::size_t fewer = std::min(graph.nodes[link.from].links.size(), graph.nodes[link.to].inputs.size());
    if (link.from != link.to && fewer <= kManyLinks) each.links.push_back(link);
  }
  list_links(each);
  return each;
}

// With the two ends of each link that `joins` picks made one.
Units joined(const Units& before, const std::function<bool(std::uint32_t link)>& joins) {
  std::vector<UnitId> parent(before.units.size());
  std::iota(parent.begin(), parent.end(), 0);
  const auto root = [&](UnitId id) {
    while (parent[id] != id) id = parent[id] = parent[parent[id]];
    return id;
  };
  std::vector<MachineId> fixed;
  for (const Unit& unit : before.units) fixed.push_back(unit.fixed);
  for (std::uint32_t id = 0; id < before.links.size(); ++id) {
    if (!joins(id)) continue;
    const auto [one, other] = std::minmax({root(before.links[id].from), root(before.links[id].to)});
    if (fixed[one] == kNoMachine) fixed[one] = fixed[other];
    if (fixed[other] == kNoMachine || fixed[other] == fixed[one]) parent[other] = one;
  }

  Units after;
  std::vector<UnitId> renamed(parent.size());
  for (UnitId id = 0; id < parent.size(); ++id) {
    renamed[id] = root(id) == id ? static_cast<UnitId>(after.units.size()) : renamed[root(id)];
    if (root(id) == id) after.units.push_back({.fixed = fixed[id]});
    after.units[renamed[id]].apart += before.units[id].apart;
  }
  for (LinkSpec link : before.links) {
    link.from = renamed[link.from];
    link.to = renamed[link.to];
    if (link.from == link.to) after.units[link.to].apart -= both_ends(link.frame_bytes);
    if (link.from != link.to) after.links.push_back(link);
  }
  for (const UnitId id : before.of_node) after.of_node.push_back(renamed[id]);
  list_links(after);
  return after;
}

// A feed stays with a node that only it supplies and that deals its frames out, as a filter bank does. That node sends
// as much wherever it is, so to part them can only add a crossing.
Units with_feeds_joined(const Units& each, const Graph& graph) {
  std::vector<bool> is_feed(graph.nodes.size());
  for (const LogSpec& feed : graph.feeds) is_feed[feed.node] = true;
  return joined(each, [&](std::uint32_t id) {
    const LinkSpec& link = each.links[id];
    return is_feed[link.from] && graph.nodes[link.from].links.size() == 1 && graph.nodes[link.to].links.size() > 1 &&
           2.0 * link.frame_bytes > each.units[link.to].apart.bytes_in;
  });
}

// By link: the fewest rounds around a cycle of waits that it is part of (see best_rate.hpp), up to kAmpleSlack. That is
// its own bound, unless a feedback loop or a parallel path has fewer. If the link is cut, they take a round trip.
std::vector<std::uint32_t> slack_of_links(const Units& graph) {
  std::vector<std::uint32_t> slack(graph.links.size(), kAmpleSlack);
  std::vector<std::uint32_t> rounds(graph.units.size(), kAmpleSlack);
  for (UnitId start = 0; start < graph.units.size(); ++start) {
    std::vector<UnitId> reached;
    using Step = std::pair<std::uint32_t, UnitId>;
    std::priority_queue<Step, std::vector<Step>, std::greater<>> next;
    for (next.emplace(rounds[start] = 0, start); !next.empty();) {
      const auto [so_far, here] = next.top();
      next.pop();
      if (so_far > rounds[here]) continue;
      reached.push_back(here);
      for (const std::uint32_t id : graph.units[here].links) {
        const LinkSpec& link = graph.links[id];
        const UnitId there = link.from == here ? link.to : link.from;
        const std::uint32_t total = so_far + (link.from == here ? link.delay : link.bound - link.delay);
        if (there == start) slack[id] = std::min(slack[id], total);
        if (total < rounds[there]) next.emplace(rounds[there] = total, there);
      }
    }
    for (const UnitId id : reached) rounds[id] = kAmpleSlack;
  }
  return slack;
}

double heaviest_ns(const Units& graph, const Capacity& capacity) {
  double most = 0;
  for (const Unit& unit : graph.units) most = std::max(most, capacity.round_ns(unit.apart));
  return most;
}

// To cut one link costs as much as to cut all that have as little slack. So those are joined all or not at all, the
// tightest first, for as long as that is faster.
Units with_tight_links_joined(const Units& loose, const Account& account) {
  constexpr double kHeadroom = 4;  // A run must be able to catch up, and round trips grow under load.
  const Capacity& capacity = account.capacity(account.usable()[0]);
  const std::vector<std::uint32_t> slack = slack_of_links(loose);
  Load all;
  for (const Unit& unit : loose.units) all += unit.apart;
  for (const LinkSpec& link : loose.links) all -= both_ends(link.frame_bytes);
  const std::size_t machines = account.usable().size();
  const double even_ns = capacity.round_ns(all) / static_cast<double>(machines);
  const double before_ns = heaviest_ns(loose, capacity);

  Units best = loose;
  for (std::uint32_t rounds = 1; rounds < kAmpleSlack; ++rounds) {
    if (std::ranges::count(slack, rounds) == 0) continue;
    const double cut_ns = capacity.round_trip_ns() / rounds;
    Units tried = joined(loose, [&](std::uint32_t id) { return slack[id] <= rounds; });
    const bool is_faster = cut_ns > even_ns && heaviest_ns(tried, capacity) <= std::max(cut_ns, before_ns);
    const bool fits = std::ranges::all_of(
        tried.units, [&](const Unit& unit) { return unit.apart.nodes == 1 || capacity.has_memory_for(unit.apart); });
    const bool is_needed = kHeadroom * cut_ns * account.graph().rate > 1e9;
    if (!is_faster || !fits || (tried.units.size() < machines && !is_needed)) break;
    best = std::move(tried);
  }
  return best;
}

}  // namespace

Units units_of(const Account& account, std::span<const MachineId> fixed) {
  return with_tight_links_joined(with_feeds_joined(one_for_each_node(account, fixed), account.graph()), account);
}

}  // namespace tidelock
