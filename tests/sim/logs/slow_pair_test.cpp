// A log on two machines, one with a slow disk, goes on as soon as there is a third.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using SlowPair = SmallRun;

TEST_F(SlowPair, AThirdMachineNeedNotWaitForItsBacklog) {
  cluster.add_machines(2, {.cores = 4, .log_tuning = {.write_bytes = 64}});
  ASSERT_TRUE(cluster.submit(parse_graph(R"(
name = "pair"
node = [{ name = "dish", stage = "noise", params = { seed = 1 }, machine = "m0" }]
output = [{ name = "out", from = "dish", frame = 16 }])",
                                         "pair.toml", cluster.workload().catalog),
                             {.rounds = 4000, .clock = {.rate = 1000}, .machines = 2}));
  world.run_for(500ms);
  cluster.machine("m1").computer().sickness.disk_step = 50ms;
  world.run_for(1s);
  cluster.add_machines(1);
  world.run_for(15s);
  EXPECT_EQ(cluster.plan().state, RunState::done);
}

}  // namespace
}  // namespace tidelock::sim
