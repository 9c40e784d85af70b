// An etcd that has been emptied gives out the same revisions again, for other records.
#include "client/control_call.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct SameRevision : SmallRun {
  void suspend_under(const char* coordinator) {
    cut_all_power();
    cluster.restore_etcd({});
    cluster.machine(coordinator).start();
    world.run_for(1s);
    start_all();
    world.run_for(1s);
    ASSERT_EQ(cluster.map().coordinator.name, coordinator);
  }
};

// A suspended cluster writes nothing more, so no later revision puts the client right.
TEST_F(SameRevision, DoesNotKeepRecoverCallingAFormerCoordinator) {
  start(2);
  suspend_under("m0");
  const Revision revision = world.etcd().peek(kClusterKey).revision;
  const auto [process, view] = client();
  console.pause_all();
  // How many writes it takes to get there is a matter of chance.
  for (int tries = 0; tries == 0 || (tries < 50 && world.etcd().peek(kClusterKey).revision != revision); ++tries)
    suspend_under("m1");
  ASSERT_EQ(world.etcd().peek(kClusterKey).revision, revision);
  console.resume_all();

  bool answered = false;
  process.emplace<ControlCall>(view, Request{.verb = Verb::recover, .options = {.machines = 2}},
                               [&](const Answer&) { answered = true; });
  EXPECT_TRUE(world.run_until([&] { return answered; }, world.now() + 10s));
  process.kill();
}

}  // namespace
}  // namespace tidelock::sim
