// A failure touches only the cells that it must.
#include "coordinator/nodes/survivors.hpp"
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
  EXPECT_THAT(array.went_back, ElementsAre("engine5", "feed5"));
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

TEST_F(Confined, AFrozenMachineTakesBackOnlyItsOwnNodesAndDoesNoHarmWhenItWakes) {
  array.computer(5).pause_all();
  array.run_for(3s);
  EXPECT_THAT(array.went_back, ElementsAre("engine5", "feed5"));
  array.computer(5).resume_all();
  array.run_for(3s);
  EXPECT_THAT(array.went_back, ElementsAre("engine5", "feed5"));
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
  EXPECT_EQ(plan.cell_with(engine(5)).began, 3U);
  EXPECT_THAT(array.went_back, ElementsAre("engine5", "engine6", "feed5", "feed6"));
  EXPECT_LT(array.longest_gap / 1ms, 50);
}

// Their hosts' engines have yet to reach the cut that they start from, and must not wait for their records before it.
TEST(Orphans, LeaveNoStretchWithoutItsRecords) {
  Array array(8, {.clock = {.rate = kRate}, .stride = 200});
  array.run_for(4s);
  array.computer(5).kill_all();
  array.computer(7).kill_all();
  const Round before = array.made;
  array.run_for(8s);
  EXPECT_THAT(array.went_back, ElementsAre("engine5", "engine7", "feed5", "feed7"));
  EXPECT_TRUE(array.cluster.status().value().kept.stretches.covers(Rounds{1, before / 200 + 2}));
}

TEST(Orphans, ShareACellOnceTheirHostHasManyAndStillLeaveItsOwnNodesAlone) {
  Array array(10);
  array.cluster.workload().round_cost = [](NodeId) { return 20us; };
  array.run_for(3s);
  const Plan& plan = array.cluster.plan();
  std::map<MachineId, std::set<Generation>> ever;
  for (int leaving = 9; leaving >= 2; --leaving) {
    array.cluster.ask(
        {.verb = Verb::set_standing, .machine = fmt::format("m{}", leaving), .standing = Standing::drained}, 5s);
    array.run_for(2s);
    std::map<MachineId, std::set<Generation>> now;
    for (NodeId node = 0; node < plan.placement.size(); ++node) {
      const auto [machine, began] = plan.cell_with(node);
      for (auto* cells : {&now, &ever}) (*cells)[machine].insert(began);
      EXPECT_LE(now[machine].size(), kMostCells);
    }
  }
  EXPECT_GT(std::max(ever[plan.find_machine("m0")].size(), ever[plan.find_machine("m1")].size()), kMostCells);
  for (const char* own : {"sum", "feed0", "engine0", "feed1", "engine1"})
    EXPECT_FALSE(array.went_back.contains(own)) << own;
}

// The writer is alone on m1, and its reader is a delay further from each cut.
struct LoneWriter : testing::Test {
  static constexpr NodeId kWriter = 0;

  LoneWriter() {
    cluster.add_machines(1);
    world.run_for(100ms);
    cluster.add_machines(4);
    const Graph graph = parse_graph(R"(
      name = "pair"
      defaults = { frame = 16, delay = 2048, bound = 4096 }
      node = [{ name = "dish", stage = "noise", params = { seed = 1 }, machine = "m1" },
              { name = "sum", stage = "mix", params = { seed = 2 }, machine = "m2" }]
      link = [{ from = "dish", to = "sum" }]
      output = [{ name = "out", from = "sum" }])",
                                    "pair.toml", cluster.workload().catalog);
    cluster.workload().on_turn = [this](NodeId node, const Assignment&, Round round) {
      if (node == kWriter) written = round;
    };
    EXPECT_TRUE(cluster.submit(graph, {.clock = {.rate = kRate}, .machines = 5, .stride = 200}));
    world.run_for(5s);
  }
  Computer& computer(const char* name) { return cluster.machine(name).computer(); }
  Round next_cut() {
    EXPECT_TRUE(world.run_until([&] { return cluster.plan().generation == 2; }, world.now() + 3s));
    return cluster.plan().cuts[0];
  }

  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Round written = 0;
};

TEST_F(LoneWriter, GoesBackOnlyAMoment) {
  const Round before = written;
  computer("m1").kill_all();
  EXPECT_GT(next_cut() + 400, before);
}

TEST_F(LoneWriter, IsReplacedAtOnceWhenNothingListensOnItsMachine) {
  const Time began = world.now();
  computer("m1").kill_all();
  next_cut();
  EXPECT_LT((world.now() - began) / 1ms, 60);
}

TEST_F(LoneWriter, GoesBackToWhatItsReaderHasReceived) {
  const Round before = written;
  world.fabric().cut_one_way(computer("m1"), computer("m2"));
  world.run_for(500ms);
  cluster.node_process(kWriter)->kill();
  EXPECT_LE(next_cut(), before);
  world.fabric().heal_all();
  world.run_for(3s);
  EXPECT_EQ(cluster.plan().generation, 2U);
}

TEST_F(LoneWriter, GoesBackForTheRecordsThatWereLostWithItsMachine) {
  computer("m1").drive().hang(Drive::Hang::writes);
  world.run_for(700ms);
  const Round before = written;
  computer("m1").cut_power();
  world.run_for(6s);
  EXPECT_TRUE(cluster.status().value().kept.stretches.covers(Rounds{1, before / 200 + 2}));
}

}  // namespace
}  // namespace tidelock::sim::deep
