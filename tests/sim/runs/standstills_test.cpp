// Status goes by progress. A lane that delivers nothing is a fault for which no part looks, since pings still pass.
#include "client/control_call.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

struct AStandstill : SmallRun {
  static constexpr double kRate = 200;

  void start_live(std::uint32_t machines = 4) {
    start(machines, {.clock = {.rate = kRate}, .synthetic = 1, .retain = 100});
    world.run_for(5s);
    ASSERT_THAT(status().problems, IsEmpty());
  }
  void block(Lane lane) { world.weather().lane_delay[lane] = 30s; }
  void expect_clean_for(Duration time) {
    for (const Time end = world.now() + time; world.now() < end; world.run_for(1s))
      ASSERT_THAT(status().problems, IsEmpty());
  }
  void expect_clean_again() {
    world.weather().lane_delay.clear();
    world.run_for(40s);
    EXPECT_THAT(status().problems, IsEmpty());
  }
  std::string machine_named(MachineId id) const { return "machine " + cluster.plan().machines[id].name; }
};

TEST_F(AStandstill, OfCheckpointsIsAProblemWithItsMachine) {
  start_live();
  block(Lane::checkpoint);
  // A cut that was on its way may yet become safe, once its keepers count as late. The standstill begins then.
  Round safe = status().checkpoint;
  for (Time moved_at = world.now(); world.now() < moved_at + 8s;) {
    world.run_for(250ms);
    const Status seen = status();
    ASSERT_THAT(seen.problems, Not(Contains(HasSubstr("not moving"))));
    if (std::exchange(safe, seen.checkpoint) != seen.checkpoint) moved_at = world.now();
    ASSERT_LT(safe, 6 * kRate);  // None that was taken well after the lane was blocked.
  }
  world.run_for(8s);
  const std::string machine = machine_named(cluster.plan().placement[0]);
  EXPECT_THAT(status().problems, Contains(AllOf(HasSubstr("checkpoints are not moving"), HasSubstr(machine))));
  expect_clean_again();
}

TEST_F(AStandstill, OfAFeedIsAProblemWithItsHead) {
  start_live();
  // Frames must be on their way to the head as the lane is blocked. Later ones may be lost when the source hangs up.
  world.weather().lane_delay[Lane::log] = 200ms;
  world.run_for(1s);
  block(Lane::log);
  for (const Duration time : {14s, 30s}) {
    world.run_for(time);
    const std::string head = machine_named(log(kFeed).tail.head());
    EXPECT_THAT(status().problems, Contains(AllOf(HasSubstr("feed dish is not moving"), HasSubstr(head))));
  }
  expect_clean_again();
}

TEST_F(AStandstill, OfAGraphThatHasItsInputIsAProblemWithItsLastNode) {
  start_live(2);
  block(Lane::frames);
  world.run_for(14s);
  EXPECT_THAT(status().problems, Contains(AllOf(HasSubstr("the graph is not moving"), HasSubstr("on machine m"))));
  expect_clean_again();
}

TEST_F(AStandstill, OfTheTrimIsAProblem) {
  start_live();
  const auto [process, view] = client();
  world.etcd().set_up(false);
  world.run_for(16s);
  std::optional<Status> seen;
  process.emplace<ControlCall>(view, Request{}, [&](const Answer& answer) { seen = answer.status; });
  ASSERT_TRUE(world.run_until([&] { return seen.has_value(); }, world.now() + 10s));
  EXPECT_THAT(seen->problems, Contains(AllOf(HasSubstr("trimming is not moving"), HasSubstr("machine m0"))));
}

TEST_F(AStandstill, OfARunThatHasUsedItsInputIsNoProblem) {
  start(4, {.retain = 100});
  trickle({0, 1000});
  expect_clean_for(40s);
}

TEST_F(AStandstill, BetweenTheRoundsOfASlowScheduleIsNoProblem) {
  start(4, {.clock = {.rate = 0.05}});
  ASSERT_TRUE(feed({0, 100}));
  world.run_for(3s);
  expect_clean_for(70s);
}

struct SlowMembers : AStandstill, testing::WithParamInterface<std::uint32_t> {};  // The machines.

TEST_P(SlowMembers, AreNamedAndGiveWayToAnyIdleMachine) {
  constexpr const char* kRecording = "name = 'g'\nnode = [{ name = 'dish', stage = 'input', frame = 4096 }]";
  cluster.add_machines(GetParam());
  ASSERT_TRUE(cluster.submit(parse_graph(kRecording, "g.toml", cluster.workload().catalog),
                             {.clock = {.rate = kRate}, .synthetic = 1, .machines = GetParam()}));
  world.run_for(5s);
  const MachineId head = log(kFeed).tail.head();
  for (SimMachine& sender : cluster.machines()) {
    for (const std::size_t place : {1, 2})
      sender.computer().sickness.path_bytes_per_second[member(kFeed, place).computer().index()] = 100 * 4 * kKiB;
  }
  world.run_for(20s);
  const Round before = status().logs[kFeed].committed;
  world.run_for(5s);
  const Status seen = status();
  EXPECT_EQ(log(kFeed).tail.head(), head);
  if (GetParam() == 3) {
    EXPECT_THAT(seen.problems, Contains(HasSubstr("feed dish is falling behind: it is slow to reach machine m")));
  } else {
    EXPECT_GE(seen.logs[kFeed].committed - before, 5 * kRate);
  }
}

INSTANTIATE_TEST_SUITE_P(, SlowMembers, testing::Values(3, 4));

}  // namespace
}  // namespace tidelock::sim
