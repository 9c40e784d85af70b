#include "core/throttle.hpp"

#include <gtest/gtest.h>

#include "world/world.hpp"

namespace tidelock::sim {
namespace {

// Background work that would take all that it can, beside a live run whose strain depends on how much that is.
struct Throttled : testing::Test {
  Throttled() { work(); }
  ~Throttled() override { process.kill(); }

  void work() {
    throttle.when_allowed([this] {
      throttle.spend(kMiB);
      ++done_mib;
      process.after(1ms, [this] { work(); });
    });
  }
  // In MiB/s, once it has settled.
  double rate_under(const std::function<Strain(double mib_per_s)>& strain) {
    double total = 0;
    for (int period = 0; period < 200; ++period) {
      done_mib = 0;
      world.run_for(Throttle::kPeriod);
      throttle.adjust(strain(done_mib / to_seconds(Throttle::kPeriod)));
      total += period < 100 ? 0 : done_mib;
    }
    return total / to_seconds(100 * Throttle::kPeriod);
  }

  World world{1, Weather{}};
  Process& process = world.add_computer("m0").spawn("agent");
  Throttle throttle{process.loop()};
  double done_mib = 0;
};

TEST_F(Throttled, WithNoLiveRunItHasNoLimit) {
  EXPECT_GT(rate_under([](double) { return Strain{}; }), 900);
}

TEST_F(Throttled, ItKeepsBelowTheRateAtWhichCommitsSlowDown) {
  throttle.adjust({3ms});
  const double rate = rate_under([](double used) { return Strain{used > 100 ? 50ms : 3ms}; });
  EXPECT_GT(rate, 50);
  EXPECT_LT(rate, 100);
}

TEST_F(Throttled, ItKeepsBelowTheRateAtWhichARunFallsBehind) {
  throttle.adjust({3ms});
  const double rate = rate_under([](double used) { return Strain{3ms, used > 100 ? 0.3 : 0}; });
  EXPECT_GT(rate, 50);
  EXPECT_LT(rate, 100);
}

TEST_F(Throttled, TroubleThatItDoesNotCauseSoonStopsHoldingItBack) {
  throttle.adjust({3ms});
  EXPECT_GT(rate_under([](double) { return Strain{80ms, 1}; }), 900);
}

TEST_F(Throttled, ItNeverStarves) {
  Duration latency = 3ms;
  const double rate = rate_under([&](double) { return Strain{latency = latency * 9 / 8 + 1ms}; });
  EXPECT_GT(rate, 14);
}

TEST_F(Throttled, NobodyWaitsLongHoweverManyAreAhead) {
  throttle.adjust({3ms});
  int served = 0;
  for (int i = 0; i < 1000; ++i) throttle.when_allowed([&] { throttle.spend(kMiB), ++served; });
  world.run_for(Throttle::kLongestWait / 2);
  EXPECT_LT(served, 60);
  world.run_for(Throttle::kLongestWait);
  EXPECT_EQ(served, 1000);
}

// The same work, on a network that carries 100 MiB/s.
struct LeftOver : testing::Test {
  LeftOver() { work(); }
  ~LeftOver() override { process.kill(); }

  void work() {
    leftover.when_allowed([this] {
      leftover.spend(kMiB / 4);
      done_mib += 0.25;
      process.after(1ms, [this] { work(); });
    });
  }
  // In MiB/s, over the last half of the time.
  double rate_beside(double live, Duration time, double believed_limit = 100) {
    const auto periods = time / Throttle::kPeriod;
    double total = 0;
    for (int period = 0; period < periods; ++period) {
      done_mib = 0;
      world.run_for(Throttle::kPeriod);
      const double rate = done_mib / to_seconds(Throttle::kPeriod);
      const double used = live + (rate + std::exchange(last_rate, rate)) / 2;  // A gauge covers about half a second.
      leftover.adjust({std::min(100.0, used) * kMiB, believed_limit * kMiB, used >= 100});
      total += period < periods / 2 ? 0 : done_mib;
    }
    return total / to_seconds(time / 2);
  }

  World world{1, Weather{}};
  Process& process = world.add_computer("m0").spawn("agent");
  Leftover leftover{process.loop()};
  double last_rate = 0;
  double done_mib = 0;
};

TEST_F(LeftOver, ItTakesWhatLiveFramesLeave) { EXPECT_NEAR(rate_beside(60, 20s), 34, 6); }

TEST_F(LeftOver, ItGivesWayToFramesThatCatchUpButDoesNotStarve) {
  rate_beside(60, 4s);
  EXPECT_NEAR(rate_beside(100, 60s), 4, 1);
  EXPECT_GT(rate_beside(60, 4s), 25);
}

TEST_F(LeftOver, ALimitThatWasMeasuredTooLowDoesNotHoldItBackForEver) { EXPECT_GT(rate_beside(60, 60s, 60), 15); }

TEST_F(LeftOver, ANetworkThatHasShownNoLimitSetsNone) { EXPECT_GT(rate_beside(0, 2s, 0), 200); }

}  // namespace
}  // namespace tidelock::sim
