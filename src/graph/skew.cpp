#include "graph/skew.hpp"

#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/dijkstra_shortest_paths_no_color_map.hpp>
#include <boost/graph/strong_components.hpp>

namespace tidelock {

std::vector<Skew> find_skews(const Graph& graph) {
  using Delay = boost::property<boost::edge_weight_t, Round>;
  const std::size_t origin = graph.nodes.size();  // One more node, which feeds every source with no delay.
  boost::adjacency_list<boost::vecS, boost::vecS, boost::directedS, boost::no_property, Delay> links(origin + 1);
  for (const LinkSpec& link : graph.links) boost::add_edge(link.from, link.to, Delay(link.delay), links);
  for (NodeId node = 0; node < origin; ++node) {
    if (graph.nodes[node].inputs.empty()) boost::add_edge(origin, node, Delay(0), links);
  }
  std::vector<Round> lag(origin + 1);
  std::vector<std::size_t> loop(origin + 1);
  boost::dijkstra_shortest_paths_no_color_map(links, origin, boost::distance_map(lag.data()).distance_inf(kForever));
  boost::strong_components(links, loop.data());

  const auto arrival = [&](LinkId id) { return lag[graph.links[id].from] + graph.links[id].delay; };
  std::vector<Skew> skews;
  for (NodeId node = 0; node < origin; ++node) {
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

}  // namespace tidelock
