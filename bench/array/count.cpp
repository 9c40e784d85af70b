// array_bench GRAPH MACHINES RATE SECONDS: runs the real agents on simulated machines, and counts what the mean one
// sends. Every stage is swapped for one that does nothing, so only the frames take time and memory.
#include <fmt/format.h>

#include "cluster/sim_cluster.hpp"
#include "hunt/narrator.hpp"
#include "linux/graph/load_graph.hpp"

namespace tidelock::sim {
namespace {

constexpr std::array kLanes{"control", "log", "checkpoint", "frames", "echo", "archive", "stripe"};

struct Idle final : Stage {
  explicit Idle(const Setup& /*setup*/) {}
  void step(const Step& /*step*/) override {}
};

struct Sent {
  double messages = 0;
  double bytes = 0;
};

Graph idle_graph(const std::string& path) {
  Graph graph = load_graph(path).graph;
  graph.text.clear();
  graph.built_in.clear();
  for (NodeSpec& node : graph.nodes) {
    if (node.stage != "input") std::tie(node.stage, node.params) = std::pair("idle", decltype(node.params){});
  }
  return graph;
}

int count(const Graph& graph, std::uint32_t machines, double rate, double seconds) {
  std::map<std::pair<Lane, int>, Sent> sent;
  World world(1, Weather{});
  const Narrator narrator(world, false);
  SimCluster cluster(world);
  cluster.workload().catalog.add({{.name = "idle", .make = make<Idle>, .most_rounds = 64}}, false);
  cluster.add_machines(1, {.cores = 0});
  world.run_for(300ms);
  cluster.add_machines(machines);
  if (!cluster.submit(graph, {.clock = {.rate = rate}, .synthetic = 1, .machines = machines + 1})) return 1;
  world.run_for(2s);

  world.fabric().on_delivery = [&](const Process& from, const Process& to, Lane lane, const Message& message) {
    if (&from.computer() == &to.computer()) return;
    Sent& kind = sent[{lane, message.type}];
    kind = {kind.messages + 1, kind.bytes + static_cast<double>(message.head.size() + message.body.size())};
  };
  fmt::print(stderr, "counting\n");
  world.run_for(from_seconds(seconds));
  double total = 0;
  for (const auto& [kind, each] : sent) {
    fmt::print("{:>10} {:2} {:8.1f} a second, of {:6.0f} bytes\n", kLanes.at(static_cast<int>(kind.first)), kind.second,
               each.messages / seconds / machines, each.bytes / each.messages);
    total += each.messages;
  }
  fmt::print("{:.0f} messages a second in all, and {} rewinds\n", total / seconds / machines,
             cluster.plan().generation - 1);
  return 0;
}

}  // namespace
}  // namespace tidelock::sim

int main(int count, char** words) {
  if (count != 5) return fmt::print(stderr, "usage: array_bench GRAPH MACHINES RATE SECONDS\n"), 2;
  return tidelock::sim::count(tidelock::sim::idle_graph(words[1]), std::stoul(words[2]), std::stod(words[3]),
                              std::stod(words[4]));
}
