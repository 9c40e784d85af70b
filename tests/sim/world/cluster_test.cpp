#include <gtest/gtest.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"

namespace tidelock::sim {
namespace {

constexpr const char* kChain = R"(
name = "chain"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "input", machine = "m0" },
        { name = "sum", stage = "mix", params = { seed = 1 }, machine = "m1" }]
link = [{ from = "dish", to = "sum" }]
output = [{ name = "out", from = "sum" }]
)";

struct SimClusterTest : testing::Test {
  World world{1, Weather{}};
  SimCluster cluster{world};

  void submit(Round rounds) {
    cluster.add_machines(3);
    const Graph graph = parse_graph(kChain, "chain.toml", cluster.workload().catalog);
    ASSERT_TRUE(cluster.submit(graph, {.rounds = rounds, .synthetic = 7, .machines = 3}));
  }
};

TEST_F(SimClusterTest, RunsAsFastAsItsSlowestNodeAllows) {
  cluster.workload().round_cost = [](NodeId node) { return node == 1 ? 1000us : 10us; };
  submit(100'000);
  const Time began = world.now();
  world.run_for(2s);
  const auto saved = static_cast<double>(cluster.status().value().progress());  // Asking takes time too.
  EXPECT_NEAR(saved / to_seconds(world.now() - began), 925, 100);
  EXPECT_LT(world.now() - began, 2500ms);
}

TEST_F(SimClusterTest, RestartsOnlyTheNodeThatWasKilled) {
  cluster.workload().round_cost = [](NodeId) { return 500us; };
  submit(2000);
  world.run_for(600ms);
  cluster.node_process(1)->kill();
  ASSERT_TRUE(world.run_until([&] { return cluster.plan().state == RunState::done; }, 10s));
  const Status status = cluster.status().value();
  EXPECT_EQ(status.nodes[0].report.processes, 1);
  EXPECT_EQ(status.nodes[1].report.processes, 2);
}

// Its first syncs are of the label, the plan and the graph, and later ones of logs and checkpoints.
TEST(FailedSync, StopsTheAgentWhicheverFileItWasOf) {
  for (unsigned sound = 0; sound < 20; ++sound) {
    World world(1, Weather{});
    SimCluster cluster(world);
    cluster.workload().round_cost = [](NodeId) { return 500us; };
    cluster.add_machines(3);
    SimMachine& machine = cluster.machine("m0");
    std::string failure;
    machine.on_failure = [&](const std::string& message) { failure = message; };
    machine.computer().drive().fail_next_syncs(1, sound);
    cluster.submit(parse_graph(kChain, "chain.toml", cluster.workload().catalog), {.synthetic = 7, .machines = 2});
    world.run_until([&] { return !machine.running(); }, world.now() + 2s);
    EXPECT_TRUE(failure.starts_with("cannot write or sync")) << "after " << sound << " sound syncs";
  }
}

}  // namespace
}  // namespace tidelock::sim
