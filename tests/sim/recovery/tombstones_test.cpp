// A deletion outlasts every disk that first recorded it, and then the loss of etcd.
#include "cluster/versions.hpp"
#include "core/codec.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct Tombstones : SmallRun {
  Etcd::Image before_deletion;

  void delete_a_run(std::uint32_t machines) {
    start(machines);
    const RunId run = cluster.plan().run;
    ASSERT_TRUE(cluster.ask({Verb::stop, run}, 10s));
    before_deletion = world.etcd().snapshot();
    ASSERT_TRUE(cluster.ask({Verb::remove, run}, 10s));
    ASSERT_TRUE(world.run_until([&] { return cluster.map().runs.empty(); }, world.now() + 10s));
  }
  void await_status(const std::function<bool(const Status&)>& wanted) {
    const Time deadline = world.now() + 10s;
    while (!wanted(status())) ASSERT_LT(world.now(), deadline);
  }
  void wipe(SimMachine& old) {
    old.computer().cut_power();
    old.computer().drive().wipe();
  }
  void expect_it_to_stay_deleted(std::uint32_t machines) {
    lose_etcd(before_deletion);
    recover(machines);
    EXPECT_THAT(cluster.ask({Verb::list}, 10s).value().runs, testing::IsEmpty());
  }
};

TEST_F(Tombstones, OutlastDisksThatAreReplacedInTurnAsSoonAsStatusIsClean) {
  delete_a_run(3);
  for (SimMachine& each : cluster.machines()) {
    wipe(each);
    each.start();
    const MachineId id = cluster.map().find_machine(each.computer().name());
    await_status([&](const Status& now) {
      return now.problems.empty() && now.machines[id].pid == static_cast<int>(each.agent().id());
    });
  }
  expect_it_to_stay_deleted(3);
}

TEST_F(Tombstones, OutlastMachinesThatAreDrainedForNewOnes) {
  delete_a_run(2);
  cluster.add_machines(2);
  world.run_for(1s);
  for (const char* name : {"m0", "m1"}) {
    ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = Standing::drained}, 10s));
    await_status([&](const Status& now) { return now.machines[cluster.map().find_machine(name)].needed_for.empty(); });
    wipe(cluster.machine(name));
  }
  expect_it_to_stay_deleted(2);
}

// With a thousand of them, status would otherwise be in doubt for minutes after every restart.
TEST_F(Tombstones, AreLeftAloneWhileTwoMachinesStillHaveThem) {
  delete_a_run(3);
  cluster.on_new_plan = [&](const Plan&) { EXPECT_TRUE(cluster.map().runs.empty()); };
  wipe(cluster.machine("m2"));
  start_all();
  world.run_for(25s);
  EXPECT_THAT(status().problems, testing::IsEmpty());
}

// A power cut may undo removals. Here the files that it brings back have more rounds than the deletion knew of.
// Only if etcd is lost too are they read before they are removed again.
struct TombstonesAfterAPowerCut : Tombstones, testing::WithParamInterface<bool> {};

TEST_P(TombstonesAfterAPowerCut, ReplaceTheEarlierPlansInTheirOwnFolder) {
  start(3, {.clock = {Pacing::greedy}});
  ASSERT_TRUE(feed({0, 100}));
  world.run_for(2s);
  const RunId run = cluster.plan().run;
  Drive& drive = member(kFeed, 0).computer().drive();
  const Drive::Image removed = drive.snapshot();
  cut_all_power();
  start_all();
  world.run_for(5s);
  ASSERT_TRUE(cluster.ask({Verb::stop, run}, 10s));
  ASSERT_TRUE(cluster.ask({Verb::remove, run}, 10s));
  world.run_for(10s);
  cut_all_power();
  for (const auto& [path, bytes] : removed) {
    if (!drive.visible(path)) drive.plant(path, path.ends_with(".log") ? bytes + bytes : bytes);
  }
  if (GetParam()) lose_etcd();
  start_all();
  world.run_for(10s);
  if (GetParam()) recover(3);
  EXPECT_THAT(cluster.ask({Verb::list}, 10s).value().runs, testing::IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(EtcdIsLost, TombstonesAfterAPowerCut, testing::Bool());

TEST(Tombstone, CoversOutputThatWasTrimmedBeforeTheDisksWereAskedForItsEnd) {
  Plan old;
  old.version = {5, 1};
  old.seen.go_on_to(old.stamp());
  Tail& tail = old.logs.emplace_back().tail;
  tail.state = TailState::open;
  tail.seen_on = tail.ensemble.members.emplace_back().disk = 7;
  Plan last = old;
  last.logs[0].trimmed = 20;
  last.logs[0].epoch_ends[tail.epoch] = {0};
  for (const Round end : {20, 21}) {
    tail.seen_end = end;
    EXPECT_EQ(covers(last.tombstone(1), old), end == 20);
  }
}

// Its disk fills after the graph has been written and before the plan is, so no plan's name speaks for the folder.
struct FolderWithoutAPlan : Tombstones, testing::WithParamInterface<bool> {};

TEST_P(FolderWithoutAPlan, IsFreedIfItsRunWasDeletedWhileTheMachineWasAway) {
  cluster.add_machines(3);
  world.run_for(1s);
  cluster.add_machines(1);
  world.run_for(1s);
  Computer& absent = cluster.machine("m3").computer();
  const Graph graph = parse_graph(kGraph, "pair.toml", cluster.workload().catalog);
  absent.drive().set_capacity(absent.drive().used_bytes() + to_blob(graph).size());
  const RunId run = cluster.submit(graph, {.machines = 4}).value().run;
  world.run_for(1s);
  ASSERT_THAT(absent.drive().paths(run_folder(run)), testing::Not(testing::IsEmpty()));
  ASSERT_THAT(absent.drive().paths(PlanFileName::kFolder), testing::IsEmpty());

  GetParam() ? absent.cut_power() : absent.pause_all();
  ASSERT_TRUE(cluster.ask({Verb::stop, run}, 10s));
  ASSERT_TRUE(cluster.ask({Verb::remove, run}, 10s));
  ASSERT_TRUE(world.run_until([&] { return cluster.map().runs.empty(); }, world.now() + 10s));
  absent.resume_all();
  start_all();
  world.run_for(2s);
  EXPECT_THAT(absent.drive().paths(run_folder(run)), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Restarted, FolderWithoutAPlan, testing::Bool());

}  // namespace
}  // namespace tidelock::sim
