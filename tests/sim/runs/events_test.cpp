// Status tells of each failure and recovery.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::Field;
using Events = SmallRun;

TEST_F(Events, AreToldOnceThoughTheCoordinatorReadsItsDecisionsBeforeEtcdConfirmsThem) {
  start(3);
  world.etcd().on_write = [this, check = world.etcd().on_write](const std::string& key, const Stored& stored) {
    check(key, stored);
    if (key != kClusterKey) return;
    const auto usual = std::exchange(world.weather().etcd, {.least = 900ms});  // For this answer alone.
    world.after(0ns, [this, usual] { world.weather().etcd = usual; });
  };
  cluster.machine("m1").computer().kill_all();
  world.run_for(10s);
  start_all();
  world.run_for(10s);
  const auto events = status().events;
  EXPECT_THAT(events, Contains(Field(&tidelock::Event::text, "machine m1 went down")).Times(1));
  EXPECT_THAT(events, Contains(Field(&tidelock::Event::text, "machine m1 came back")).Times(1));
}

}  // namespace
}  // namespace tidelock::sim
