// A machine whose card cannot carry its reports as fast as it makes them.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct SlowReports : SmallRun {};

TEST_F(SlowReports, DoNotPileUpAndKeepALogClosedAfterTheCardHasRecovered) {
  start(3);
  trickle({0, 200});
  Sickness& head = member(kOutput, 0).computer().sickness;
  head.card_bytes_per_second = 8 * kKiB;
  world.run_for(2min);
  head = {};
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 45s));
  EXPECT_TRUE(world.run_until([&] { return log(kOutput).tail.is_final(); }, world.now() + 45s));
}

TEST_F(SlowReports, DoNotPileUpInTheKernelAndKeepALogClosed) {
  world.weather().socket_buffer_bytes = kMiB;
  start(2);  // So that neither is set aside.
  trickle({0, 200});
  cluster.machine("m1").computer().sickness.path_bytes_per_second[cluster.machine("m0").computer().index()] = 4 * kKiB;
  world.run_for(2min);
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 45s));
  EXPECT_TRUE(world.run_until([&] { return log(kFeed).tail.is_final(); }, world.now() + 45s));
}

}  // namespace
}  // namespace tidelock::sim
