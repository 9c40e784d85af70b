// Which rates are taken for limits, and whose fault a queue is.
#include "agent/meter.hpp"

#include <gtest/gtest.h>

namespace tidelock {
namespace {

void deliver(DeliveryMeter& meter, Duration time, double per_s, bool has_backlog) {
  for (; time > 0s; time -= kTrafficPeriod) meter.add(kTrafficPeriod, per_s * to_seconds(kTrafficPeriod), has_backlog);
}

TEST(CoresToBeHad, AreTheShareThatTheHostGivesOfWhatIsWanted) {
  EXPECT_DOUBLE_EQ(cores_to_be_had(4, 2, 0), 4);
  EXPECT_DOUBLE_EQ(cores_to_be_had(4, 1, 3), 1);
  EXPECT_DOUBLE_EQ(cores_to_be_had(4, 0.5, 1.5), 1);
  EXPECT_DOUBLE_EQ(cores_to_be_had(4, 0.02, 0.02), 3.98);
}

TEST(DeliveryMeter, WithNoBacklogItKnowsOnlyAFloor) {
  DeliveryMeter meter;
  deliver(meter, 2s, 900, false);
  deliver(meter, 2s, 100, false);
  EXPECT_TRUE(meter.delivery().is_floor);
  EXPECT_NEAR(meter.delivery().limit, 900, 1);
  EXPECT_NEAR(meter.delivery().used, 100, 1);
}

TEST(DeliveryMeter, ALimitFollowsWhatIsDeliveredUnderABacklogAndOutlastsIt) {
  DeliveryMeter meter;
  deliver(meter, 2s, 900, false);
  for (const double per_s : {300, 500, 200}) {
    deliver(meter, 2s, per_s, true);
    EXPECT_FALSE(meter.delivery().is_floor);
    EXPECT_NEAR(meter.delivery().limit, per_s, 1);
  }
  deliver(meter, 30s, 50, false);
  EXPECT_FALSE(meter.delivery().is_floor);
  EXPECT_NEAR(meter.delivery().limit, 200, 1);
}

TEST(DeliveryMeter, AShortBurstShowsNoLimit) {
  DeliveryMeter meter;
  for (int burst = 0; burst < 10; ++burst) {
    deliver(meter, 700ms, 500, true);
    deliver(meter, 300ms, 100, false);
    EXPECT_TRUE(meter.delivery().is_floor);
  }
}

TEST(DeliveryMeter, ALimitThatIsPassedWithEaseBecomesAFloor) {
  DeliveryMeter meter;
  deliver(meter, 2s, 200, true);
  deliver(meter, 2s, 205, false);
  EXPECT_FALSE(meter.delivery().is_floor);
  deliver(meter, 2s, 260, false);
  EXPECT_TRUE(meter.delivery().is_floor);
  EXPECT_NEAR(meter.delivery().limit, 260, 1);
}

TEST(DeliveryMeter, AnOldLimitBecomesAFloor) {
  DeliveryMeter meter;
  deliver(meter, 2s, 200, true);
  deliver(meter, meter.limit_lasts + 1s, 50, false);
  EXPECT_TRUE(meter.delivery().is_floor);
}

TEST(DeliveryMeter, ALimitThatIsWellUsedStays) {
  DeliveryMeter meter;
  deliver(meter, 2s, 200, true);
  deliver(meter, 2 * meter.limit_lasts, 160, false);
  EXPECT_FALSE(meter.delivery().is_floor);
}

bool is_own(std::vector<Traffic> connections) { return is_own_backlog(connections, &Traffic::out); }
Traffic held(std::uint64_t peer, std::uint64_t bytes) { return {peer, {}, {bytes, true}}; }
Traffic flowing(std::uint64_t peer, std::uint64_t bytes) { return {peer, {}, {bytes, false}}; }

TEST(OwnBacklog, TakesSeveralPeersThatCarryMostOfTheBytes) {
  EXPECT_TRUE(is_own({held(1, 100), held(2, 100), held(3, 100), flowing(4, 100)}));
  EXPECT_FALSE(is_own({}));
  EXPECT_FALSE(is_own({held(1, 0), held(2, 0), flowing(3, 0)}));
  EXPECT_FALSE(is_own({held(1, 100), held(1, 100), held(1, 100), flowing(2, 10)}));
  EXPECT_FALSE(is_own({held(1, 50), held(2, 50), flowing(3, 100), flowing(4, 100)}));
}

TEST(OwnBacklog, IsNotShownByTheFewSlowPeersThatAGraphWaitsFor) {
  std::vector<Traffic> connections{held(1, 100), held(2, 100), held(3, 100)};
  for (std::uint64_t peer = 4; peer < 70; ++peer) connections.push_back(flowing(peer, 1));
  EXPECT_FALSE(is_own(connections));
  for (std::uint64_t peer = 4; peer < 10; ++peer) connections.push_back(held(peer, 100));
  EXPECT_TRUE(is_own(connections));
}

}  // namespace
}  // namespace tidelock
