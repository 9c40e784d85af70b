// array_bench GRAPH MACHINES RATE SECONDS [FAULT_S]: runs the real agents on simulated machines, and counts what the
// mean one sends. Every stage is swapped for one that does nothing, so only the frames take time and memory.
// With FAULT_S a machine fails that often, and returns 3 s later: frozen, without power, and killed, in turn.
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

// Any but the coordinator and those of the outputs' nodes, which no link hides.
void strike_every(Duration period, SimCluster& cluster, const Graph& graph, int strikes = 0) {
  World& world = cluster.world();
  const Plan& plan = cluster.plan();
  const auto is_exposed = [&](MachineId id) {
    return std::ranges::any_of(graph.outputs, [&](const LogSpec& output) { return plan.placement[output.node] == id; });
  };
  MachineId id = world.random().pick(plan.placement);
  while (is_exposed(id)) id = world.random().pick(plan.placement);
  SimMachine& machine = cluster.machine(plan.machines[id].name);
  if (strikes % 3 == 0) machine.computer().pause_all();
  if (strikes % 3 == 1) machine.computer().cut_power();
  if (strikes % 3 == 2) machine.computer().kill_all();
  world.after(3s, [&machine, strikes] { strikes % 3 == 0 ? machine.computer().resume_all() : machine.start(); });
  world.after(period, [=, &cluster, &graph] { strike_every(period, cluster, graph, strikes + 1); });
}

int count(const Graph& graph, std::uint32_t machines, double rate, double seconds, double fault_s) {
  std::map<std::pair<Lane, int>, Sent> sent;
  World world(1, Weather{});
  const Narrator narrator(world, false);
  SimCluster cluster(world);
  cluster.workload().catalog.add({{.name = "idle", .make = make<Idle>, .most_rounds = 64}}, false);
  Round made = 0;  // By the first output's node.
  Time made_at{};
  Duration longest_gap{};
  cluster.workload().on_turn = [&](NodeId node, const Assignment&, Round round) {
    if (graph.outputs.empty() || node != graph.outputs[0].node || round <= made) return;
    made = round;
    longest_gap = std::max(longest_gap, world.now() - std::exchange(made_at, world.now()));
  };
  cluster.add_machines(1, {.cores = 0});
  world.run_for(300ms);
  cluster.add_machines(machines);
  if (!cluster.submit(graph, {.clock = {.rate = rate}, .synthetic = 1, .machines = machines + 1})) return 1;
  world.run_for(fault_s > 0 ? 8s : 2s);

  world.fabric().on_delivery = [&](const Process& from, const Process& to, Lane lane, const Message& message) {
    if (&from.computer() == &to.computer()) return;
    Sent& kind = sent[{lane, message.type}];
    kind = {kind.messages + 1, kind.bytes + static_cast<double>(message.head.size() + message.body.size())};
  };
  fmt::print(stderr, "counting\n");
  double dials = 0;
  world.fabric().route = [&](const Address& address, Lane) { return ++dials, address; };
  const Round made_before = made;
  longest_gap = {};
  if (fault_s > 0) strike_every(from_seconds(fault_s), cluster, graph);
  world.run_for(from_seconds(seconds));
  double total = 0;
  for (const auto& [kind, each] : sent) {
    fmt::print("{:>10} {:2} {:8.1f} a second, of {:6.0f} bytes\n", kLanes.at(static_cast<int>(kind.first)), kind.second,
               each.messages / seconds / machines, each.bytes / each.messages);
    total += each.messages;
  }
  fmt::print("{:.0f} messages a second in all, and {} rewinds\n", total / seconds / machines,
             cluster.plan().generation - 1);
  fmt::print("{:.3f} connections a second; the output made {:.3f} of its rounds, with a longest gap of {} ms\n",
             dials / seconds / machines, static_cast<double>(made - made_before) / rate / seconds,
             std::max(longest_gap, world.now() - made_at) / 1ms);
  return 0;
}

}  // namespace
}  // namespace tidelock::sim

int main(int count, char** words) {
  if (count != 5 && count != 6)
    return fmt::print(stderr, "usage: array_bench GRAPH MACHINES RATE SECONDS [FAULT_S]\n"), 2;
  return tidelock::sim::count(tidelock::sim::idle_graph(words[1]), std::stoul(words[2]), std::stod(words[3]),
                              std::stod(words[4]), count == 6 ? std::stod(words[5]) : 0);
}
