// What clients are told when etcd has lost some or all of what it had.
#include "cluster/reconcile.hpp"
#include "cluster/records.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::HasSubstr;

struct AfterEtcdIsLost : SmallRun {
  Graph graph() { return parse_graph(kGraph, "pair.toml", cluster.workload().catalog); }

  // Ends a run, and returns its input once it is closed.
  std::string close_a_run() {
    start(5);
    EXPECT_TRUE(feed({0, 200}));
    cluster.ask({.verb = Verb::stop, .run = cluster.plan().run}, 5s);
    world.run_for(1s);
    const std::string input = read(kFeed, {0, 200});
    const RunId run = cluster.plan().run;
    EXPECT_TRUE(cluster.submit(graph(), {.machines = 5}, 5s, "later"));
    EXPECT_TRUE(world.run_until([&] { return !cluster.map().open.contains(run); }, world.now() + 15s));
    chosen = {"pair"};
    return input;
  }

  // The machines join the new record last first, and those before `first` stay away.
  void lose_the_clusters_record(int first) {
    cut_all_power();
    Etcd::Image image = world.etcd().snapshot();
    image.keys.erase(kClusterKey);
    world.etcd().on_write = nullptr;
    world.etcd().restore(image);
    for (int id = 4; id >= first; --id, world.run_for(200ms)) cluster.machines()[id].start();
    recover(5 - first);
  }
  std::set<std::string> holders_of_output() {
    const auto [process, view] = client();
    std::set<std::string> names;
    for (const Holder& holder : view.plan().logs.at(kOutput).sealed.at(0).holders)
      names.insert(view.plan().machines.at(holder.machine).name);
    process.kill();
    return names;
  }
};

TEST_F(AfterEtcdIsLost, AClosedRunIsReadThoughTheNewRecordHasFewerMachines) {
  const std::string input = close_a_run();
  lose_the_clusters_record(1);
  EXPECT_EQ(read(kFeed, {0, 200}), input);
  for (int id = 1; id < 5; ++id) EXPECT_TRUE(cluster.machines()[id].running());
}

TEST_F(AfterEtcdIsLost, AClosedRunStaysOnItsMachinesThoughTheNewRecordHasThemInAnotherOrder) {
  const std::string input = close_a_run();
  const std::set<std::string> before = holders_of_output();
  lose_the_clusters_record(0);
  EXPECT_EQ(holders_of_output(), before);
  EXPECT_EQ(read(kFeed, {0, 200}), input);
}

TEST_F(AfterEtcdIsLost, AFollowerDoesNotEndWhereTheRunDidBeforeItWasResumed) {
  start(3, {.rounds = 100});
  ASSERT_TRUE(feed({0, 100}));
  world.run_for(2s);
  ASSERT_EQ(cluster.plan().state, RunState::done);
  const Etcd::Image when_done = world.etcd().snapshot();
  ASSERT_TRUE(cluster.submit(graph(), {.machines = 3}));
  ASSERT_TRUE(feed({100, 300}));
  world.run_for(1s);
  ASSERT_GE(status().logs[kOutput].committed, 300U);

  for (SimMachine& each : cluster.machines()) world.etcd().set_reachable(each.computer(), false);
  cluster.restore_etcd(when_done);
  const auto [process, view] = client();
  bool has_ended = false;
  auto& reader = process.emplace<ReadClient>(view, kOutput, Rounds{0, kForever}, true);
  std::function<void(std::optional<Frames>)> take = [&](const std::optional<Frames>& frames) {
    frames ? reader.next(take) : void(has_ended = true);
  };
  reader.next(take);
  world.run_for(3s);
  EXPECT_FALSE(has_ended);
  process.kill();
}

TEST_F(AfterEtcdIsLost, APinOfARunThatCannotStartIsRefused) {
  start(4);
  const RunId waiting = cluster.submit(graph(), {.machines = 5}, 5s, "waiting").value().run;
  world.run_for(1s);
  cut_all_power();
  lose_etcd();
  for (const char* name : {"m2", "m3"}) cluster.machine(name).start();
  recover(2);
  ASSERT_THAT(cluster.ask({.run = waiting}, 5s).value().cannot_go_on, HasSubstr("takes no more input"));
  EXPECT_THROW(cluster.ask({.verb = Verb::pin, .run = waiting, .name = "burst", .span = {0, 10}}, 10s), BadInput);
}

TEST_F(AfterEtcdIsLost, TheNodesOfAStoppedRunAreAsFarAsTheyWere) {
  start(3);
  ASSERT_TRUE(feed({0, 200}));
  world.run_for(1s);
  cluster.ask({.verb = Verb::stop, .run = cluster.plan().run}, 5s);
  world.run_for(1s);
  const Round before = status().nodes[kMixer].report.round;
  ASSERT_GE(before, 200U);
  cut_all_power();
  lose_etcd();
  start_all();
  recover(3);
  EXPECT_EQ(status().nodes[kMixer].report.round, before);
}

