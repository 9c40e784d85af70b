// `seal --accept-loss` ends a feed without some of its disks. What those have acknowledged returns with them. Bug 1200.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

struct AForcedSeal : Histories {
  const Group early{"m0", "m2", "m4"};
  const Group late{"m1", "m3", "m5"};
  const std::string common = frames({0, kCommon}, 'c');
  const std::string first = common + frames({kCommon, 600}, 'a');
  const std::string second = common + frames({kCommon, 500}, 'b');

  // Leaves the feed open on the late machines alone, in an epoch that etcd knows of.
  void move_to_late_machines() {
    start(6, options);
    ASSERT_TRUE(feed({0, kCommon}, common));
    world.run_for(2s);
    leave_on(late);
    world.run_for(10s);
    ASSERT_EQ(log(kFeed).tail.state, TailState::open);
  }

  void seal_without_late_machines() {
    move_to_late_machines();
    const Etcd::Image snapshot = world.etcd().snapshot();
    EXPECT_TRUE(feed({kCommon, 600}, first.substr(common.size())));
    restart_with(snapshot, early);
    accept_loss();
    EXPECT_EQ(log(kFeed).tail.first, kCommon);
  }

  void feed_others() {
    ASSERT_TRUE(feed({kCommon, 500}, second.substr(common.size())));
    world.run_for(2s);
  }

  void expect_both() {
    world.run_for(20s);
    const std::vector<std::string> runs = names();
    ASSERT_THAT(runs, ElementsAre("pair", StartsWith("pair-fork-")));
    EXPECT_TRUE((std::set{input_of(runs[0]), input_of(runs[1])} == std::set{first, second}));
  }
};

TEST_F(AForcedSeal, LeavesAForkIfTheRunWasFedOtherRounds) {
  seal_without_late_machines();
  feed_others();
  leave_on(all());
  expect_both();
  chosen = {"pair"};
  expect_to_go_on(second);
}

TEST_F(AForcedSeal, LeavesAForkIfTheDisksReturnOneByOne) {
  seal_without_late_machines();
  feed_others();
  for (const std::string& name : late) cluster.machine(name).start(), world.run_for(15s);
  expect_both();
}

TEST_F(AForcedSeal, LeavesAForkIfEtcdIsLostAgain) {
  seal_without_late_machines();
  feed_others();
  restart_with({}, all());
  recover(6);
  expect_both();
}

TEST_F(AForcedSeal, DoesNotOverruleARecoveryThatSealedTheEpochLater) {
  seal_without_late_machines();
  feed_others();
  restart_with({}, late);
  recover(3);
  set_standing(early, Standing::forgotten);
  world.run_for(10s);
  ASSERT_EQ(log(kFeed).tail.first, 600U);
  leave_on(all());
  expect_both();
}

TEST_F(AForcedSeal, IsUndoneIfTheRunWasFedNothingElse) {
  seal_without_late_machines();
  leave_on(all());
  world.run_for(20s);
  EXPECT_THAT(names(), ElementsAre("pair"));
  ASSERT_TRUE(input_of("pair") == first);
  expect_to_go_on(first);
}

TEST_F(AForcedSeal, CanBeGuessedAgainIfOnlyOneDiskReturns) {
  seal_without_late_machines();
  cluster.machine("m1").start();
  world.run_for(20s);
  if (log(kFeed).tail.state != TailState::open) accept_loss();
  ASSERT_TRUE(input_of("pair") == first);
  EXPECT_TRUE(feed({600, 700}));
}

// Bug 1980.
TEST_F(AForcedSeal, NeedNotBeOrderedAgainIfOnlyOneDiskReturns) {
  seal_without_late_machines();
  cluster.machine("m1").start();
  world.run_for(20s);
  ASSERT_EQ(log(kFeed).tail.state, TailState::open);
  ASSERT_TRUE(input_of("pair") == first);
  EXPECT_TRUE(feed({600, 700}));
  leave_on(all());
  world.run_for(20s);
  EXPECT_THAT(names(), ElementsAre("pair"));
}

// Bug: 1980
TEST_F(AForcedSeal, NeedNotBeOrderedAgainAfterARecovery) {
  move_to_late_machines();
  ASSERT_TRUE(feed({kCommon, 600}, first.substr(common.size())));
  restart_with(world.etcd().snapshot(), early);
  restart_with({}, early);
  recover(3);
  accept_loss();
  ASSERT_TRUE(log(kFeed).end_is_guessed) << to_text(status());
  ASSERT_EQ(log(kFeed).tail.first, kCommon);
  cluster.machine("m1").start();
  world.run_for(30s);
  EXPECT_TRUE(log(kFeed).tail.is_final()) << to_text(status());
  EXPECT_THAT(names(), ElementsAre("pair"));
  EXPECT_THAT(input_of("pair"), StartsWith(first));
  leave_on(all());
  world.run_for(20s);
  EXPECT_THAT(names(), ElementsAre("pair"));
  expect_to_go_on(first);
}

// Bug: 1980
struct APowerCutAsADiskReturns : AForcedSeal, testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(APowerCutAsADiskReturns, LeavesNoForkIfNothingWasFed) {
  const auto [delay_ms, all_return] = GetParam();
  seal_without_late_machines();
  cluster.machine("m1").start();
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).tail.state != TailState::open; }, world.now() + 20s));
  world.run_for(delay_ms * 1ms);
  cut_all_power();
  leave_on(all_return ? all() : Group{"m0", "m1", "m2", "m4"});
  world.run_for(30s);
  EXPECT_THAT(names(), ElementsAre("pair"));
  leave_on(all());
  world.run_for(20s);
  EXPECT_THAT(names(), ElementsAre("pair"));
  EXPECT_TRUE(input_of("pair") == first) << to_text(status());
}

INSTANTIATE_TEST_SUITE_P(AForcedSeal, APowerCutAsADiskReturns,
                         testing::Combine(testing::Values(0, 5, 15, 30, 60, 200), testing::Bool()));

TEST_F(AForcedSeal, StillStandsAfterAPowerCutButNotForTheNextEpoch) {
  seal_without_late_machines();
  cluster.machine("m1").start();
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).tail.loss_is_accepted; }, world.now() + 20s));
  cut_all_power();
  leave_on({"m0", "m1", "m2", "m4"});
  world.run_for(20s);
  ASSERT_TRUE(feed({600, 700})) << to_text(status());
  const Tail tail = log(kFeed).tail;
  cut_all_power();
  leave_on({"m0", "m3", "m5"});
  world.run_for(20s);
  EXPECT_EQ(log(kFeed).tail.epoch, tail.epoch);
}

TEST_F(AForcedSeal, LeavesAForkIfItsMachinesWereOnlyCutOff) {
  move_to_late_machines();
  const auto feeder = client();
  world.run_for(1s);
  for (const std::string& name : late) {
    world.etcd().set_reachable(cluster.machine(name).computer(), false);
    for (const std::string& other : early)
      world.fabric().cut(cluster.machine(name).computer(), cluster.machine(other).computer());
  }
  ASSERT_TRUE(feed(feeder, {kCommon, 600}, first.substr(common.size())));
  leave_on(all());
  world.run_for(10s);
  accept_loss();
  feed_others();
  world.fabric().heal_all();
  for (const std::string& name : late) world.etcd().set_reachable(cluster.machine(name).computer(), true);
  expect_both();
}

}  // namespace
}  // namespace tidelock::sim
