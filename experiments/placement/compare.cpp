// Places each graph file on 3, 8, 64 and 600 machines in three ways, and prints a row of journal/placement.md for each.
#include <fmt/format.h>
#include <metis.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "graph/graph_file.hpp"
#include "graph/load.hpp"
#include "graph/placement.hpp"

using namespace tidelock;
using Placement = std::vector<MachineId>;

// Balances work, and feeds as a second constraint if there are any.
static Placement metis(const Graph& graph, idx_t parts, decltype(METIS_PartGraphKway) partition) {
  std::vector<std::map<idx_t, idx_t>> edges(graph.nodes.size());
  for (const LinkSpec& link : graph.links) {
    if (link.from == link.to) continue;
    const auto weight = static_cast<idx_t>(sending(link).network_ns);
    edges[link.from][static_cast<idx_t>(link.to)] += weight;
    edges[link.to][static_cast<idx_t>(link.from)] += weight;
  }
  idx_t nodes = static_cast<idx_t>(edges.size()), constraints = graph.feeds.empty() ? 1 : 2, cut = 0;
  std::vector<idx_t> starts{0}, neighbours, edge_weights, node_weights, part(edges.size());
  for (const Load& load : loads_apart(graph)) {
    node_weights.push_back(static_cast<idx_t>(load.work_ns));
    if (constraints == 2) node_weights.push_back(static_cast<idx_t>(load.feeds));
    for (const auto& [neighbour, weight] : edges[starts.size() - 1]) {
      neighbours.push_back(neighbour);
      edge_weights.push_back(weight);
    }
    starts.push_back(static_cast<idx_t>(neighbours.size()));
  }
  real_t slack[] = {1.15F, 1.15F};
  parts = std::min(parts, nodes);
  partition(&nodes, &constraints, starts.data(), neighbours.data(), node_weights.data(), nullptr, edge_weights.data(),
            &parts, nullptr, slack, nullptr, &cut, part.data());
  return {part.begin(), part.end()};
}

// Cut links / busiest machine's CPU in µs a round / its busiest direction in KiB a round / most feeds / best ms of 3.
template <class Place>
static std::string measure(const Graph& graph, std::size_t machines, Place place) {
  Placement where;
  Duration best = kNever;
  for (int attempt = 0; attempt < 3; ++attempt) {
    const auto start = std::chrono::steady_clock::now();
    where = place();
    best = std::min(best, std::chrono::steady_clock::now() - start);
  }
  std::vector<Load> loads(machines);
  const std::vector<Load> apart = loads_apart(graph);
  for (NodeId node = 0; node < where.size(); ++node) loads[where[node]] += apart[node];
  int cut = 0;
  for (const LinkSpec& link : graph.links) {
    if (where[link.from] != where[link.to])
      ++cut;
    else if (link.from != link.to)
      loads[where[link.from]] -= sending(link) + receiving(link);
  }
  double cpu_ns = 0, wire_bytes = 0, feeds = 0;
  for (const Load& load : loads) {
    cpu_ns = std::max(cpu_ns, load.work_ns + load.network_ns);
    wire_bytes = std::max({wire_bytes, load.in_bytes, load.out_bytes});
    feeds = std::max(feeds, load.feeds);
  }
  return fmt::format("{} / {:.0f} / {:.0f} / {} / {:.1f}", cut, cpu_ns / 1e3, wire_bytes / kKiB, feeds,
                     to_seconds(best) * 1e3);
}

int main(int argc, char** argv) {
  for (const std::filesystem::path path : std::span(argv + 1, argv + argc)) {
    const Graph graph =
        parse_graph((std::stringstream() << std::ifstream(path).rdbuf()).str(), path, built_in_stages());
    for (const int count : {3, 8, 64, 600}) {
      const std::vector machines(count, Candidate{"", 4, true});
      fmt::print("| {} | {} | {} | {} | {} |\n", path.stem().string(), count,
                 measure(graph, count, [&] { return place(graph, machines, {}); }),
                 measure(graph, count, [&] { return metis(graph, count, METIS_PartGraphKway); }),
                 measure(graph, count, [&] { return metis(graph, count, METIS_PartGraphRecursive); }));
    }
  }
}
