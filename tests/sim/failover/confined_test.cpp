// A failure touches only the cells that it must.
#include "sim/failover/array.hpp"

namespace tidelock::sim::deep {
namespace {

using testing::ElementsAre;

constexpr NodeId engine(NodeId index) { return 2 + 2 * index; }

struct Confined : testing::Test {
  Confined() {
    array.cluster.workload().round_cost = [](NodeId) { return 20us; };
    array.run_for(4s);
    array.longest_gap = {};
  }
  Array array{8};
};

TEST_F(Confined, AKilledNodeTakesOnlyItsCellBackAndTheOutputGoesOn) {
  array.cluster.node_process(engine(5))->kill();
  array.run_for(3s);
  EXPECT_THAT(array.went_back, ElementsAre("engine5", "feed5"));
  EXPECT_LT(array.longest_gap / 1ms, 50);
  const Status status = array.cluster.status().value();
  for (const NodeStatus& node : status.nodes)
    EXPECT_EQ(node.redone > 0, array.went_back.contains(node.name)) << node.name;
  EXPECT_THAT(status.problems, ElementsAre());
  EXPECT_GT(status.machines[5].history_bytes, 0U);
  EXPECT_EQ(array.share_centred(), 1);
}

// The feed's node must make again what its link to the engine beside it held. `sum` is another delay from that cut.
TEST_F(Confined, ACellStartsFromACutThatTheOutputHasYetToReach) {
  const Round before = array.made;
  array.cluster.node_process(engine(5))->kill();
  array.time_to_rewind();
  EXPECT_GT(array.cluster.plan().cuts[0] + kDelay + 500, before);
  array.run_for(3s);
  EXPECT_THAT(array.went_back, ElementsAre("engine5", "feed5"));
}

TEST_F(Confined, SoDoesOneWhoseMachineIsLost) {
  const Round before = array.made;
  array.computer(5).kill_all();
  array.time_to_rewind();
  EXPECT_GT(array.cluster.plan().cuts[0] + kDelay + 600, before);
  array.run_for(3s);
  EXPECT_LE(array.went_back.size(), 6U);
  EXPECT_LT(array.longest_gap / 1ms, 50);
}

TEST_F(Confined, AStormOfFailuresKeepsNoCutFromBeingTaken) {
  for (NodeId strike = 0; strike < 60; ++strike) {
    if (Process* node = array.cluster.node_process(engine(2 + strike % 6))) node->kill();
    array.run_for(100ms);
  }
  EXPECT_GT(array.cluster.plan().generation, 50U);
  EXPECT_GT(array.made, 12'000U);
  EXPECT_GT(array.cluster.status().value().checkpoint + 2 * kDelay + 1000, array.made);
}

TEST_F(Confined, AFrozenMachineTakesBackOnlyThoseThatGetItsNodesAndDoesNoHarmWhenItWakes) {
  array.computer(5).pause_all();
  array.run_for(3s);
  EXPECT_LE(array.went_back.size(), 6U);
  array.computer(5).resume_all();
  array.run_for(3s);
  EXPECT_FALSE(array.went_back.contains("sum"));
  EXPECT_LT(array.longest_gap / 1ms, 50);
}

TEST_F(Confined, ASecondFailureDuringTheRecoveryIsConfinedToo) {
  array.cluster.node_process(engine(5))->kill();
  array.time_to_rewind();
  array.run_for(60ms);
  array.cluster.node_process(engine(6))->kill();
  array.run_for(3s);
  EXPECT_THAT(array.went_back, ElementsAre("engine5", "engine6", "feed5", "feed6"));
  EXPECT_LT(array.longest_gap / 1ms, 50);
}

TEST_F(Confined, AWriterWithNoHistoryGoesBackWithItsReader) {
  array.cluster.workload().history_budget_bytes = 0;
  array.cluster.node_process(engine(5))->kill();
  array.run_for(3s);
  array.cluster.node_process(engine(6))->kill();
  array.run_for(3s);
  const Plan& plan = array.cluster.plan();
  EXPECT_EQ(plan.generation, 3U);
  EXPECT_EQ(plan.cell_of(plan.placement[engine(5)]), 3U);
  EXPECT_THAT(array.went_back, ElementsAre("engine5", "engine6", "feed5", "feed6"));
  EXPECT_LT(array.longest_gap / 1ms, 50);
}

}  // namespace
}  // namespace tidelock::sim::deep
