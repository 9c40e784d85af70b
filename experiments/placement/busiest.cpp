// Prints, for a graph on some machines, what the model says of its busiest machine, and a bound that no placement
// beats.
//   busiest GRAPH MACHINES CORES [HOST]
#include <fmt/format.h>

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/boykov_kolmogorov_max_flow.hpp>
#include <filesystem>
#include <fstream>
#include <numeric>
#include <set>
#include <sstream>

#include "graph/graph_file.hpp"
#include "graph/seating.hpp"
#include "metis.hpp"

using namespace tidelock;
using Placement = std::vector<MachineId>;

// Whatever shares a machine with `node`, that machine pays for its nodes and for the links that leave it. For a cost
// that is linear in the load, the least that this can be is a minimum cut.
template <class Cost>
static double least_cost_around(const Graph& graph, const std::vector<Load>& own, NodeId node, Cost cost) {
  using namespace boost;
  using Edge = adjacency_list_traits<vecS, vecS, directedS>::edge_descriptor;
  struct Pipe {
    double capacity = 0, left = 0;
    Edge back;
  };
  const std::size_t outside = own.size();
  adjacency_list<vecS, vecS, directedS, no_property, Pipe> net(outside + 1);
  const auto connect = [&](std::size_t one, std::size_t other, double capacity) {
    const Edge there = add_edge(one, other, Pipe{capacity}, net).first;
    net[there].back = add_edge(other, one, Pipe{capacity, 0, there}, net).first;
  };
  for (NodeId other = 0; other < outside; ++other) connect(other, outside, cost(own[other]));
  for (const LinkSpec& link : graph.links) connect(link.from, link.to, cost(crossing(link)));
  return boykov_kolmogorov_max_flow(net, get(&Pipe::capacity, net), get(&Pipe::left, net), get(&Pipe::back, net),
                                    get(vertex_index, net), node, outside);
}

// The larger of two: an even share of what must be done wherever nodes run, and the best company for the worst node.
static double lower_bound_ns(const Seating& seating) {
  const Graph& graph = seating.graph();
  const Capacity& machine = seating.capacity(0);
  std::vector<Load> own = loads_apart(graph);
  for (const LinkSpec& link : graph.links) {
    if (link.from != link.to) own[link.from] -= crossing(link), own[link.to] -= crossing(link);
  }
  Load all = std::accumulate(own.begin(), own.end(), Load{});
  for (LogId log = 0; log < graph.log_count(); ++log) all += backing_up(graph.log(log));
  double bound = machine.round_ns(all) / static_cast<double>(seating.usable().size());
  for (NodeId node = 0; node < own.size(); ++node) {
    if (machine.round_ns(seating.apart(node)) <= bound) continue;
    for (double wire = 0; wire < 1; wire += 0.125) {  // The slower of processor and wire is at least any blend of them.
      bound = std::max(bound, least_cost_around(graph, own, node, [&](const Load& load) {
                         return (1 - wire) * (load.work_ns + machine.network_ns(load)) / machine.cores() +
                                wire * machine.network_ns(load) / std::sqrt(machine.cores());
                       }));
    }
  }
  return bound;
}

// Machines used / the most KiB in and out of one / the most µs of CPU / µs a round on the busiest.
static std::string describe(Seating seating, const Placement& nodes, const Placement& backups) {
  for (NodeId node = 0; node < nodes.size(); ++node) seating.move(node, nodes[node]);
  for (LogId log = 0; log < backups.size(); ++log) seating.burden(backups[log], backing_up(seating.graph().log(log)));
  double bytes = 0, cpu_ns = 0;
  for (const MachineId machine : seating.usable()) {
    const Load& load = seating.load(machine);
    bytes = std::max(bytes, load.wire_bytes);
    cpu_ns = std::max(cpu_ns, load.work_ns + seating.capacity(machine).network_ns(load));
  }
  return fmt::format("{} / {:.0f} / {:.0f} / **{:.0f}**", std::set(nodes.begin(), nodes.end()).size(), bytes / kKiB,
                     cpu_ns / 1e3, seating.round_ns() / 1e3);
}

// Before place_backups, each went to the machine with the fewest bytes to write.
static Placement backups_by_disk(const Graph& graph, const Placement& nodes, std::size_t machines) {
  std::vector<double> bytes(machines);
  for (LogId log = 0; log < graph.log_count(); ++log) bytes[nodes[graph.log(log).node]] += graph.log(log).frame_bytes;
  Placement backups;
  for (LogId log = 0; log < graph.log_count(); ++log) {
    std::vector<double> others = bytes;
    others[nodes[graph.log(log).node]] = INFINITY;
    backups.push_back(static_cast<MachineId>(std::ranges::min_element(others) - others.begin()));
    bytes[backups.back()] += graph.log(log).frame_bytes;
  }
  return backups;
}

namespace first {  // The first design, which `run` takes from the history.
Placement place(const Graph& graph, std::span<const Candidate> machines, std::span<const MachineId> keep);
}

int main(int argc, char** argv) {
  const std::filesystem::path path = argv[1];
  const Graph graph = parse_graph((std::stringstream() << std::ifstream(path).rdbuf()).str(), path, built_in_stages());
  const std::vector machines(std::stoul(argv[2]), Candidate{"", static_cast<std::uint32_t>(std::stoul(argv[3])), true,
                                                            argc > 4 ? argv[4] : ""});
  const Seating empty(graph, machines);
  const Placement before = first::place(graph, machines, {});
  const Placement metis = place_with_metis(graph, static_cast<idx_t>(machines.size()));
  Placement now, backups;
  Duration best = kNever;
  for (int attempt = 0; attempt < 3; ++attempt) {
    const auto start = std::chrono::steady_clock::now();
    now = place(graph, machines, {});
    backups = place_backups(graph, machines, now);
    best = std::min(best, std::chrono::steady_clock::now() - start);
  }
  fmt::print("| {} | {} x {} | {} | {} | {} | {:.0f} | {:.0f} |\n", path.stem().string(), argv[2], argv[3],
             describe(empty, before, backups_by_disk(graph, before, machines.size())),
             describe(empty, metis, place_backups(graph, machines, metis)), describe(empty, now, backups),
             lower_bound_ns(empty) / 1e3, to_seconds(best) * 1e3);
}
