// When a run may go on after a recovery, and what a disk that comes back late may change.
#include "coordinator/status/describe.hpp"
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The two that recover it have seen none of what the three acknowledged.
struct TwoStaleDisks : Histories {
  const Group present{"m3", "m4"};
  std::string acknowledged;

  void SetUp() override {
    begin(5);
    leave_on({"m0", "m1", "m2"});
    acknowledged = go_on(800, 'a');
    restart_with({}, present);
    recover(2);
  }

  void expect_no_input() {
    EXPECT_THROW(cluster.submit(graph, options), BadInput);
    EXPECT_FALSE(feed({kCommon, 400}, frames({kCommon, 400}, 'b')));
    EXPECT_THAT(status().cannot_go_on, HasSubstr("tidelock submit --like pair --name"));
  }
};

TEST_F(TwoStaleDisks, TakeNoInputUntilTheOthersHaveShownWhereTheirMirrorEnds) {
  expect_no_input();
  leave_on({"m0", "m3", "m4"});
  expect_no_input();
  leave_on({"m0", "m1", "m3", "m4"});
  EXPECT_THAT(status().cannot_go_on, HasSubstr("the disks of m2 may have later rounds"));
  EXPECT_FALSE(feed({800, 900}, frames({800, 900}, 'b')));
  leave_on(all());
  expect_to_go_on(acknowledged);
}

TEST_F(Histories, AmongFiveAStoppedRunTakesInputOnceAllButOneOfTheDisksAreBackAndThatIsForgotten) {
  begin(5);
  leave_on({"m0", "m1", "m2"});
  const std::string acknowledged = go_on(800, 'a');
  order(Verb::stop, "pair");
  world.run_for(1s);
  restart_with({}, {"m0", "m3", "m4"});
  recover(3);
  EXPECT_THROW(cluster.submit(graph, options), BadInput);
  leave_on({"m0", "m1", "m3", "m4"});
  EXPECT_THROW(cluster.submit(graph, options), BadInput);
  set_standing({"m2"}, Standing::forgotten);
  expect_to_go_on(acknowledged);
}

TEST_F(Histories, ADrainDoesNotReleaseOneOfTwoUnheardDisksThatAloneHaveARun) {
  cluster.add_machines(4);
  world.run_for(2s);
  resume("earlier");
  order(Verb::stop, "earlier");
  order(Verb::remove, "earlier");
  leave_on({"m0", "m1"});
  resume();
  restart_with({}, {"m2", "m3"});
  recover(2);
  set_standing({"m0"}, Standing::drained);
  const Status answer = cluster.ask({.machine = "m0"}, 10s).value();
  EXPECT_THAT(answer.machines[cluster.map().find_machine("m0")].needed_for, HasSubstr("yet to hear"));
}

