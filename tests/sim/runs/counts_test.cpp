// What status has shown once, it never takes back.
#include "coordinator/facts/progress.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

struct Counts : SmallRun {
  Etcd::Image early;

  void raise_peak_and_restarts() {
    start(3);
    early = world.etcd().snapshot();
    cluster.workload().round_cost = [](NodeId node) { return node == kMixer ? 1ms : 10us; };
    feed({0, 1000});
    for (int death = 0; death < 2; ++death, world.run_for(1s)) {
      member(kOutput, 0).computer().kill_all();
      world.run_for(5s);
      start_all();
      world.run_for(5s);
    }
    ASSERT_EQ(status().links[0].peak, 64U);
    ASSERT_GT(status().nodes[kMixer].report.processes, 2U);
    cluster.workload().round_cost = [](NodeId) { return 10us; };
  }
};

TEST_F(Counts, OfRoundsRedoneAreNoneUntilARewindAndOutliveTheCoordinator) {
  start(3);
  feed({0, 1000});
  world.run_for(1s);
  for (const NodeStatus& node : status().nodes) EXPECT_EQ(node.redone, 0U);
  Round redone = 0;
  for (const Round end : {2000, 3000}) {
    feed({end - 1000, end});
    world.run_for(200ms);
    const Round shown = status().nodes[kMixer].report.round;
    cut_all_power();
    start_all();
    world.run_for(10s);
    ASSERT_GT(shown, cluster.plan().cuts[0] + kDelay);
    redone += shown - (cluster.plan().cuts[0] + kDelay);
    EXPECT_EQ(status().nodes[kMixer].redone, redone);
  }
}

TEST_F(Counts, OfAStoppedRunOutliveEtcdAndTheMachinesThatCountedThem) {
  raise_peak_and_restarts();
  cluster.ask({.verb = Verb::stop}, 1s);
  world.run_for(1s);
  const Status before = status();
  cut_all_power();
  cluster.machine("m1").computer().drive().wipe();
  start_all();
  lose_etcd(early);
  recover(3);
  EXPECT_EQ(status().links[0].peak, before.links[0].peak);
  for (const NodeId node : {0, 1})
    EXPECT_EQ(status().nodes[node].report.processes, before.nodes[node].report.processes);
}

TEST_F(Counts, OfALiveRunOutliveEtcdAndAPowerCut) {
  raise_peak_and_restarts();
  const Status before = status();
  cut_all_power();
  lose_etcd();
  start_all();
  cluster.workload().round_cost = [](NodeId) { return 1h; };
  recover(3);
  EXPECT_EQ(status().links[0].peak, before.links[0].peak);
  EXPECT_EQ(status().nodes[kMixer].report.processes, before.nodes[kMixer].report.processes + 1);
}

TEST_F(Counts, OfAnOutputAreWhatTheyWereAsSoonAsTheDisksThatARecoveryLackedAreBack) {
  start(4);
  feed({0, 1000});
  const auto power = [&](std::initializer_list<MachineId> machines, bool on) {
    for (const MachineId id : machines)
      on ? cluster.machines()[id].start() : cluster.machines()[id].computer().cut_power();
    world.run_for(3s);
  };
  power({0, 3}, false);
  feed({1000, 2000});
  world.run_for(1s);
  ASSERT_EQ(status().logs[kOutput].committed, 2000 + kDelay);
  power({1, 2}, false);
  lose_etcd();
  power({0, 3}, true);
  recover(2);
  cluster.workload().round_cost = [](NodeId) { return 1h; };
  start_all();
  const auto is_owned = [](const std::string& problem) {
    return problem.starts_with("output") && problem.find("has not heard") != std::string::npos;
  };
  for (const Time end = world.now() + 5s; world.now() < end;) {
    const Status now = status();
    if (std::ranges::any_of(now.problems, is_owned)) continue;
    ASSERT_EQ(now.logs[kOutput].committed, 2000 + kDelay);
  }
  EXPECT_EQ(status().logs[kOutput].committed, 2000 + kDelay);
}

// The old coordinator has not yet heard that it is deposed, and is on the side of a partition that has the feed.
TEST_F(Counts, ThatAnotherCoordinatorShowsAfterThisOneBeganAreShownByThisOneToo) {
  start(3);
  feed({0, 1000});
  world.run_for(2s);
  const std::string key = progress_key(cluster.plan().run);
  auto shown = decode<Progress>(world.etcd().peek(key).value);
  shown.logs[kFeed].committed = 1045;
  world.etcd().put(key, encode(shown), kAnyRevision);
  EXPECT_EQ(status().logs[kFeed].committed, 1045U);
}

TEST_F(Counts, AFeedWithTwoCopiesOfThreeIsNamedThoughNoMachineIsLeftForTheThird) {
  start(3);
  feed({0, 1000});
  member(kFeed, 2).computer().cut_power();
  world.run_for(5s);
  EXPECT_THAT(status().problems, Contains(HasSubstr("feed dish has two copies of its three")));
}

}  // namespace
}  // namespace tidelock::sim
