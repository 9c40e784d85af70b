// What is left, and what is said, when machines are gone for good.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using LostMachines = Histories;

// Bug: 1260
TEST_F(LostMachines, OneThatIsForgottenIsNotAwaitedBeforeARoundIsCalledLost) {
  begin(4);
  const Segment segment = log(kFeed).sealed.back();
  const std::string gone = machine(segment.holders.back().machine).computer().name();
  const std::string path = LogFileName{kFeed, segment.epoch, 0}.path(cluster.plan().run);
  cut_all_power();
  for (const Holder& holder : segment.holders) machine(holder.machine).computer().drive().flip_bit(path, 0);
  Group others = all();
  std::erase(others, gone);
  leave_on(others);
  EXPECT_EQ(read(kFeed), "no end");
  ASSERT_TRUE(log(kFeed).lost.empty());

  set_standing({gone}, Standing::forgotten);
  EXPECT_NE(read(kFeed), "no end");
  EXPECT_TRUE(log(kFeed).lost.covers({0, 1}));
}

struct AnyPartner : Histories, testing::WithParamInterface<const char*> {};

// Bug: 1261
TEST_P(AnyPartner, MayBeLostWithANodesMachineAndLeaveACheckpoint) {
  start(6, options);
  trickle({0, 4000});
  for (const char* name : {"m2", GetParam()}) cluster.machine(name).computer().cut_power();
  world.run_for(10s);
  ASSERT_GT(cluster.plan().generation, 1);
  EXPECT_GT(cluster.plan().cuts.at(0), 2000);
}

INSTANTIATE_TEST_SUITE_P(OfSix, AnyPartner, testing::Values("m0", "m1", "m3", "m4", "m5"));

}  // namespace
}  // namespace tidelock::sim
