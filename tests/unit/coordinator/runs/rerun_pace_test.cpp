#include "coordinator/runs/rerun_pace.hpp"

#include <gtest/gtest.h>

namespace tidelock {
namespace {

constexpr Duration kReport = 25ms;

// Input that is acknowledged once in each period, after waiting in a queue for that long.
struct Bursts {
  Duration most_excess(Duration time, Duration queue) {
    Duration most = -kNever;
    for (const Duration end = age + time; age < end; age += kReport)
      most = std::max(most, delay.excess(20ms + queue + age % period, kReport));
    return most;
  }

  Duration period;
  Duration age{};
  UsualDelay delay;
};

TEST(UsualDelay, TheWaitBetweenTwoBurstsIsNoQueue) {
  for (const Duration period : {300ms, 500ms, 1000ms}) {
    Bursts input{period};
    input.most_excess(3s, 0s);
    EXPECT_LT(input.most_excess(60s, 0s), 30ms);
  }
}

TEST(UsualDelay, AQueueShowsBesideBurstsThroughoutAndASteadyStreamsAtOnce) {
  Bursts input{1s};
  input.most_excess(10s, 0s);
  EXPECT_GE(input.most_excess(1s, 200ms), 170ms);
  input.most_excess(2s, 200ms);
  for (int report = 0; report < 80; ++report) EXPECT_GE(input.most_excess(kReport, 200ms), 150ms);

  Bursts steady{kReport};
  steady.most_excess(10s, 0s);
  EXPECT_GE(steady.most_excess(kReport, 200ms), 190ms);
}

}  // namespace
}  // namespace tidelock
