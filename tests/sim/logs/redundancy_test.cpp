// "Clean" and "can be switched off" are said only of what has been seen.
#include "operators/stock.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::HasSubstr;

struct Redundancy : SmallRun {
  void set_standing(const std::string& name, Standing standing) {
    ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = standing}, 10s));
  }
  // What the machine is still needed for, once it is needed no more or that much time has passed.
  std::string drain(const std::string& name, Duration patience = 20s) {
    set_standing(name, Standing::drained);
    for (const Time deadline = world.now() + patience;;) {
      const std::string needed_for = status().machines[cluster.map().find_machine(name)].needed_for;
      if (needed_for.empty() || world.now() > deadline) return needed_for;
    }
  }
  void await_clean_status() {
    const Time deadline = world.now() + 30s;
    while (!status().problems.empty()) ASSERT_LT(world.now(), deadline) << status().problems[0];
  }
  void stop() {
    ASSERT_TRUE(cluster.ask({Verb::stop}, 10s));
    world.run_for(2s);
    await_clean_status();
  }
  // Another run takes its place as the latest.
  void close(RunId run) {
    const Graph graph = parse_graph(kGraph, "pair.toml", cluster.workload().catalog);
    ASSERT_TRUE(cluster.submit(graph, {}, 60s, "later"));
    await_closing(run);
  }
  void await_closing(RunId run) {
    ASSERT_TRUE(world.run_until([&] { return !cluster.map().runs.contains(run); }, world.now() + 15s));
  }
  Stock stock(RunId run) { return {cluster, run, parse_graph(kGraph, "pair.toml", cluster.workload().catalog)}; }
  static void delete_files(SimMachine& machine, const std::string& prefix) {
    Drive::Image image = machine.computer().drive().snapshot();
    std::erase_if(image, [&](const auto& file) { return file.first.starts_with(prefix); });
    machine.computer().drive().restore(image);
  }
};

TEST_F(Redundancy, AStatusAskedForJustAfterASilentPowerCutIsNotClean) {
  start(4);
  ASSERT_TRUE(feed({0, 100}));
  stop();
  const std::string victim = cluster.map().coordinator.name == "m0" ? "m1" : "m0";
  cluster.machine(victim).computer().cut_power();
  EXPECT_THAT(status().problems, testing::Contains(HasSubstr(victim)));
}

TEST_F(Redundancy, AFormerHolderOfAShardThatAnotherHasInFullDoesNotKeepThePlanChanging) {
  start(6);
  ASSERT_TRUE(feed({0, 100}));
  ASSERT_FALSE(log(kFeed).tail.ensemble.code.is_mirror());
  SimMachine& former = cluster.machine("m5");
  former.computer().cut_power();
  cluster.add_machines(1);
  const auto is_held_by = [&](const std::string& name) {
    return !log(kFeed).sealed.empty() && log(kFeed).sealed[0].is_held_by(cluster.map().find_machine(name));
  };
  ASSERT_TRUE(world.run_until([&] { return is_held_by("m6") && !is_held_by("m5"); }, world.now() + 60s));

  cut_all_power();
  for (const char* name : {"m0", "m1", "m2", "m3", "m4"})
    delete_files(cluster.machine(name), LogFileName::folder(cluster.plan().run));
  start_all();
  world.run_for(5s);
  const Sequence before = cluster.map().sequence();
  world.run_for(2s);
  EXPECT_LT(cluster.map().sequence() - before, 5);
  EXPECT_EQ(log(kFeed).lost.reach(0), 100);
}

TEST_F(Redundancy, AClosedRunIsSpreadAgainWhenDrainedMachinesReturn) {
  start(5, {.retain = 500});
  trickle({0, 3000});
  stop();
  const RunId run = cluster.plan().run;
  close(run);
  for (const char* name : {"m2", "m3", "m4"}) ASSERT_EQ(drain(name), "");
  await_closing(run);
  ASSERT_EQ(stock(run).copies_of_round(kFeed, 2900, {}), 2);
  for (const char* name : {"m2", "m3", "m4"}) set_standing(name, Standing::in_service);
  await_clean_status();
  const Stock found = stock(run);
  EXPECT_GE(found.copies_of_round(kFeed, 2900, {}), 3);
  EXPECT_TRUE(std::ranges::any_of(found.cuts(), [&](Round cut) { return found.copies_of_snapshot(cut, kMixer) >= 3; }));
}

TEST_F(Redundancy, AMachineThatHasBeenReleasedTakesNoWorkUntilItIsPutBack) {
  start(3);
  ASSERT_TRUE(feed({0, 100}));
  set_standing("m1", Standing::drained);
  const Time deadline = world.now() + 20s;
  const MachineId id = cluster.map().find_machine("m1");
  while (!cluster.ask({.machine = "m1"}, 10s).value().machines[id].is_released) ASSERT_LT(world.now(), deadline);
  cluster.machine("m2").computer().cut_power();
  world.run_for(2s);
  EXPECT_FALSE(feed({100, 200}));
  EXPECT_THAT(status().problems, testing::Contains(HasSubstr("`tidelock drain m1 --undo`")));
  set_standing("m1", Standing::in_service);
  EXPECT_TRUE(feed({100, 200}));
}

