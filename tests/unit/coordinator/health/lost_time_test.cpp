#include "coordinator/feeds/lost_time.hpp"

#include <gtest/gtest.h>

namespace tidelock {
namespace {

// Gives whether it was ever too much.
bool go(LostTime& lost, Duration time, double speed, bool is_slow = true) {
  bool was_too_much = false;
  for (; time > 0ms; time -= 50ms) {
    lost.note(50ms, 0.05 * speed, is_slow);
    was_too_much |= lost.is_too_much();
  }
  return was_too_much;
}

TEST(LostTime, ASteadyLossIsTooMuchOnceItIsAStumblesWorth) {
  LostTime lost;
  EXPECT_FALSE(go(lost, 1600ms, 0.5));
  EXPECT_TRUE(go(lost, 200ms, 0.5));
}

TEST(LostTime, AFeedThatIsLateOnAQuickWayLosesNothing) {
  LostTime lost;
  EXPECT_FALSE(go(lost, 10s, 0.5, false));
  EXPECT_FALSE(lost.is_telling());
}

TEST(LostTime, LongPausesThatAreMadeUpNeverAddUp) {
  LostTime lost;
  for (int pauses = 0; pauses < 10; ++pauses) {
    lost.note(3s, 0, true);
    for (int unevenly = 0; unevenly < 31; ++unevenly) {
      EXPECT_FALSE(go(lost, 100ms, 3));
      EXPECT_FALSE(go(lost, 100ms, 0));
    }
  }
}

TEST(LostTime, PausesThatAreOnlyHalfMadeUpDo) {
  LostTime lost;
  for (int pauses = 0; pauses < 4; ++pauses) {
    go(lost, 500ms, 2);
    lost.note(1s, 0, true);
  }
  EXPECT_TRUE(lost.is_too_much());
  go(lost, 500ms, 2);
  EXPECT_FALSE(lost.is_too_much());
}

}  // namespace
}  // namespace tidelock
