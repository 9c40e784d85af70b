#include "coordinator/checkpoints/cut_schedule.hpp"

#include <gtest/gtest.h>

namespace tidelock {
namespace {

struct CutPeriod : testing::Test {
  CutPeriod() { schedule.expect(20'000, 75ms); }

  void run_for(Duration time, Round rounds_per_s, bool cuts_get_done = true, double scheduled_rate = 0) {
    for (const Time end = now + time; now < end; now += 25ms) {
      reading.back = reading.front += rounds_per_s / 40;
      if (cuts_get_done) reading.done = reading.back;
      schedule.note(now, reading, scheduled_rate);
    }
  }

  CutSchedule schedule{0, 0, 150ms};
  CutSchedule::Reading reading;
  Time now{};
};

TEST_F(CutPeriod, IsGuessedAndThenFollowsTheFirstMeasurementAtOnce) {
  EXPECT_EQ(schedule.period(), 4096U);
  run_for(150ms, 200);
  EXPECT_EQ(schedule.period(), 32U);
}

TEST_F(CutPeriod, FallsSlowlyInAStallAndRisesAtOnce) {
  run_for(1s, 20'000);
  run_for(300ms, 0);
  EXPECT_GE(schedule.period(), 1024U);
  run_for(5s, 0);
  EXPECT_EQ(schedule.period(), 8U);
  run_for(200ms, 20'000);
  EXPECT_GE(schedule.period(), 2048U);
}

TEST_F(CutPeriod, StaysWhileARunCatchesUpWithItsSchedule) {
  run_for(1s, 60'000, true, 20'000);
  EXPECT_EQ(schedule.period(), 4096U);
}

TEST_F(CutPeriod, GrowsWhileCutsComeToNothing) {
  run_for(4s, 20'000, false);
  EXPECT_EQ(schedule.period(), 32'768U);
  run_for(1s, 20'000);
  EXPECT_EQ(schedule.period(), 4096U);
}

// Bug: 2761
TEST_F(CutPeriod, ForgetsTheCutsThatARewindSpoiled) {
  run_for(4s, 20'000, false);
  schedule.lose_track();
  run_for(600ms, 0, false);
  run_for(200ms, 20'000, false);
  EXPECT_EQ(schedule.period(), 4096U);
}

// Bug: 2761
TEST_F(CutPeriod, StaysWhileTheFirstShortOnesCrossADeepGraph) {
  run_for(4s, 20'000, false);
  const Round sparse_end = reading.front += 100'000;
  for (reading.done = reading.back; reading.back < sparse_end; now += 100ms) {
    schedule.note(now, reading, 20'000);
    reading.front += 2000;
    reading.back += 2000;
  }
  EXPECT_EQ(schedule.period(), 4096U);
}

TEST_F(CutPeriod, LeavesFewBetweenTheEndsOfADeepGraph) {
  CutSchedule deep(49'152, 0, 150ms);
  deep.expect(1000, 75ms);
  EXPECT_LE(49'152 / deep.period(), deep.most_pending());
}

}  // namespace
}  // namespace tidelock
