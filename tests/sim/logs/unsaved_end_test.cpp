// A feed is sealed with no process left to vouch for its end, and one machine cannot save the plan that says so.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct UnsavedEnd : SmallRun, testing::WithParamInterface<std::size_t> {};

TEST_P(UnsavedEnd, AMachineWhoseDiskWakesLaterDoesNotBeginItsGenerationOrItsEpochsAgain) {
  start(4);
  trickle({0, 300});
  Drive& drive = cluster.machines()[GetParam()].computer().drive();
  bool is_sealed = false;
  cluster.on_new_plan = [&](const Plan&) {
    if (!log(kFeed).epoch_ends.empty() && !std::exchange(is_sealed, true)) drive.hang(Drive::Hang::writes);
  };
  // The feed's seal waits for every machine's evidence, so the nodes are running again before it.
  cut_all_power();
  SimMachine& late = member(kFeed, 2);
  for (SimMachine& each : cluster.machines()) {
    if (&each != &late) each.start();
  }
  world.run_for(3s);
  late.start();
  ASSERT_TRUE(world.run_until([&] { return is_sealed; }, world.now() + 5s));
  world.run_for(100ms);
  feed({300, 1000});
  world.run_for(1s);
  cluster.add_machines(1);  // So that there is another plan.
  world.run_for(500ms);
  drive.hang(Drive::Hang::nothing);
  world.run_for(1s);
  ASSERT_TRUE(feed({300, 2000}));
  world.run_for(2s);
  EXPECT_EQ(read(kOutput).size(), (2000 + kDelay) * kFrameBytes);
}

INSTANTIATE_TEST_SUITE_P(EachMachine, UnsavedEnd, testing::Range<std::size_t>(0, 4));

}  // namespace
}  // namespace tidelock::sim
