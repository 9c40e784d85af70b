// Saved output that has lost every copy, while its input is still there.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::IsEmpty;

struct Recomputation : SmallRun {
  void damage_every_copy(LogId id, Round round) {
    const std::size_t record_bytes = RecordFormat(0, id, 0, kFrameBytes).record_bytes();
    for (SimMachine& each : cluster.machines()) {
      Drive& drive = each.computer().drive();
      const std::string path = LogFileName{id, 0, 0}.path(cluster.plan().run);
      if (drive.visible(path)) drive.flip_bit(path, 8 * round * record_bytes);
    }
  }
  // So that no head has the rounds in its memory.
  void restart_all() {
    cut_all_power();
    start_all();
    world.run_for(10s);
  }
};

TEST_F(Recomputation, RoundsThatOnlyTwoOldDisksHadSyncedComeBack) {
  start(7);
  trickle({0, 1000});
  std::map<SimMachine*, Drive::Image> old;
  for (const std::size_t place : {0, 1})
    old[&member(kOutput, place)] = member(kOutput, place).computer().drive().snapshot();
  Drive& laggard = member(kOutput, 2).computer().drive();
  laggard.hang(Drive::Hang::writes);
  trickle({1000, 2000});
  const std::string saved = read(kOutput);
  ASSERT_EQ(saved.size(), (2000 + kDelay) * kFrameBytes);
  ASSERT_EQ(status().logs[kOutput].committed, 2000 + kDelay);

  cut_all_power();
  laggard.hang(Drive::Hang::nothing);
  for (const auto& [holder, image] : old) holder->computer().drive().restore(image);
  cluster.on_new_plan = [this](const Plan&) { EXPECT_TRUE(log(kOutput).lost.empty()); };
  start_all();
  world.run_for(10s);
  EXPECT_EQ(read(kOutput), saved);
  EXPECT_THAT(status().problems, IsEmpty());
}

TEST_F(Recomputation, NoReadEndsAtALaggardsLastRoundWhenTheOtherTwoDisksAreOld) {
  start(7);
  trickle({0, 1000});
  std::map<SimMachine*, Drive::Image> old;
  for (const std::size_t place : {0, 1})
    old[&member(kOutput, place)] = member(kOutput, place).computer().drive().snapshot();
  trickle({1000, 2000});
  const std::string key = progress_key(cluster.plan().run);
  const Buffer note = world.etcd().peek(key).value;
  ASSERT_TRUE(feed({2000, 2050}));
  world.run_for(100ms);
  Drive& laggard = member(kOutput, 2).computer().drive();
  laggard.hang(Drive::Hang::writes);
  ASSERT_TRUE(feed({2050, 2100}));
  world.run_for(100ms);
  const std::string saved = read(kOutput);

  cut_all_power();
  world.etcd().put(key, note, kAnyRevision);  // As if the last second's had not been written.
  laggard.hang(Drive::Hang::nothing);
  for (const auto& [holder, image] : old) holder->computer().drive().restore(image);
  cluster.workload().round_cost = [](NodeId) { return 1min; };
  start_all();
  world.run_for(5s);
  EXPECT_EQ(log(kOutput).least_sure_end() * kFrameBytes, saved.size());
}

TEST_F(Recomputation, TheGraphLeapsToItsLatestCheckpointOnceAnEarlyRoundIsMended) {
  start(3);
  trickle({0, 5000});
  const std::string saved = read(kOutput);
  damage_every_copy(kOutput, 100);
  cluster.workload().round_cost = [](NodeId) { return 1ms; };
  Round replayed = 0;
  cluster.workload().on_input = [&](NodeId, Round, ByteView) { ++replayed; };
  restart_all();
  EXPECT_EQ(read(kOutput), saved);
  world.run_for(10s);
  EXPECT_LT(replayed, 2000U);
  EXPECT_THAT(status().problems, IsEmpty());
}

