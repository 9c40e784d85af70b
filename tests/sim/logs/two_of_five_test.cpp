// Among five or more machines, two cannot give input what it is promised. The feeds wait, and all else goes on.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

struct TwoOfFive : Histories {
  const std::string common = frames({0, kCommon}, 'c');
  const Rounds next{kCommon, 400};
  const std::string more = frames(next, 'a');

  void start_and_feed(std::uint32_t machines) {
    start(machines, options);
    ASSERT_TRUE(feed({0, kCommon}, common));
    world.run_for(1s);
  }
  Group members() const {
    Group names;
    for (const MachineId id : log(kFeed).tail.ensemble.machines()) names.push_back(cluster.plan().machines[id].name);
    return names;
  }
  Drive& drive(const std::string& name) { return cluster.machine(name).computer().drive(); }
  void expect_a_wait() {
    EXPECT_FALSE(feed(next, more));
    EXPECT_EQ(status().logs[kFeed].committed, kCommon);
    EXPECT_FALSE(status().logs[kFeed].open);
    EXPECT_THAT(status().problems, Contains(HasSubstr("the feeds wait for a third machine")));
  }
  // Only the other two store these rounds, before the head of three whole copies fails.
  Group leave_rounds_on_two_members() {
    start_and_feed(5);
    leave_on({"m0", "m1", "m2"});
    const Group group = members();
    const auto [process, view] = client();
    auto& feeder = process.emplace<FeedClient>(view, kFeed, kCommon, kMiB);
    feeder.on_acked = [](const Acked&) {};
    drive(group[0]).hang(Drive::Hang::writes);
    feeder.push(Buffer(std::string(more)));
    world.run_for(100ms);
    process.kill();
    leave_on({group[1], group[2]});
    drive(group[0]).hang(Drive::Hang::nothing);
    return {group[1], group[2]};
  }
};

TEST_F(TwoOfFive, AcknowledgeNothingUntilAThirdIsBack) {
  start_and_feed(5);
  leave_on({"m1", "m2"});
  expect_a_wait();
  EXPECT_THAT(status().problems, Contains(AllOf(HasSubstr("one of m0, m3 and m4"), HasSubstr("tidelock forget"))));
  leave_on({"m1", "m2", "m4"});
  EXPECT_TRUE(feed(next, more));
  EXPECT_THAT(status().problems, Not(Contains(HasSubstr("third machine"))));
  cut_all_power();
  drive("m1").wipe();
  drive("m2").wipe();
  leave_on(all());
  world.run_for(10s);
  EXPECT_EQ(read(kFeed), common + more);
}

TEST_F(TwoOfFive, GoOnOnceForgettingHasMadeTheClusterSmaller) {
  start_and_feed(5);
  leave_on({"m1", "m2"});
  set_standing({"m4"}, Standing::forgotten);
  expect_to_go_on(common);
}

TEST_F(TwoOfFive, StopWhenTheClusterGrowsToFiveAroundThem) {
  start_and_feed(5);
  set_standing({"m4"}, Standing::drained);
  leave_on({"m1", "m2"});
  ASSERT_EQ(log(kFeed).tail.state, TailState::open);
  set_standing({"m4"}, Standing::in_service);
  expect_a_wait();
}

TEST_F(TwoOfFive, StopWhenTheClusterGrowsToFiveWithFullDisks) {
  start_and_feed(5);
  set_standing({"m0", "m3", "m4"}, Standing::drained);
  ASSERT_EQ(log(kFeed).tail.ensemble.code.n, 2);
  for (const char* name : {"m0", "m3", "m4"}) drive(name).set_capacity(0);
  set_standing({"m0", "m3", "m4"}, Standing::in_service);
  EXPECT_FALSE(feed(next, more));
  EXPECT_EQ(status().logs[kFeed].committed, kCommon);
  drive("m0").set_capacity(1024 * kMiB);
  world.run_for(40s);
  EXPECT_TRUE(feed(next, more));
  EXPECT_EQ(log(kFeed).tail.ensemble.code.losses(), 2);
}

TEST_F(TwoOfFive, RunTheGraphOnWhatIsLoggedAndGiveItsOutput) {
  options.clock.rate = 50;
  start_and_feed(5);
  ASSERT_LT(status().logs[kOutput].committed, kCommon);
  leave_on({"m1", "m3"});
  world.run_for(10s);
  expect_a_wait();
  expect_whole(common);
}

