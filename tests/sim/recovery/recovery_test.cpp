// etcd loses its data while a mirrored feed is being written.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

struct Recovery : SmallRun {
  Recovery() { start(3); }
};

struct RecoveryWithoutMember : Recovery, testing::WithParamInterface<std::size_t> {};

TEST_P(RecoveryWithoutMember, ReopensTheFeedIfTheOtherTwoHaveNotRestarted) {
  ASSERT_TRUE(feed({0, 1000}));
  SimMachine& absent = member(kFeed, GetParam());
  member(kFeed, (GetParam() + 1) % 3).computer().drive().hang(Drive::Hang::writes);
  ASSERT_TRUE(feed({1000, 2000}));
  const std::string acknowledged = read(kFeed);
  world.etcd().set_up(false);
  absent.computer().cut_power();
  lose_etcd();
  world.etcd().set_up(true);
  for (SimMachine& each : cluster.machines()) each.computer().drive().hang(Drive::Hang::nothing);
  recover(2);
  EXPECT_EQ(read(kFeed), acknowledged);
  EXPECT_TRUE(feed({2000, 3000}));
}
INSTANTIATE_TEST_SUITE_P(Each, RecoveryWithoutMember, testing::Values(0, 1, 2));

// To the two that are back, this is just what a power cut at round 1000 would look like.
TEST_F(Recovery, AfterAPowerCutAnAbsentMemberMayHaveAcknowledgedRoundsThatTheOtherTwoLack) {
  ASSERT_TRUE(feed({0, 1000}));
  world.run_for(1s);
  Drive& old = member(kFeed, 0).computer().drive();
  Drive& laggard = member(kFeed, 1).computer().drive();
  SimMachine& absent = member(kFeed, 2);
  const Drive::Image snapshot = old.snapshot();
  laggard.hang(Drive::Hang::writes);
  cluster.workload().round_cost = [](NodeId) { return 1h; };
  ASSERT_TRUE(feed({1000, 2000}));
  const std::string acknowledged = read(kFeed);
  cut_all_power();
  laggard.hang(Drive::Hang::nothing);
  old.restore(snapshot);
  lose_etcd();
  for (SimMachine& each : cluster.machines()) {
    if (&each != &absent) each.start();
  }
  recover(2);
  EXPECT_THAT(status().problems, Contains(HasSubstr("feed dish is closed until")));
  EXPECT_THAT(status().problems, Contains(HasSubstr("waits for " + absent.computer().name())));
  EXPECT_TRUE(status().unproven);
  EXPECT_THAT(read(kFeed), HasSubstr("may have more from round"));
  EXPECT_FALSE(feed({1000, 1100}, std::string(100 * kFrameBytes, 'x')));
  absent.start();
  world.run_for(5s);
  EXPECT_EQ(read(kFeed), acknowledged);
  EXPECT_TRUE(feed({2000, 3000}));
  EXPECT_EQ(cluster.ask({Verb::list}, 10s).value().runs.size(), 1);
}

TEST_F(Recovery, RunningAgentsStopAcknowledgingWithinHalfASecondOfEtcdsAnswering) {
  const auto [process, view] = client();
  auto& feeder = process.emplace<FeedClient>(view, kFeed, 0, kMiB);
  feeder.on_acked = [](const Acked&) {};
  cluster.restore_etcd({});
  world.run_for(500ms);
  feeder.push(Buffer(std::string(kFrameBytes, 'x')));
  world.run_for(5s);
  EXPECT_FALSE(feeder.settled());
  recover(3);
  EXPECT_TRUE(feeder.settled());
}

TEST_F(Recovery, IsNotCalledForByAPlanWhoseNameIsDamaged) {
  SimMachine& victim = cluster.machine("m1");
  Drive& drive = victim.computer().drive();
  victim.computer().cut_power();
  std::string path = drive.paths(PlanFileName::kFolder).front();
  drive.plant(path.insert(path.find('-') + 1, "9"), "rubbish");
  victim.start();
  world.run_for(5s);
  EXPECT_EQ(cluster.map().phase, Phase::normal);
  EXPECT_THAT(status().problems, IsEmpty());
}

}  // namespace
}  // namespace tidelock::sim
