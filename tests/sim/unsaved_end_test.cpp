// A feed is sealed with no process left to vouch for its end, and one machine cannot save the plan that says so.
#include "small_run.hpp"

namespace tidelock::sim {
namespace {

using UnsavedEnd = SmallRun;

TEST_F(UnsavedEnd, AMachineWhoseDiskWakesLaterDoesNotBeginItsGenerationOrItsEpochsAgain) {
  start(4);
  trickle({0, 300});
  // The seal waits for the head, so the others' nodes are running again before it.
  SimMachine& head = member(kFeed, 0);
  SimMachine& other = member(kFeed, 1);
  cut_all_power();
  for (SimMachine& each : cluster.machines()) {
    if (&each != &head && &each != &other) each.start();
  }
  world.run_for(5s);
  Drive* drive = nullptr;
  cluster.on_new_plan = [&](const Plan&) {
    if (drive != nullptr || log(kFeed).epoch_ends.empty()) return;
    drive = &machine(cluster.plan().placement[kMixer]).computer().drive();
    drive->hang(Drive::Hang::writes);
  };
  head.start();
  other.start();
  ASSERT_TRUE(world.run_until([&] { return drive != nullptr; }, world.now() + 5s));
  trickle({300, 1500});
  drive->hang(Drive::Hang::nothing);
  trickle({1500, 2000});
  EXPECT_GE(status().logs[kOutput].committed, 2000);
}

}  // namespace
}  // namespace tidelock::sim
