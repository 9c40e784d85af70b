// With three machines or more, a run ends although one fault never does (docs/simulator.md, `outlasts`), and the
// cluster takes work away from a machine that holds the rest back (docs/sick-machines.md).
// journal/testing/what-the-seeds-found.md has seed 4010369 as "still open"; this is the same fault with no other.
//
// The coordinator's card is slow, within the range that the seeds draw. Every report reaches it late, so it blames the
// sound machines in turn, and keeps its role and its nodes. A run of 6 s is not done after two minutes, and has rewound
// many times. Nothing tells a coordinator how old a report is, so it does not see that it should give way.
#include <gmock/gmock.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"
#include "hunt/random_graph.hpp"

namespace tidelock::sim {
namespace {

void expect_to_outlast_a_slow_card(std::uint64_t seed, const std::string& sick) {
  World world{seed, Weather{}};
  const Narrator narrator{world, false};
  SimCluster cluster{world};
  const auto machines = static_cast<std::uint32_t>(3 + seed % 5);
  cluster.add_machines(1, {.cores = 2});
  world.run_for(100ms);  // So m0 coordinates.
  cluster.add_machines(machines - 1, {.cores = 2});
  const Graph graph =
      parse_graph(draw_crowded_graph(world.random(), machines, 128), "g.toml", cluster.workload().catalog);
  ASSERT_TRUE(cluster.submit(graph, {.rounds = 300, .clock = {.rate = 50}, .synthetic = 1, .machines = machines}));
  cluster.machine(sick).computer().sickness.card_bytes_per_second = 50 * kKiB;
  EXPECT_TRUE(world.run_until([&] { return cluster.plan().state == RunState::done; }, world.now() + 120s))
      << "seed " << seed << ": generation " << cluster.plan().generation << ", and " << cluster.map().coordinator.name
      << " coordinates";
  for (Computer& computer : world.computers()) computer.kill_all();
}

TEST(SlowCard, OnTheCoordinatorIsOutlasted) {
  for (const std::uint64_t seed : {28, 62, 94, 179}) expect_to_outlast_a_slow_card(seed, "m0");
}

TEST(SlowCard, OnAnotherMachineIsOutlasted) {
  for (const std::uint64_t seed : {28, 62, 94, 179}) expect_to_outlast_a_slow_card(seed, "m1");
}

// After the rewind, each link's backlog crosses the card as one message, which takes seconds.
TEST(SlowCard, UnderPinnedNodesIsOutlastedThoughTheRunRewinds) {
  constexpr const char* kGraph = R"(
name = "g"
node = [{ name = "dish", stage = "input", machine = "m0" },
        { name = "far", stage = "mix", params = { seed = 1 }, machine = "m1" },
        { name = "near", stage = "mix", params = { seed = 2 }, machine = "m0" }]
link = [{ from = "dish", to = "far", delay = 1, bound = 7, frame = 3152 },
        { from = "far", to = "near", delay = 11, bound = 12, frame = 3680 }]
output = [{ name = "out", from = "near", frame = 12 }]
)";
  for (const Pacing pacing : {Pacing::elastic, Pacing::barrier}) {
    World world{1, Weather{}};
    const Narrator narrator{world, false};
    SimCluster cluster{world};
    for (int added = 0; added < 4; ++added, world.run_for(100ms)) cluster.add_machines(1, {.cores = 2});
    ASSERT_TRUE(cluster.submit(parse_graph(kGraph, "g.toml", cluster.workload().catalog),
                               {.rounds = 27, .clock = {pacing, 5}, .synthetic = 1, .machines = 4}));
    cluster.machine("m0").computer().sickness.card_bytes_per_second = 50 * kKiB;
    world.run_for(3s);
    cluster.node_process(1)->kill();
    EXPECT_TRUE(world.run_until([&] { return cluster.plan().state == RunState::done; }, world.now() + 120s));
    for (Computer& computer : world.computers()) computer.kill_all();
  }
}

}  // namespace
}  // namespace tidelock::sim
