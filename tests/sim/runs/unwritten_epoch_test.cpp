// A coordinator stores its counts apart from its plans, so they may name an epoch that etcd's plan never gets.
#include "coordinator/facts/progress.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct AnUnwrittenEpoch : SmallRun {
  void SetUp() override {
    start(3);
    trickle({0, 200});
    ASSERT_TRUE(cluster.ask({.verb = Verb::stop, .run = cluster.plan().run}, 10s));
    world.run_for(2s);
    const std::string key = progress_key(cluster.plan().run);
    auto counts = decode<Progress>(world.etcd().peek(key).value);
    counts.logs[kOutput].epoch = log(kOutput).tail.epoch + (Epoch{1} << 32);
    world.etcd().put(key, encode(counts), kAnyRevision);
  }
};

TEST_F(AnUnwrittenEpoch, HoldsUpNoStatus) {
  const std::optional<Status> seen = cluster.status(2s);
  ASSERT_TRUE(seen);
  EXPECT_EQ(seen->logs[kOutput].committed, log(kOutput).tail.first);
}

TEST_F(AnUnwrittenEpoch, HoldsUpNoOrderToTheNextCoordinator) {
  cluster.machine(cluster.map().coordinator.name).computer().cut_power();
  EXPECT_TRUE(cluster.ask({.verb = Verb::stop, .run = cluster.plan().run}, 20s));
}

}  // namespace
}  // namespace tidelock::sim
