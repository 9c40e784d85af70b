#include "coordinator/health/failure_detector.hpp"

#include <gmock/gmock.h>

#include <ctime>
#include <numeric>

#include "coordinator/facts/run_reports.hpp"
#include "coordinator/logs/segment_steering.hpp"
#include "coordinator/runs/maintenance.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Ids = std::vector<MachineId>;

constexpr Sequence kSequence = 7;

// A new coordinator, whose plan has five machines up.
struct Roll : testing::Test {
  World world{1, Weather{}};
  ClusterMap map = five_machines();
  std::optional<FailureDetector> detector;

  Roll() { take_over_from(0); }
  void take_over_from(Incarnation dead) { detector.emplace(world.add_computer("a").spawn("agent").loop(), map, dead); }

  static Machine machine(MachineId id, Incarnation incarnation = 0) {
    return {.name = "m" + std::to_string(id), .incarnation = incarnation != 0 ? incarnation : 100 + id, .up = true};
  }
  static ClusterMap five_machines() {
    ClusterMap map;
    map.history.sequence = kSequence;
    for (MachineId id = 0; id < 5; ++id) map.machines.push_back(machine(id));
    return map;
  }
  static Report report(const Machine& from) { return {.machine = from, .position = {kSequence}, .runs = {{1, {}}}}; }

  // Only `talking` report. Gives the machines that were found to have lost their processes.
  Ids pass(Duration duration, const Ids& talking = {0, 1, 2, 3, 4}) {
    Ids lost;
    for (const Time end = world.now() + duration; world.now() < end; world.run_for(map.report_period())) {
      for (const MachineId id : talking) detector->hear(report(machine(id)));
      std::ranges::copy(detector->update(map), std::back_inserter(lost));
    }
    return lost;
  }
};

TEST_F(Roll, AMachineIsDownAfterHalfASecondOfSilence) {
  pass(2s);
  EXPECT_THAT(pass(400ms, {0, 1, 2, 3}), IsEmpty());
  EXPECT_THAT(pass(200ms, {0, 1, 2, 3}), ElementsAre(4));
  EXPECT_FALSE(map.machines[4].up);
  EXPECT_EQ(detector->latest(4), nullptr);
}

TEST_F(Roll, AnOutageThatHasEndedLetsNobodyBeLater) {
  pass(2s);
  const Duration tolerance = detector->tolerance();
  EXPECT_THAT(pass(800ms, {0, 1, 2}), ElementsAre(3, 4));
  pass(100ms);
  EXPECT_EQ(detector->tolerance(), tolerance);
}

TEST_F(Roll, NobodyIsSetAsideForMissingAMachineThatIsSilentToTheCoordinatorToo) {
  for (const Duration outage : {800ms, 1300ms}) {  // Each return doubles the patience.
    pass(1500ms);
    ASSERT_THAT(pass(outage, {0, 1, 2, 3}), ElementsAre(4));
  }
  pass(1s);
  Report complaint = report(machine(1));
  complaint.unreachable = {machine(3).incarnation, machine(4).incarnation};
  Ids lost = pass(700ms, {0, 1, 2});
  while (lost.empty()) {
    detector->hear(complaint);
    lost = pass(map.report_period(), {0, 2});
  }
  EXPECT_THAT(lost, ElementsAre(3, 4));
}

TEST_F(Roll, ASecondAgentAtOneAddressIsRefusedWhileTheFirstLives) {
  const auto at_one_address = [](MachineId id) {
    Machine agent = machine(id);
    agent.address = "cloned:7420";
    return report(agent);
  };
  const auto go_on = [&](const Ids& clones) {
    for (int period = 0; period < 80; ++period) {
      for (const MachineId id : clones) detector->hear(at_one_address(id));
      pass(1ms, {0, 1, 2, 3});
    }
  };
  go_on({4});
  go_on({5, 4});
  EXPECT_TRUE(map.machines[4].up);
  EXPECT_FALSE(map.machines[5].up || detector->takes_work(5));
  EXPECT_EQ(detector->roll().exclusion(5), (Exclusion{Exclusion::Cause::duplicate, 4}));
  go_on({5});
  EXPECT_TRUE(map.machines[5].up);
  go_on({4, 5});
  EXPECT_FALSE(map.machines[4].up);
}

TEST_F(Roll, AmongSixHundredASilentMachineIsNoticedNearlyAsSoon) {
  Ids all(600);
  std::iota(all.begin(), all.end(), 0);
  for (MachineId id = 5; id < all.size(); ++id) map.machines.push_back(machine(id));
  pass(3s, all);
  all.pop_back();
  EXPECT_THAT(pass(450ms, all), IsEmpty());
  EXPECT_THAT(pass(300ms, all), ElementsAre(599));
}