TEST_F(AfterEtcdIsLost, TheNodesOfAStoppedRunAreAsFarAsItsOutputShows) {
  start(3, {.clock = {Pacing::greedy}});
  const auto antenna = client();
  world.etcd().set_up(false);
  cluster.machine("m0").computer().cut_power();  // So nobody hears how far they get.
  ASSERT_TRUE(feed(antenna, {0, 200}, std::string(200 * kFrameBytes, 'x')));
  world.run_for(1s);
  cut_all_power();
  world.etcd().set_up(true);
  cluster.workload().round_cost = [](NodeId) { return 1s; };
  start_all();
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop, .run = cluster.plan().run}, 20s));
  world.run_for(5s);
  const Status now = status();
  ASSERT_GE(now.logs[kOutput].committed, 200U);
  EXPECT_GE(now.nodes[kMixer].report.round, now.logs[kOutput].committed);
  EXPECT_GE(now.nodes[0].report.round + kDelay, now.logs[kOutput].committed);
}

TEST_F(AfterEtcdIsLost, ALiveRunStillCountsItsFlaggedRounds) {
  start(3);
  const auto flag = [&](Rounds rounds) {
    const auto [process, view] = client();
    auto& writer = process.emplace<LogWriter>(view.access(), kFeed, rounds.first, kMiB);
    writer.on_acked = [](const Acked&) {};
    RoundSet flagged;
    flagged.add(rounds);
    writer.flag(flagged);
    writer.push(Buffer(std::string(rounds.count() * kFrameBytes, 'f')));
    world.run_for(3s);
    process.kill();
  };
  flag({0, 100});
  ASSERT_EQ(status().logs[kFeed].flagged, 100U);
  cut_all_power();
  lose_etcd();
  start_all();
  recover(3);
  EXPECT_EQ(status().logs[kFeed].flagged, 100U);
  flag({100, 150});
  EXPECT_EQ(status().logs[kFeed].flagged, 150U);
}

// The power goes in the very moment when a status has come.
struct CountsThatWereShown : AfterEtcdIsLost, testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(CountsThatWereShown, OutlastEtcdAndAnyOneDisk) {
  const auto [lost, comes_back_empty] = GetParam();
  start(3);
  const auto [process, view] = client();
  auto& writer = process.emplace<LogWriter>(view.access(), kFeed, 0, kMiB);
  writer.on_acked = [](const Acked&) {};
  RoundSet flagged;
  flagged.add({0, 10});
  cluster.node_process(kMixer)->kill();
  world.run_for(1s);
  // Some of the last rounds are then on two disks only.
  for (const LogId id : {kFeed, kOutput}) member(id, 2).computer().sickness.disk_step = 30ms;
  writer.flag(flagged);
  for (int batch = 0; batch < 100; ++batch, world.run_for(2ms)) writer.push(Buffer(std::string(50 * kFrameBytes, 'f')));
  const Status before = status();
  cut_all_power();
  process.kill();
  ASSERT_EQ(before.nodes[kMixer].report.processes, 2U);
  ASSERT_GT(before.logs[kOutput].committed, 0U);

  lose_etcd();
  cluster.machines()[lost].computer().drive().wipe();
  for (int id = 0; id < 3; ++id) {
    cluster.machines()[id].computer().sickness = {};
    if (id != lost || comes_back_empty) cluster.machines()[id].start();
  }
  ASSERT_TRUE(cluster.ask({.verb = Verb::recover, .options = {.machines = 2}}, 20s));
  for (int look = 0; look < 20; ++look, world.run_for(200ms)) {
    const Status after = cluster.status(20s).value();
    ASSERT_EQ(after.logs.size(), 2U);
    EXPECT_GE(after.nodes[kMixer].report.processes, 2U);
    EXPECT_GE(after.links[0].peak, before.links[0].peak);
    EXPECT_GE(after.logs[kFeed].flagged, before.logs[kFeed].flagged);
    EXPECT_GE(after.logs[kFeed].committed, before.logs[kFeed].committed);
    ASSERT_GE(after.logs[kOutput].committed, before.logs[kOutput].committed);
  }
}

INSTANTIATE_TEST_SUITE_P(AfterEtcdIsLost, CountsThatWereShown, testing::Combine(testing::Range(0, 3), testing::Bool()));

TEST_F(AfterEtcdIsLost, ATrimThatOnlyALateDiskKnowsOfStands) {
  start(3, {.retain = 100});
  ASSERT_TRUE(feed({0, 50}));
  cluster.ask({.verb = Verb::stop, .run = cluster.plan().run}, 5s);
  world.run_for(2s);
  Plan plan = cluster.plan();
  Plan late = plan;
  ASSERT_FALSE(plan.unproven);
  ASSERT_GT(plan.logs[kOutput].tail.first, 20U);
  late.logs[kOutput].trim(20, {});
  absorb(plan, late, plan.version.sequence + 1);
  EXPECT_EQ(plan.logs[kOutput].trimmed, 20U);
}

}  // namespace
}  // namespace tidelock::sim