// One replay cannot pass both, since input between them is lost.
TEST_F(Recomputation, TwoOutputsAreMendedFromACheckpointEach) {
  constexpr LogId kSide = 2;
  cluster.add_machines(3);
  ASSERT_TRUE(cluster.submit(parse_graph(R"(
name = "pair"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "input" }, { name = "sum", stage = "mix", params = { seed = 2 } },
        { name = "ahead", stage = "noise", params = { seed = 1 } }]
link = [{ from = "dish", to = "sum" }, { from = "ahead", to = "sum" }]
output = [{ name = "out", from = "sum" }, { name = "side", from = "sum" }])",
                                         "pair.toml", cluster.workload().catalog),
                             {.machines = 3}));
  world.run_for(500ms);
  trickle({0, 2000});
  ASSERT_TRUE(feed({2000, 2003}));
  world.run_for(2s);
  const std::array saved{read(kOutput), read(kSide)};
  const Round cut = status().checkpoint;
  ASSERT_GT(cut, 100);
  damage_every_copy(kSide, cut + 25);
  damage_every_copy(kFeed, cut - 5);
  damage_every_copy(kOutput, 2002 + kDelay);
  cluster.workload().round_cost = [](NodeId) { return 4ms; };  // So that it is seen to pass the cut's round.
  restart_all();
  EXPECT_TRUE(read(kSide) == saved[1]);
  EXPECT_TRUE(read(kOutput) == saved[0]);
}

// The mixer is slow, so that its replay towards a damaged round takes some seconds.
struct DuringAReplay : Recomputation {
  static constexpr Round kDamaged = 1500;
  std::string saved;
  Time began{};

  void SetUp() override {
    start(3);
    trickle({0, 2000});
    saved = read(kOutput);
    damage_every_copy(kOutput, kDamaged);
    cluster.workload().round_cost = [](NodeId node) { return node == kMixer ? 4ms : 10us; };
    cut_all_power();
    start_all();
    ASSERT_TRUE(await_recomputing(kDamaged));
    began = world.now();
    world.run_for(300ms);
    ASSERT_FALSE(log(kOutput).recompute.empty());
  }
  bool await_recomputing(Round round) {
    return world.run_until([&] { return log(kOutput).recompute.next(round) == round; }, world.now() + 10s);
  }
  void expect_all_mended() {
    world.etcd().set_up(true);
    world.run_for(30s);
    EXPECT_THAT(status().problems, IsEmpty());
    EXPECT_TRUE(read(kOutput) == saved);
  }
};

TEST_F(DuringAReplay, DamageBehindItIsMendedThoughEtcdIsDownWhenItShouldBeginAgain) {
  const Generation replay = cluster.plan().generation;
  damage_every_copy(kOutput, 10);
  ASSERT_TRUE(await_recomputing(10));
  world.run_for(began + 950ms - world.now());
  ASSERT_EQ(cluster.plan().generation, replay);
  world.etcd().set_up(false);
  world.run_for(150ms);  // Too short for another machine to take over.
  expect_all_mended();
}

TEST_F(DuringAReplay, ARoundThatIsDamagedAgainBeforeThePlanShowsItMendedIsMendedAgain) {
  world.etcd().set_up(false);
  world.run_for(10s);
  damage_every_copy(kOutput, kDamaged);
  world.run_for(5s);
  expect_all_mended();
}

TEST_F(Recomputation, ARunThatHasEndedIsMendedAndStaysAsItEnded) {
  start(3);
  trickle({0, 2000});
  cluster.ask({.verb = Verb::stop}, 1s);
  world.run_for(1s);
  const std::string saved = read(kOutput);
  ASSERT_TRUE(feed({2000, 3000}));
  damage_every_copy(kOutput, 1500);
  restart_all();
  EXPECT_EQ(read(kOutput), saved);
  world.run_for(5s);
  EXPECT_THAT(status().problems, IsEmpty());
  EXPECT_EQ(status().state, RunState::stopped);
  EXPECT_EQ(cluster.node_process(kMixer), nullptr);
}

TEST_F(Recomputation, WithRetentionItStartsFromACheckpointThatWasKept) {
  start(3, {.retain = 3000});
  trickle({0, 6000});
  world.run_for(5s);
  ASSERT_GT(log(kFeed).trimmed, 0U);
  const std::string saved = read(kOutput);
  damage_every_copy(kOutput, 5000);
  restart_all();
  EXPECT_EQ(read(kOutput), saved);
}