// Among 500, machine 9 reports, but its peers have something against it.
struct Flooded : Roll {
  Duration time_until_one_is_down(const std::function<void(Report&, Duration)>& complain) {
    for (MachineId id = 5; id < 500; ++id) map.machines.push_back(machine(id));
    const Time began = world.now() + 3s;
    for (; world.now() < began + 10s; world.run_for(map.report_period())) {
      for (MachineId id = 0; id < map.machines.size(); ++id) {
        Report said = report(machine(id));
        if (id < 8 && world.now() > began) complain(said, world.now() - began);
        detector->hear(said);
      }
      if (!detector->update(map).empty()) break;
    }
    return world.now() - began;
  }
};

TEST_F(Flooded, ItsWatchersMustMissItForOverTwoSeconds) {
  const Duration took = time_until_one_is_down([](Report& said, Duration silence) {
    said.runs[1].trunks = {{.peer = 9, .round_trip_us = static_cast<std::uint32_t>(silence / 1us), .silent = true}};
  });
  EXPECT_NEAR(to_seconds(took), 2.5, 0.4);
}

TEST_F(Flooded, AComplaintMustOutlastThePingAfterIt) {
  const Duration took =
      time_until_one_is_down([](Report& said, Duration) { said.unreachable = {machine(9).incarnation}; });
  EXPECT_NEAR(to_seconds(took), 2.1, 0.4);
}

TEST_F(Roll, AClosedConnectionIsFatalSoonerUnlessTheAgentDialsAgain) {
  pass(2s);
  detector->hung_up("m3", 103);
  detector->hung_up("m4", 104);
  EXPECT_THAT(pass(50ms, {0, 1, 2}), IsEmpty());
  EXPECT_THAT(pass(100ms, {0, 1, 2, 3}), ElementsAre(4));
}

TEST_F(Roll, ANewCoordinatorGivesMachinesTimeToFindIt) {
  EXPECT_THAT(pass(900ms, {0, 1, 2, 3}), IsEmpty());
  EXPECT_TRUE(detector->calling_roll());
  EXPECT_THAT(pass(200ms, {0, 1, 2, 3}), ElementsAre(4));
  EXPECT_FALSE(detector->calling_roll());
}

TEST_F(Roll, TheRollIsCalledForAsLongAsMachinesKeepArriving) {
  for (MachineId id = 5; id < 7; ++id) map.machines.push_back(machine(id));
  EXPECT_THAT(pass(900ms, {0, 1, 2, 3}), IsEmpty());
  EXPECT_THAT(pass(400ms, {0, 1, 2, 3, 4}), IsEmpty());
  EXPECT_THAT(pass(400ms, {0, 1, 2, 3, 4, 5}), IsEmpty());
  EXPECT_THAT(pass(200ms, {0, 1, 2, 3, 4, 5}), ElementsAre(6));
}

TEST_F(Roll, ANewCoordinatorDoesNotWaitForTheOneThatFellSilent) {
  take_over_from(104);
  EXPECT_THAT(pass(25ms, {0, 1, 2, 3}), ElementsAre(4));
}

TEST_F(Roll, ItsOwnPauseIsNotHeldAgainstTheOthers) {
  pass(2s);
  world.run_for(3s);
  EXPECT_THAT(pass(50ms, {0, 1, 2}), IsEmpty());
  EXPECT_EQ(detector->alive(), 5U);
}

TEST_F(Roll, ATwinIsRefusedWhileTheAgentOfThatNameLives) {
  pass(2s);
  EXPECT_FALSE(detector->hear(report(machine(4, 999))));
  EXPECT_THAT(pass(25ms), IsEmpty());
  EXPECT_EQ(map.machines[4].incarnation, 104U);
}

TEST_F(Roll, ARestartedAgentStaysUpButHasLostItsProcesses) {
  pass(2s);
  detector->hung_up("m4", 104);
  EXPECT_TRUE(detector->hear(report(machine(4, 999))));
  detector->hung_up("m4", 104);
  EXPECT_THAT(pass(200ms, {0, 1, 2, 3}), ElementsAre(4));
  EXPECT_EQ(map.machines[4], machine(4, 999));
}

