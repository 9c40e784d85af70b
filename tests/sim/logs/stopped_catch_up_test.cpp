// A run that is stopped while an output catches up does not get ahead of its rate.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

// Its input has been sent far in advance. All its nodes and its output's machines go, and it is stopped.
struct StoppedWhileCatchingUp : SmallRun {
  static constexpr double kRate = 20;
  Time began{};
  std::set<std::string> lost;

  void SetUp() override {
    began = world.now();
    start(8, {.clock = {.rate = kRate}});
    ASSERT_TRUE(feed({0, 6000}));
    world.run_for(3s);
    lost = {"m1", "m2", member(kOutput, 1).computer().name()};
    for (const std::string& name : lost) cluster.machine(name).computer().cut_power();
    ASSERT_TRUE(world.run_until([&] { return log(kOutput).catching_up(); }, world.now() + 10s));
    ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 5s));
    world.run_for(10s);
  }
  void expect_on_schedule() {
    EXPECT_LE(static_cast<double>(status().logs[kOutput].committed), kRate * to_seconds(world.now() - began));
  }
};

TEST_F(StoppedWhileCatchingUp, ItKeepsToItsRateUntilTheMachinesReturn) {
  expect_on_schedule();
  start_all();
  world.run_for(5s);
  EXPECT_FALSE(log(kOutput).catching_up());
  expect_on_schedule();
}

TEST_F(StoppedWhileCatchingUp, ItEndsAtWhatIsDueOnceTheyAreForgotten) {
  for (const std::string& name : lost)
    ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = Standing::forgotten}, 5s));
  world.run_for(5s);
  EXPECT_FALSE(log(kOutput).catching_up());
  expect_on_schedule();
}

}  // namespace
}  // namespace tidelock::sim
