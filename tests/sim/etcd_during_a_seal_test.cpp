// etcd dies after a log has been told to stop, and before its end has been written. No member of the log has failed.
#include "small_run.hpp"

namespace tidelock::sim {
namespace {

struct EtcdDuringASeal : SmallRun {
  void lose_etcd_while_a_machine_is_taken_back_in() {
    start(3);
    ASSERT_TRUE(feed({0, 100}));
    cluster.machine("m0").computer().cut_power();
    world.run_for(5s);
    ASSERT_EQ(log(kFeed).tail.ensemble.members.size(), 2U);
    const auto [process, view] = client();  // One that starts later would need etcd to find the log.
    feeder = &process.emplace<FeedClient>(view, kFeed, 100, kMiB);
    feeder->on_acked = [](const Acked&) {};
    start_all();
    const auto has_stopped = [&] {
      return cluster.machine("m1").map().runs.begin()->second.logs[kFeed].tail.is_being_sealed();
    };
    ASSERT_TRUE(world.run_until(has_stopped, world.now() + 10s));
    world.etcd().set_up(false);
    feeder->push(Buffer(std::string(100 * kFrameBytes, 'x')));
  }
  bool is_acknowledged() {
    return world.run_until([&] { return feeder->settled(); }, world.now() + 10s);
  }

  FeedClient* feeder = nullptr;
};

// It does not hold; see journal/sealing-without-a-pause.md.
TEST_F(EtcdDuringASeal, DISABLED_TheFeedGoesOnWithoutEtcd) {
  ASSERT_NO_FATAL_FAILURE(lose_etcd_while_a_machine_is_taken_back_in());
  EXPECT_TRUE(is_acknowledged());
}

TEST_F(EtcdDuringASeal, TheFeedGoesOnOnceEtcdIsBackAndHasLostNothing) {
  ASSERT_NO_FATAL_FAILURE(lose_etcd_while_a_machine_is_taken_back_in());
  world.run_for(10s);
  world.etcd().set_up(true);
  EXPECT_TRUE(is_acknowledged());
  EXPECT_EQ(read(kFeed).size(), 200 * kFrameBytes);
  EXPECT_EQ(log(kFeed).tail.ensemble.members.size(), 3U);
}

}  // namespace
}  // namespace tidelock::sim
