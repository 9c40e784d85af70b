// The checker's rule `retains` cannot go by what status has counted, since a trim may be newer than etcd's counts.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct AHiddenEnd : SmallRun {};

TEST_F(AHiddenEnd, HasAllThatIsRetainedThoughStatusCountsLess) {
  constexpr Round kRetain = 2000;
  start(5, {.clock = {.rate = 1000}, .synthetic = 1, .retain = kRetain});
  world.run_for(6300ms);
  status();  // From now on the counts are stored out of step with the trims.
  const Round before = log(kFeed).trimmed;
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).trimmed > before; }, world.now() + 5s));
  const Round trimmed = log(kOutput).trimmed;  // The feed is kept from the checkpoint before that.
  ASSERT_GE(trimmed, log(kFeed).trimmed);
  cut_all_power();
  cluster.add_machines(2);
  world.run_for(5s);
  const Status hidden = status();
  EXPECT_LT(hidden.logs[kFeed].committed, trimmed + kRetain);
  EXPECT_THAT(hidden.problems, testing::Not(testing::IsEmpty()));

  // Its source begins only once the log is open, so the seal finds only what was there at the trim.
  const Epoch epoch = log(kFeed).tail.epoch;
  start_all();
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).tail.epoch != epoch; }, world.now() + 20s));
  EXPECT_GE(log(kFeed).tail.first, trimmed + kRetain);
}

}  // namespace
}  // namespace tidelock::sim