TEST_F(Redundancy, ARunThatWasClosedWhileADrainGaveWayIsMovedOnceThereIsAnotherMachine) {
  cluster.add_machines(3);
  world.run_for(1s);
  ASSERT_EQ(drain("m1"), "");
  cluster.machine("m2").computer().cut_power();
  start(0);
  trickle({0, 200});
  ASSERT_TRUE(cluster.ask({Verb::stop}, 10s));
  close(cluster.plan().run);
  start_all();
  EXPECT_EQ(drain("m1", 5s), "");
}

// The last rounds may have been acknowledged, and status may not have counted them.
TEST_F(Redundancy, StatusIsNotCleanWhileASealHasRoundsToCopy) {
  start(2);
  ASSERT_TRUE(feed({0, 100}));
  world.run_for(2s);
  Drive& follower = member(kFeed, 1).computer().drive();
  follower.hang(Drive::Hang::writes);
  const auto [process, view] = client();
  auto& feeder = process.emplace<FeedClient>(view, kFeed, 100, kMiB);
  feeder.on_acked = [](const Acked&) {};
  feeder.push(Buffer(std::string(10 * kFrameBytes, 'x')));
  world.run_for(100ms);
  process.kill();
  cut_all_power();
  follower.hang(Drive::Hang::nothing);
  world.weather().lane_delay[Lane::log] = 1min;
  start_all();
  world.run_for(10s);
  ASSERT_EQ(log(kFeed).tail.state, TailState::copying);
  EXPECT_THAT(status().problems, testing::Contains(HasSubstr("feed dish")));
}

struct OfARun : Redundancy, testing::WithParamInterface<bool> {};

TEST_P(OfARun, MachinesThatAreAwayAreNeededWhileItsCheckpointHasNotBeenSeenElsewhere) {
  start(4, {.retain = 500});
  trickle({0, 3000});
  stop();
  ASSERT_GT(log(kFeed).trimmed, 0U);
  if (GetParam()) close(cluster.plan().run);
  for (const char* name : {"m2", "m3"}) cluster.machine(name).computer().pause_all();
  world.run_for(20s);
  for (const char* name : {"m0", "m1"}) {  // One of them had a third copy, and has shared it.
    Computer& computer = cluster.machine(name).computer();
    computer.cut_power();
    Drive::Image image = computer.drive().snapshot();
    ASSERT_GT(
        std::erase_if(image, [](const auto& file) { return file.first.find("checkpoints/") != std::string::npos; }),
        0U);
    computer.drive().restore(image);
    cluster.machine(name).start();
  }
  world.run_for(20s);
  for (const char* name : {"m2", "m3"}) EXPECT_THAT(drain(name, 15s), HasSubstr("pair"));

  for (const char* name : {"m2", "m3"}) cluster.machine(name).computer().resume_all();
  for (const char* name : {"m2", "m3"}) EXPECT_EQ(drain(name), "");
}

INSTANTIATE_TEST_SUITE_P(Closed, OfARun, testing::Bool());

TEST_F(Redundancy, AMachineThatIsAwayMayGoOnceAllThatIsNeededHasBeenSeenElsewhere) {
  start(4, {.retain = 500});
  trickle({0, 3000});
  stop();
  cluster.machine("m2").computer().cut_power();
  EXPECT_EQ(drain("m2"), "");
}

TEST_F(Redundancy, AMachineIsNeededWhileFullDisksHaveNoRoomForAPinsCheckpoint) {
  start(3, {.stride = 256});
  trickle({0, 1000});
  ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .name = "burst", .span = {600, 700}}, 10s));
  stop();
  ASSERT_EQ(cluster.plan().pins.at("burst").cut, 512U);
  // The other two have every round already, so that leaves only the records to be moved.
  cut_all_power();
  for (SimMachine& each : cluster.machines()) delete_files(each, CheckpointStore::folder(cluster.plan().run));
  start_all();
  world.run_for(5s);
  await_clean_status();

  for (const char* name : {"m0", "m1"}) cluster.machine(name).computer().drive().set_capacity(0);
  EXPECT_THAT(drain("m2"), HasSubstr("pin burst"));
  for (const char* name : {"m0", "m1"}) cluster.machine(name).computer().drive().set_capacity(Drive::kAmpleBytes);
  EXPECT_EQ(drain("m2"), "");
}

// Each pass of the scrub ends where the log did when it began, so it comes upon only a part of the file.
TEST_F(Redundancy, StatusIsNotCleanWithOnlyAPartOfADeletedFileMended) {
  AgentConfig config{.cores = 4};
  config.log_tuning.scrub_pause = 5s;
  cluster.add_machines(3, config);
  ASSERT_TRUE(cluster.submit(parse_graph(kGraph, "pair.toml", cluster.workload().catalog), {.machines = 3}));
  const RunId run = cluster.plan().run;
  Round end = 0;
  // The two logs take turns. The second time, one of them is deleted after a pass has begun and before its turn.
  for (const LogId id : {kFeed, kFeed, kOutput, kOutput}) {
    world.run_for(6s);
    trickle({end, end + 200});
    end += 200;
    delete_files(member(id, 1), LogFileName{id, log(id).tail.epoch, 0}.path(run));
    for (const Time deadline = world.now() + 1min; stock(run).copies_of_round(id, 0, {}) < 3; world.run_for(100ms))
      ASSERT_LT(world.now(), deadline);
    await_clean_status();
    EXPECT_EQ(stock(run).copies_of_round(id, end - 1, {}), 3);
  }
}

}  // namespace
}  // namespace tidelock::sim