struct WithinAPin : Recomputation, testing::WithParamInterface<bool> {};

TEST_P(WithinAPin, ItStartsFromThePinsCheckpointAndTheRunGoesOn) {
  start(3, {.retain = 500, .stride = 256});
  // One starts from round 0, and the other from a record.
  const std::map<std::string, Rounds> pins{{"first", {100, 200}}, {"second", {1500, 1600}}};
  for (const auto& [name, span] : pins) ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .name = name, .span = span}, 10s));
  trickle({0, 4000});
  world.run_for(5s);
  ASSERT_GT(log(kFeed).trimmed, 2500U);
  ASSERT_FALSE(log(kFeed).keeps({1000, 1001}));
  if (GetParam()) cluster.ask({.verb = Verb::stop}, 1s);
  const std::string saved = read(kOutput, pins.at("first")) + read(kOutput, pins.at("second"));
  ASSERT_EQ(saved.size(), 200 * kFrameBytes);

  for (const Round round : {150, 1550}) damage_every_copy(kOutput, round);
  restart_all();
  EXPECT_TRUE(read(kOutput, pins.at("first")) + read(kOutput, pins.at("second")) == saved);
  trickle({4000, 4200});
  world.run_for(5s);
  EXPECT_THAT(status().problems, IsEmpty());
  EXPECT_EQ(status().logs[kOutput].committed, (GetParam() ? 4000 : 4200) + kDelay);
}

INSTANTIATE_TEST_SUITE_P(Stopped, WithinAPin, testing::Bool());

TEST_F(Recomputation, TheRunGoesOnIfAPinIsRemovedWhileItsRoundsAreBeingComputed) {
  start(3, {.retain = 500, .stride = 256});
  ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .name = "burst", .span = {1500, 1600}}, 10s));
  trickle({0, 4000});
  world.run_for(5s);
  damage_every_copy(kOutput, 1550);
  cluster.workload().round_cost = [](NodeId) { return 100ms; };
  restart_all();
  ASSERT_THAT(cluster.plan().cuts, testing::ElementsAre(1280));
  ASSERT_TRUE(cluster.ask({.verb = Verb::unpin, .name = "burst"}, 10s));
  cluster.workload().round_cost = [](NodeId) { return 10us; };
  trickle({4000, 4200});
  EXPECT_EQ(status().logs[kOutput].committed, 4200 + kDelay);
}

TEST_F(Recomputation, RoundsWhoseInputIsLostTooAreNamedAndTheRunGoesOn) {
  start(3);
  trickle({0, 2000});
  damage_every_copy(kFeed, 500);
  damage_every_copy(kOutput, 100);
  damage_every_copy(kOutput, 1000);
  restart_all();
  trickle({2000, 3000});
  EXPECT_THAT(status().problems, Contains("output out has lost every copy of rounds 1000"));
  EXPECT_EQ(status().logs[kOutput].committed, 3000 + kDelay);
}

TEST_F(Recomputation, RoundsOnMachinesThatStayAwayComeBack) {
  start(7);
  trickle({0, 2000});
  const std::string saved = read(kOutput);
  for (const std::size_t place : {0, 1, 2}) member(kOutput, place).computer().cut_power();
  world.run_for(15s);
  EXPECT_EQ(read(kOutput), saved);
}

TEST_F(Recomputation, AnOutputThatIsCatchingUpWhenItsRunIsStoppedStillCatchesUp) {
  start(7);
  trickle({0, 2000});
  const std::string saved = read(kOutput);
  cluster.workload().round_cost = [](NodeId) { return 1min; };
  ASSERT_TRUE(feed({2000, 3000}));
  for (const std::size_t place : {0, 1, 2}) member(kOutput, place).computer().cut_power();
  world.run_for(3s);
  ASSERT_TRUE(log(kOutput).catching_up());
  cluster.ask({.verb = Verb::stop}, 5s);
  cluster.workload().round_cost = [](NodeId) { return 10us; };
  world.run_for(3min);
  EXPECT_FALSE(log(kOutput).catching_up());
  EXPECT_EQ(read(kOutput).substr(0, saved.size()), saved);
}

}  // namespace
}  // namespace tidelock::sim
