#include "graph/skew.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/dijkstra_shortest_paths_no_color_map.hpp>
#include <boost/graph/strong_components.hpp>

namespace tidelock {
namespace {

using Delay = boost::property<boost::edge_weight_t, Round>;
using Links = boost::adjacency_list<boost::vecS, boost::vecS, boost::directedS, boost::no_property, Delay>;

// With one more node, the last, which feeds every source with no delay.
Links links_of(const Graph& graph) {
  const std::size_t origin = graph.nodes.size();
  Links links(origin + 1);
  for (const LinkSpec& link : graph.links) boost::add_edge(link.from, link.to, Delay(link.delay), links);
  for (NodeId node = 0; node < origin; ++node) {
    if (graph.nodes[node].inputs.empty()) boost::add_edge(origin, node, Delay(0), links);
  }
  return links;
}

const std::string& writer_of(const Graph& graph, LinkId link) { return graph.nodes[graph.links[link].from].name; }

}  // namespace

std::vector<Round> find_lags(const Graph& graph) {
  const std::size_t origin = graph.nodes.size();
  std::vector<Round> lag(origin + 1);
  boost::dijkstra_shortest_paths_no_color_map(links_of(graph), origin,
                                              boost::distance_map(lag.data()).distance_inf(kForever));
  lag.pop_back();
  return lag;
}

std::vector<Skew> find_skews(const Graph& graph) {
  const std::vector<Round> lag = find_lags(graph);
  std::vector<std::size_t> loop(graph.nodes.size() + 1);
  boost::strong_components(links_of(graph), loop.data());

  const auto arrival = [&](LinkId id) { return lag[graph.links[id].from] + graph.links[id].delay; };
  std::vector<Skew> skews;
  for (NodeId node = 0; node < graph.nodes.size(); ++node) {
    std::vector<LinkId> inputs = graph.nodes[node].inputs;
    std::erase_if(inputs, [&](LinkId id) {
      const NodeId writer = graph.links[id].from;
      return lag[writer] == kForever || (loop[writer] == loop[node] && lag[writer] >= lag[node]);
    });
    if (inputs.empty()) continue;
    const auto [early, late] = std::ranges::minmax(inputs, {}, arrival);
    if (arrival(early) != arrival(late)) skews.push_back({node, early, late, arrival(early), arrival(late)});
  }
  return skews;
}

std::string describe(const Graph& graph, const Skew& skew) {
  return fmt::format("paths to '{}' have total delays of {} via '{}' and {} via '{}'", graph.nodes[skew.node].name,
                     skew.early_delay, writer_of(graph, skew.early), skew.late_delay, writer_of(graph, skew.late));
}

std::string remedy_for(const Graph& graph, const Skew& skew) {
  return fmt::format("to align them, add {} to the delay from '{}'", skew.late_delay - skew.early_delay,
                     writer_of(graph, skew.early));
}

}  // namespace tidelock
