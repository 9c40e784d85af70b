#include "agent/sources/source_pace.hpp"

#include <gtest/gtest.h>

namespace tidelock {
namespace {

constexpr double kRate = 500;

// After ten seconds, of which the first also brought two that had gathered in its pipe.
bool stays_behind(double first_s, double pace, double logged_s = 0, bool is_live = false) {
  SourcePace source;
  for (int tick = 0; tick <= 50; ++tick) {
    const double at_s = first_s + (tick > 0 ? 2 : 0) + pace * tick / 5;
    source.note(static_cast<std::int64_t>(at_s * kRate), tick * 200ms);
  }
  return source.stays_behind(static_cast<Round>(logged_s * kRate), kRate, is_live);
}

TEST(SourcePace, AStreamWhoseClockIsStuckAtAnEarlySecondStaysBehind) {
  SourcePace source;
  for (std::int64_t tick = 0; tick <= 200; ++tick) source.note(tick % 5 * 100 - 1000000, tick * 200ms);
  EXPECT_TRUE(source.stays_behind(0, kRate));
}

TEST(SourcePace, ARecordingIsWaitedForWhetherItIsReadFastOrSlowly) {
  for (const double pace : {0.01, 0.5, 0.95, 1.0, 1.2, 100.0}) EXPECT_FALSE(stays_behind(-3600, pace)) << pace;
}

TEST(SourcePace, SoIsOneThatIsPlayedInRealTimeFromNearTheStart) {
  EXPECT_FALSE(stays_behind(-50, 1));
  EXPECT_FALSE(stays_behind(-50, 1, 3600));
}

TEST(SourcePace, InALiveRunAStreamThatKeepsTimeHoursEarlyStaysBehindAndNoOther) {
  for (const double first_s : {-3600, -86400}) EXPECT_TRUE(stays_behind(first_s, 1, 0, true));
  for (const double pace : {0.01, 0.5, 1.2, 100.0}) EXPECT_FALSE(stays_behind(-86400, pace, 0, true)) << pace;
  EXPECT_FALSE(stays_behind(-600, 1, 0, true));
}

TEST(SourcePace, InAnyRunSoDoesOneThatKeepsTimeADayEarly) {
  EXPECT_TRUE(stays_behind(-86400, 1));
  EXPECT_TRUE(stays_behind(-80000, 1, 6400));
  for (const double pace : {0.01, 0.5, 1.2, 100.0}) EXPECT_FALSE(stays_behind(-86400, pace)) << pace;
}

TEST(SourcePace, AndAStallOfItsHostDoesNotHideThat) {
  SourcePace source;
  for (std::int64_t tick = 0; tick <= 30; ++tick) source.note(tick * 100 - 86400 * 500, tick * 200ms + tick / 30 * 1s);
  EXPECT_TRUE(source.stays_behind(0, kRate, true));
}

}  // namespace
}  // namespace tidelock