TEST_F(TwoStaleDisks, AreNotToldToCopyAGraphThatHasAStartTime) {
  graph.rate = 1000;
  graph.nodes[kMixer].params["start"] = std::int64_t{1'800'000'000};
  const std::string advice = why_it_cannot_go_on(cluster.plan(), graph, cluster.map(), "pair-2");
  EXPECT_THAT(advice, HasSubstr("`tidelock submit GRAPH.toml --name pair-2`, once the graph has been written again"));
}

TEST_F(TwoStaleDisks, ProveNothingByForgettingTheOthersNotEvenToTheNextRecovery) {
  set_standing({"m0", "m1", "m2"}, Standing::forgotten);
  expect_no_input();
  EXPECT_EQ(read(kFeed), frames({0, kCommon}, 'c'));
  restart_with({}, present);
  recover(2);
  expect_no_input();

  leave_on(all());
  expect_whole(acknowledged);
  expect_to_go_on(acknowledged);
}

TEST_F(Histories, AGuessedEndProvesNothingAndGivesWayToTheDisksThatComeBack) {
  start(5, options);
  const std::string acknowledged = frames({0, 800}, 'a');
  set_standing({"m3", "m4"}, Standing::drained);
  ASSERT_TRUE(feed({0, 800}, acknowledged));
  restart_with({}, {"m3", "m4"});
  recover(2);
  accept_loss();
  ASSERT_TRUE(log(kFeed).tail.is_final());
  ASSERT_LT(log(kFeed).tail.first, 800);
  EXPECT_FALSE(feed({log(kFeed).tail.first, 800}, frames({log(kFeed).tail.first, 800}, 'b')));

  leave_on(all());
  EXPECT_EQ(read(kFeed), acknowledged);
  EXPECT_THAT(names(), ElementsAre("pair"));
  expect_to_go_on(acknowledged);
}

// No recovery is involved. The machines come back with checkpoints of input that has been given up and filled anew.
TEST_F(Histories, CheckpointsOfRoundsThatWereGivenUpAreNeverUsed) {
  start(5, options);
  set_standing({"m3", "m4"}, Standing::drained);
  cluster.machine("m3").computer().cut_power();
  cluster.machine("m4").computer().cut_power();
  world.run_for(2s);
  const auto antenna = client();
  world.etcd().set_up(false);  // So that no count is left behind.
  ASSERT_TRUE(feed(antenna, {0, 800}, frames({0, 800}, 'a')));
  world.run_for(3s);
  cut_all_power();
  world.etcd().set_up(true);
  leave_on({"m3", "m4"});
  accept_loss();
  const std::string filled = frames({0, 250}, 'b');
  ASSERT_TRUE(feed({0, 250}, filled));
  leave_on(all());
  expect_to_go_on(filled);
}

TEST_F(Histories, APinOutranksAHistoryThatNeverKnewOfIt) {
  options.retain = 400;
  const Etcd::Image snapshot = begin(5);
  leave_on({"m0", "m1", "m2"});
  ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .run = cluster.plan().run, .name = "burst", .span = {150, 250}}, 10s));
  restart_with(snapshot, {"m3", "m4"});
  for (const char* name : {"one", "two", "three"}) {  // Its changes outnumber the other's.
    ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .run = cluster.plan().run, .name = name, .span = {260, 270}}, 10s));
    ASSERT_TRUE(cluster.ask({.verb = Verb::unpin, .run = cluster.plan().run, .name = name}, 10s));
    leave_on({"m3"});
    leave_on({"m3", "m4"});
  }
  leave_on(all());
  recover(5);
  EXPECT_THAT(status().pins, ElementsAre(testing::Key("burst")));
}

// The power fails at each moment of the first resumption, before and after the disks have it.
struct AResumptionByFastClocks : Histories, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(CutShort, AResumptionByFastClocks, testing::Range(20, 28));

TEST_P(AResumptionByFastClocks, TrimsNothingThatALaterOneMeantToKeep) {
  const Group east{"m0", "m1", "m2"};
  const auto snapshot = begin(6);
  leave_on(east);
  for (const std::string& name : east) cluster.machine(name).computer().jump_unix_time(2h);
  options.retain = 50;
  cluster.submit(graph, options, GetParam() * 1ms, "pair");
  cut_all_power();
  restart_with(snapshot, {"m3", "m4", "m5"});
  options.retain = kForever;
  resume();
  for (Rounds rounds{kCommon, kCommon + 10}; rounds.end < 1500; rounds = {rounds.end, rounds.end + 10}) {
    ASSERT_TRUE(feed(rounds, frames(rounds, 'b')));
    world.run_for(50ms);
  }
  leave_on(all());
  if (cluster.map().phase == Phase::suspended) recover(6);
  world.run_for(30s);
  EXPECT_EQ(status().options.retain, kForever);
  for (const LogId log : {kFeed, kOutput}) EXPECT_LE(status().logs[log].trimmed, kCommon);
}

TEST_F(Histories, ARunThatWasOnlySeenWaitingToStartDoesNotOpenAtRoundZero) {
  cluster.add_machines(5);
  world.run_for(1s);
  options.machines = 6;
  resume();
  leave_on({"m0", "m1", "m2"});
  options.machines = 3;
  resume();
  const std::string acknowledged = frames({0, 500}, 'a');
  ASSERT_TRUE(feed({0, 500}, acknowledged));
  restart_with({}, {"m3", "m4"});
  recover(2);
  options.machines = 2;
  EXPECT_THROW(cluster.submit(graph, options), BadInput);
  EXPECT_FALSE(cluster.plan().has_started());
  leave_on(all());
  expect_to_go_on(acknowledged);
}

TEST_F(Histories, ASubmissionThatIsRepeatedAfterARecoveryDoesNotBeginItsRunAgain) {
  cluster.add_machines(5);
  world.run_for(1s);
  resume("earlier");
  leave_on({"m0", "m1", "m2"});
  resume();
  const Plan first = cluster.plan();
  const std::string acknowledged = frames({0, 500}, 'a');
  ASSERT_TRUE(feed({0, 500}, acknowledged));
  restart_with({}, {"m3", "m4"});
  recover(2);
  Request again{Verb::submit, 0, first.submission, first.name, first.graph, first.meaning, options};
  again.term = first.first_term;
  EXPECT_THROW(cluster.ask(again, 10s), BadInput);
  world.run_for(2s);
  EXPECT_FALSE(cluster.plan().has_started());
  leave_on(all());
  expect_to_go_on(acknowledged);
}

