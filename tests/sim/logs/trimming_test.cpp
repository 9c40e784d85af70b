// Deleting old input while the graph is replaying it.
#include <gtest/gtest.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

// The tone can run far ahead of the dish, and the dish's frames are too large to be read far ahead.
constexpr const char* kGraph = R"(
name = "tone"
defaults = { frame = 16384 }
node = [{ name = "dish", stage = "input", machine = "m1" },
        { name = "tone", stage = "noise", params = { seed = 1 }, machine = "m1" },
        { name = "sum", stage = "mix", params = { seed = 2 }, machine = "m2" }]
link = [{ from = "dish", to = "sum" }, { from = "tone", to = "sum", bound = 1024 }]
output = [{ name = "out", from = "sum" }]
)";
constexpr NodeId kDish = 0;
constexpr NodeId kTone = 1;
constexpr NodeId kSum = 2;

TEST(Trimming, SparesTheInputThatAReplayHasYetToRead) {
  World world{1, Weather{}};
  const Narrator narrator{world, false};
  SimCluster cluster{world};
  cluster.add_machines(14);  // So that the output has followers that the feed has not.
  const Graph graph = parse_graph(kGraph, "tone.toml", cluster.workload().catalog);
  ASSERT_TRUE(cluster.submit(graph, {.clock = {.rate = 2000}, .synthetic = 1, .retain = 10, .machines = 14}));
  world.run_for(1s);

  // The rewind cannot use the latest cut, since the output before it is saved only a moment later.
  const std::vector<MachineId> members = cluster.plan().logs[1].tail.ensemble.machines();
  const auto hang_followers = [&](Drive::Hang hang) {
    for (const MachineId id : std::span(members).subspan(1))
      cluster.machine(cluster.plan().machines[id].name).computer().drive().hang(hang);
  };
  hang_followers(Drive::Hang::writes);
  world.run_for(600ms);
  for (const NodeId node : {kTone, kSum}) cluster.node_process(node)->kill();
  ASSERT_TRUE(world.run_until([&] { return cluster.plan().generation == 2; }, world.now() + 1s));
  cluster.node_process(kDish)->pause();
  hang_followers(Drive::Hang::nothing);
  world.run_for(3s);
  ASSERT_EQ(cluster.plan().generation, 2U);
  const Round passed_over = cluster.status().value().checkpoint;
  ASSERT_GT(passed_over, cluster.plan().cuts[0]);

  cluster.node_process(kDish)->resume();
  world.run_for(3s);
  const Status status = cluster.status().value();
  EXPECT_GT(status.progress() + 200, status.scheduled) << to_text(status);
  EXPECT_GT(status.logs[0].trimmed, passed_over);
}

}  // namespace
}  // namespace tidelock::sim
