#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using ReplacedDisk = SmallRun;

// Its machine takes over, and so has no count of what it has lost until the other answers.
TEST_F(ReplacedDisk, StatusIsNotCleanWhileTheTailThatItHeldIsOpen) {
  start(2);
  const Epoch epoch = log(kFeed).tail.epoch;
  ASSERT_TRUE(feed({0, 10}));
  Computer& other = cluster.machine("m0").computer();
  other.pause_all();
  cluster.machine("m1").computer().cut_power();
  cluster.machine("m1").computer().drive().wipe();
  start_all();
  world.run_for(5s);
  world.etcd().set_reachable(cluster.machine("m1").computer(), false);
  other.resume_all();
  for (const Time until = world.now() + 300ms; world.now() < until;) {
    const std::optional<Status> now = cluster.status(100ms);
    ASSERT_TRUE(!now || !now->problems.empty() || log(kFeed).tail.epoch > epoch);
  }
}

}  // namespace
}  // namespace tidelock::sim
