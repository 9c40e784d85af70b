// Input from when a cluster was small must survive as much as the rest.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using GrownCluster = SmallRun;

TEST_F(GrownCluster, GoesOnWithoutTheThreeMachinesThatItBeganWith) {
  start(3);
  trickle({0, 2000});
  const std::string saved = read(kOutput);
  cluster.add_machines(3);
  world.run_for(15s);
  ASSERT_THAT(status().problems, testing::IsEmpty());
  for (const char* name : {"m0", "m1", "m2"}) cluster.machine(name).computer().cut_power();
  world.run_for(5s);
  trickle({2000, 3000});
  world.run_for(10s);
  EXPECT_EQ(status().logs[kOutput].committed, 3000 + kDelay);
  EXPECT_TRUE(read(kOutput).starts_with(saved));
}

}  // namespace
}  // namespace tidelock::sim