TEST_F(Roll, AStrangerJoinsThePlanWithoutMovingAnyoneElse) {
  pass(25ms);
  detector->hear(report({.name = "a-first-name", .incarnation = 9, .up = true}));
  EXPECT_THAT(pass(25ms), IsEmpty());
  EXPECT_EQ(map.find_machine("a-first-name"), 5U);
  EXPECT_TRUE(detector->takes_work(5));
}

TEST_F(Roll, ACoordinatorThatLosesMostMachinesGivesWayBeforeItDeclaresThemDead) {
  pass(2s);
  EXPECT_THAT(pass(2s, {0, 1}), IsEmpty());
  EXPECT_TRUE(detector->gives_way());
  EXPECT_THAT(pass(2s, {0, 1}), ElementsAre(2, 3, 4));
  EXPECT_FALSE(detector->gives_way());
}

// Bug: 2080
TEST_F(Roll, AStrandedCoordinatorIsSlowToSeekThoseThatItsPredecessorMissed) {
  map.runs[1].state = RunState::running;
  map.runs[1].logs.emplace_back().is_feed = true;
  map.machines[3].up = map.machines[4].up = false;
  take_over_from(0);
  for (int second = 0; second < 30; ++second) {
    pass(1s, {0, 1});
    ASSERT_FALSE(detector->gives_way()) << second;
  }
  pass(3s, {0, 1});
  EXPECT_TRUE(detector->gives_way());
}

TEST_F(Roll, ACoordinatorAloneNeverDeclaresAnyoneDead) { EXPECT_THAT(pass(1min, {0}), IsEmpty()); }

TEST_F(Roll, GrowsMorePatientWhenTheDeadComeBack) {
  pass(2s);
  EXPECT_THAT(pass(700ms, {0, 1, 2, 3}), ElementsAre(4));
  pass(1s);
  EXPECT_FALSE(detector->settled(4));
  EXPECT_THAT(pass(700ms, {0, 1, 2, 3}), IsEmpty());
  pass(20s);
  EXPECT_TRUE(detector->settled(4));
  EXPECT_THAT(pass(700ms, {0, 1, 2, 3}), ElementsAre(4));
}

TEST_F(Roll, AReportIsCurrentOnlyForThePresentMapAndCountsOnlyForItsOwnRuns) {
  pass(25ms);
  EXPECT_NE(detector->current(1), nullptr);
  ++map.history.sequence;
  detector->update(map);
  EXPECT_EQ(detector->current(1), nullptr);
  EXPECT_NE(detector->latest(1), nullptr);
  EXPECT_NE(RunReports(*detector, map, 1).latest(1), nullptr);
  EXPECT_EQ(RunReports(*detector, map, 2).latest(1), nullptr);
}

TEST_F(Roll, MachinesThatADisksPlanHasJustBroughtAreNotHandedOverTo) {
  map.coordinator = machine(0);
  pass(2s);
  for (MachineId id = 5; id < 1000; ++id) map.machines.push_back({.name = "m" + std::to_string(id)});
  hand_over_if_better(map, *detector);
  EXPECT_EQ(map.coordinator.name, "m0");
}

// A coordinator whose step takes seconds is itself taken for dead.
TEST_F(Roll, ScatteredLossesAreNotedInLittleTime) {
  constexpr Round kRounds = 400'000;
  pass(2s);
  Plan plan;
  plan.machines = map.machines;
  LogLayout& feed = plan.logs.emplace_back();
  feed.is_feed = true;
  feed.tail.first = kRounds;
  const Graph graph;
  const RunReports reports(*detector, map, 1);
  Ensembles ensembles(plan, graph, reports);
  Survey survey(plan, reports, 0, Segment{}, {0, kRounds});
  RoundSet sound;
  for (Round round = 0; round < kRounds; round += 2) sound.add({round, round + 1});
  survey.coverage.add(kWhole, sound);

  const std::clock_t began = std::clock();
  for (int step = 0; step < 2; ++step) SegmentSteering(plan, reports, ensembles).note_losses(0, {0, kRounds}, survey);
  EXPECT_LT(std::clock() - began, 20 * CLOCKS_PER_SEC);
  EXPECT_EQ(feed.lost.runs().size(), kRounds / 2);
}

TEST_F(Roll, ADrainGivesWayWhenFewerThanTwoMachinesWouldBeLeft) {
  for (const MachineId id : {2, 3, 4}) map.standings[id] = Standing::drained;
  pass(2s);
  EXPECT_TRUE(detector->is_leaving(4));
  pass(1s, {0, 2, 3, 4});
  EXPECT_TRUE(detector->takes_work(4));
}

}  // namespace
}  // namespace tidelock::sim