TEST_F(Histories, MachinesThatTheRecoveryHadNeverHeardOfAddTheirRounds) {
  begin(3);
  cluster.machine("m0").computer().cut_power();
  cluster.machine("m1").computer().cut_power();
  cluster.add_machines(2);
  world.run_for(4s);
  const std::string acknowledged = go_on(800, 'a');
  restart_with({}, {"m0", "m1"});
  recover(2);
  EXPECT_TRUE(status().unproven);
  set_standing({"m2"}, Standing::forgotten);
  EXPECT_FALSE(status().unproven);
  leave_on(all());
  expect_whole(acknowledged);
  expect_to_go_on(acknowledged);
}

TEST_F(Histories, ARecoveryEndsHoweverManyRunsAreUnderWay) {
  begin(3);
  for (int night = 0; night < 32; ++night) resume(fmt::format("night{}", night));
  const Etcd::Image snapshot = world.etcd().snapshot();
  for (const char* name : {"night0", "night1", "night2"}) order(Verb::stop, name);
  order(Verb::remove, "pair");
  restart_with(snapshot, all());
  recover(3);
  EXPECT_EQ(names().size(), 32);
}

// etcd and every disk go back together, so nothing calls for a recovery. The run is then fed other rounds than it had.
TEST_F(Histories, DisksThatArePutBackAfterABackupWasFedHaveTheirCheckpointsDropped) {
  start(3, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  const auto images = [&] {
    world.run_for(2s);
    std::vector<Drive::Image> all;
    for (SimMachine& each : cluster.machines()) all.push_back(each.computer().drive().snapshot());
    return all;
  };
  const auto backups = images();
  const Etcd::Image backup = world.etcd().snapshot();
  ASSERT_TRUE(feed({kCommon, 800}, frames({kCommon, 800}, 'a')));
  const auto originals = images();
  cut_all_power();
  for (std::size_t i = 0; i < 3; ++i) cluster.machines()[i].computer().drive().restore(backups[i]);
  restart_with(backup, all());
  ASSERT_TRUE(feed({kCommon, 350}, frames({kCommon, 350}, 'b')));
  for (std::size_t i = 0; i < 3; ++i) {
    cluster.machines()[i].computer().cut_power();
    cluster.machines()[i].computer().drive().restore(originals[i]);
    leave_on(all());
  }
  ASSERT_EQ(names().size(), 2);
  EXPECT_EQ(input_of(names().at(1)), frames({0, kCommon}, 'c') + frames({kCommon, 800}, 'a'));
  chosen = {"pair"};
  expect_to_go_on(frames({0, kCommon}, 'c') + frames({kCommon, 350}, 'b'));
}

// Only m0 and m1 know that the run was resumed and fed. m0 stays off, and m1 is back from a snapshot.
struct OneAbsentAndOneOld : Histories {
  std::string input;

  void SetUp() override {
    begin(3);
    const Drive::Image snapshot = cluster.machine("m1").computer().drive().snapshot();
    leave_on({"m0", "m1"});
    input = go_on(600, 'a');
    cut_all_power();
    cluster.machine("m1").computer().drive().restore(snapshot);
    restart_with({}, {"m1", "m2"});
    recover(2);
    EXPECT_TRUE(status().unproven);
    EXPECT_THAT(status().problems, testing::Contains(testing::HasSubstr("the disks of m0 may have later rounds")));
    EXPECT_THAT(read(kFeed), testing::HasSubstr("may have more"));
    EXPECT_THAT(read(kOutput), testing::HasSubstr("may have more"));
    EXPECT_FALSE(feed({kCommon, 400}, frames({kCommon, 400}, 'b')));
  }
};

TEST_F(OneAbsentAndOneOld, HideNoEpoch) {
  leave_on(all());
  world.run_for(5s);
  EXPECT_EQ(names().size(), 1);
  expect_to_go_on(input);
}

TEST_F(OneAbsentAndOneOld, HoldTheRunUpOnlyUntilTheAbsentOneIsForgotten) {
  set_standing({"m0"}, Standing::forgotten);
  EXPECT_FALSE(status().unproven);
  leave_on(all());
  world.run_for(5s);
  expect_to_go_on(input);
}

}  // namespace
}  // namespace tidelock::sim
