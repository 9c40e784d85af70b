// A plan that was being written when etcd was lost reaches its disk only during the recovery.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

// When `recover` is run, in milliseconds, so that the write ends at each stage of it.
struct LateWrite : Histories, testing::WithParamInterface<int> {};

TEST_P(LateWrite, OfAPlanDoesNotHoldTheRecoveryUp) {
  begin(3);
  Drive& drive = cluster.machine("m2").computer().drive();
  drive.hang(Drive::Hang::writes);
  ASSERT_TRUE(cluster.submit(graph, options, 2s, "pair"));
  world.run_for(100ms);
  cluster.restore_etcd({});
  world.run_for(500ms);

  world.after(150ms, [&drive] { drive.hang(Drive::Hang::nothing); });
  world.run_for(GetParam() * 1ms);
  EXPECT_TRUE(cluster.ask({.verb = Verb::recover, .options = {.machines = 3}}, 20s));
  EXPECT_EQ(cluster.map().phase, Phase::normal);
}

INSTANTIATE_TEST_SUITE_P(Delays, LateWrite, testing::Range(0, 260, 10));

}  // namespace
}  // namespace tidelock::sim
