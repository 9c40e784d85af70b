// What could not be done, or not be reported, at the first try.
#include "client/control_call.hpp"
#include "coordinator/runs/rerun_pace.hpp"
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

struct SecondTries : Histories {};

TEST_F(SecondTries, AnEndedRunThatFullDisksKeptUnsoundIsMendedOnceThereIsRoom) {
  cluster.add_machines(3);
  world.run_for(2s);
  for (int night = 0; night < 12; ++night) {  // The scrub takes minutes to come round.
    resume(fmt::format("night{}", night));
    ASSERT_TRUE(night != 9 || feed({0, 10'000}));
    world.run_for(1s);
    order(Verb::stop, fmt::format("night{}", night));
  }
  const RunId run = id_of("night9");
  world.run_for(10s);
  Computer& replaced = cluster.machine("m2").computer();
  replaced.cut_power();
  replaced.drive().restore({});
  replaced.drive().set_capacity(100 * kKiB);
  start_all();
  world.run_for(40s);
  ASSERT_FALSE(status().problems.empty());
  world.run_until([&] { return !cluster.map().runs.contains(run); }, world.now() + 60s);

  replaced.drive().set_capacity(Drive::kAmpleBytes);
  world.run_for(45s);
  EXPECT_THAT(status().problems, testing::IsEmpty());
}

TEST_F(SecondTries, ForgettingAFormerDiskSucceedsThoughItsFirstAnswerIsLost) {
  begin(5);
  cut_all_power();
  for (const char* name : {"m2", "m3"}) cluster.machine(name).computer().drive().restore({});
  restart_with({}, all());
  recover(5);
  const MachineId id = cluster.map().find_machine("m2");
  ASSERT_TRUE(cluster.map().unheard.contains(id));

  const auto [process, view] = client();
  std::optional<Answer> answer;
  const Request request{.verb = Verb::set_standing, .machine = "m2", .standing = Standing::forgotten};
  process.emplace<ControlCall>(view, request, [&](Answer given) { answer = std::move(given); });
  ASSERT_TRUE(world.run_until([&] { return !cluster.map().unheard.contains(id); }, world.now() + 5s));
  ASSERT_FALSE(answer);
  cluster.machine(cluster.map().coordinator.name).computer().kill_all();
  start_all();
  world.run_for(10s);
  EXPECT_EQ(answer.value().refusal, "");
}

// On a loaded host a ceiling takes seconds to reach the nodes, and their report as long to come back.
TEST(RerunPace, KeepsItsLeastPaceThoughReportsAreSlow) {
  constexpr Round kStride = 1000;
  RerunPace pace;
  Round front = 0;
  for (Duration age{}; age <= 24s; age += 2s) {
    pace.update(Time{} + age, front, kStride, 1s);
    front = std::max(front, pace.ceiling());
  }
  EXPECT_GE(front, kStride);
  EXPECT_LT(front, 2 * kStride);
}

}  // namespace
}  // namespace tidelock::sim