TEST_F(TwoOfFive, TakeInNoRoundsThatOnlyTheyHave) {
  Group left = leave_rounds_on_two_members();
  expect_a_wait();
  cluster.node_process(kMixer)->kill();
  world.run_for(3s);
  EXPECT_EQ(read(kOutput), output_for(common + more).substr(0, (kCommon + kDelay) * kFrameBytes));
  left.emplace_back("m4");
  leave_on(left);
  EXPECT_EQ(status().logs[kFeed].committed, next.end);
  expect_to_go_on(common + more);
}

TEST_F(TwoOfFive, StillRunTheGraphWhileSuchRoundsKeepTheFeedClosed) {
  options.clock.rate = 20;
  leave_rounds_on_two_members();
  ASSERT_LT(status().logs[kOutput].committed, kCommon);
  world.run_for(20s);
  EXPECT_GE(status().logs[kOutput].committed, kCommon);
}

TEST_F(TwoOfFive, AreNotAllThatADrainLeavesAFeed) {
  start_and_feed(6);
  leave_on({"m0", "m1", "m2"});
  set_standing({members().back()}, Standing::drained);
  EXPECT_TRUE(feed(next, more));
  EXPECT_EQ(log(kFeed).tail.ensemble.code.losses(), 2);
}

TEST_F(TwoOfFive, AreNotAllThatADrainLeavesOfAcknowledgedInput) {
  start(6, options);
  leave_on({"m0", "m1", "m2"});
  ASSERT_TRUE(feed({0, kCommon}, common));
  order(Verb::stop, "pair");
  set_standing({"m2"}, Standing::drained);
  world.run_for(20s);
  cut_all_power();
  drive("m0").wipe();
  drive("m1").wipe();
  leave_on(all());
  world.run_for(10s);
  EXPECT_EQ(read(kFeed), common);
}

struct TwoWithRoom : TwoOfFive, testing::WithParamInterface<bool> {};

TEST_P(TwoWithRoom, LetNoCheckpointOfTheirOwnStandInForInput) {
  options.clock.rate = 20;
  options.retain = 10;
  start_and_feed(5);
  if (!GetParam()) leave_on({"m1", "m2"});
  for (const char* name : {"m0", "m3", "m4"}) drive(name).set_capacity(0);
  world.run_for(40s);
  ASSERT_GE(status().logs[kOutput].committed, kCommon);
  cut_all_power();
  for (const char* name : {"m1", "m2"}) drive(name).wipe();
  for (const char* name : {"m0", "m3", "m4"}) drive(name).set_capacity(1024 * kMiB);
  leave_on(all());
  world.run_for(10s);
  ASSERT_TRUE(feed(next, more));
  world.run_for(40s);
  EXPECT_GE(status().logs[kOutput].committed, next.end);
}
INSTANTIATE_TEST_SUITE_P(OthersAreUp, TwoWithRoom, testing::Bool());

TEST_F(TwoOfFive, AreNotAllThatAStragglerLeavesAFeed) {
  start_and_feed(5);
  leave_on({"m0", "m1", "m2"});
  Computer& sick = cluster.machine("m2").computer();
  const Epoch epoch = log(kFeed).tail.epoch;
  for (int stutters = 0; stutters < 40; ++stutters) {
    sick.pause_all();
    world.run_for(200ms);
    sick.resume_all();
    world.run_for(20ms);
    ASSERT_THAT(cluster.map().stragglers, testing::IsEmpty());
  }
  EXPECT_EQ(log(kFeed).tail.epoch, epoch);
}

TEST_F(TwoOfFive, AcknowledgeNothingIfTheOthersDisksAreFull) {
  start_and_feed(5);
  for (const char* name : {"m0", "m3", "m4"}) drive(name).set_capacity(0);
  EXPECT_FALSE(feed(next, more));
  EXPECT_EQ(status().logs[kFeed].committed, kCommon);
  drive("m0").set_capacity(1024 * kMiB);
  world.run_for(40s);
  EXPECT_TRUE(feed(next, more));
}

}  // namespace
}  // namespace tidelock::sim
