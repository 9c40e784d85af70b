#include <gtest/gtest.h>

#include "clock/clock.hpp"
#include "clock/feed_lag.hpp"
#include "clock/speedometer.hpp"

namespace tidelock {
namespace {

TEST(Gauge, FramesOnTheWireSlowNeitherEnd) {
  Gauge writer(Gauge::End::writer, 64, 32);
  Gauge reader(Gauge::End::reader, 64, 32);
  LinkReading at_writer;
  LinkReading at_reader;
  for (int tick = 0; tick < 1000; ++tick) {
    writer.read(50, reader.stamp({.slowest = {1000}}), at_writer = {});
    reader.read(30, writer.stamp({.slowest = {1000}}), at_reader = {});
  }
  EXPECT_NEAR(at_reader.pull, 0.25, 0.001);
  EXPECT_NEAR(at_writer.pull, -0.25, 0.001);
  EXPECT_NEAR(at_writer.in_flight, 20, 0.1);
}

TEST(Gauge, WhatIsInFlightOnADeepLinkTakesNoSlackFromAShallowOne) {
  Gauge deep(Gauge::End::reader, 60'000, 30'000);
  Gauge shallow(Gauge::End::writer, 4096, 2048);
  LinkReading reading;
  for (int tick = 0; tick < 1000; ++tick) {
    deep.read(20'000, {1000, {}, UINT16_MAX / 2}, reading = {});
    shallow.read(2048, {}, reading);
  }
  EXPECT_NEAR(reading.in_flight, 10'000, 10);
  EXPECT_EQ(reading.free_slack, 2048);
}

TEST(Leeway, ANodeBehindDeepLinksHoldsNobodyBackUntilItHasABacklog) {
  Leeway leeway;
  EXPECT_GT(leeway.factor({.links = 2, .bounds = 120'000}, 1s), 10);
  const LinkReading behind{.links = 2, .pull = 0.5, .bounds = 120'000};
  leeway.factor(behind, 1s);
  EXPECT_EQ(leeway.factor(behind, 1s), 1);
}

TEST(Beacon, OldNewsGivesWayToNewAndThenEnds) {
  const Beacon slow{1000};
  EXPECT_EQ(Beacon::slower(slow.aged(50ms), {1100}).capacity, 1000);
  EXPECT_EQ(Beacon::slower(slow.aged(200ms), {1100}).capacity, 1100);
  EXPECT_EQ(Beacon::slower(slow.aged(1h), {1e9}).capacity, 1e9);
}

TEST(CapacityEstimate, OneLostTimeSliceHardlyCountsButALastingChangeDoes) {
  CapacityEstimate capacity;
  capacity.note(1, 20ms);
  for (int turn = 0; turn < 4; ++turn) capacity.note(10, 1ms);
  EXPECT_NEAR(capacity.rounds_per_s(), 10'000, 100);
  capacity.note(10, 3s);
  EXPECT_GT(capacity.rounds_per_s(), 9000);
  for (int turn = 0; turn < 100; ++turn) capacity.note(10, 5ms);
  EXPECT_NEAR(capacity.rounds_per_s(), 2000, 0.05 * 2000);
  for (int turn = 0; turn < 10; ++turn) capacity.note(10, 5ms);  // The last tenth of a change is learnt slowly.
  EXPECT_NEAR(capacity.rounds_per_s(), 2000, 50);
}

TEST(Speedometer, ShowsASlowNodeAsSlowAndAStoppedOneAsStopped) {
  Speedometer speed;
  Time now = 1h;
  for (int look = 0; look < 200; ++look) speed.note(look / 20, now += 25ms);
  EXPECT_NEAR(speed.rate(), 2, 0.3);
  for (int look = 0; look < 80; ++look) speed.note(9, now += 25ms);
  EXPECT_EQ(speed.rate(), 0);
}

struct FeedLagTest : testing::Test {
  // Samples, 10 ms apart, of a lateness that grows by `growth` each time.
  void watch(Duration span, Duration growth = {}) {
    for (const Time end = now + span; now < end;) feed.note(lateness += growth, 100ms, now += 10ms);
  }

  FeedLag feed;
  Time now = 1h;
  Duration lateness = 2s;
};

TEST_F(FeedLagTest, CoversABurstAndThenSlowlyForgetsIt) {
  watch(3s);
  watch(80ms, 10ms);
  lateness = 2s;
  watch(1s);
  EXPECT_EQ(feed.lag(), 2060ms);
  watch(4s);
  EXPECT_EQ(feed.lag(), 2s);
}

TEST_F(FeedLagTest, DoesNotFollowAFeedThatStopsUntilItIsSteadyAgain) {
  watch(3s);
  watch(5s, 10ms);
  EXPECT_LE(feed.lag(), 2100ms);
  watch(2s);
  EXPECT_EQ(feed.lag(), 7s);
}

TEST_F(FeedLagTest, KeepsUpWithAFeedThatCatchesUpAndIsNeverNegative) {
  watch(3s);
  watch(500ms, -30ms);
  EXPECT_LE(feed.lag(), 600ms);
  watch(500ms, -30ms);
  EXPECT_EQ(feed.lag(), 0s);
}

TEST_F(FeedLagTest, IgnoresAFeedThatSendsOnlyOnce) {
  watch(5s, 10ms);
  EXPECT_EQ(feed.lag(), 0s);
}

TEST_F(FeedLagTest, FollowsAnAntennaWhoseClockIsALittleSlow) {
  watch(1min, 100us);
  EXPECT_EQ(feed.lag(), lateness);
}

struct Lone {
  Round rounds = 0;
  int ticks = 0;
};

// A second of a node whose links never hold it up.
Lone run_alone(ClockSettings settings, double nodes_per_core, Duration cost) {
  Clock clock(settings, {32, 32, nodes_per_core}, 0, {});
  Lone lone;
  for (Time now{}; now < 1s; ++lone.ticks) {
    const Tick tick = clock.tick({now, {}, lone.rounds, kForever});
    const auto rounds = static_cast<int>(std::min(tick.due - std::min(tick.due, lone.rounds), clock.rounds_per_tick()));
    if (rounds > 0) clock.note_work(rounds, cost * rounds);
    lone.rounds += rounds;
    if (settings.rate > 0) {
      EXPECT_LE(static_cast<double>(lone.rounds), to_seconds(now) * settings.rate);
    }
    now = std::max(now + cost * rounds, lone.rounds < tick.due ? now : tick.next);
  }
  return lone;
}

TEST(Clock, KeepsToAnyScheduleWithoutGettingAheadOrSpinning) {
  for (const double rate : {3.0, 100.0, 2500.0, 20'000.0, 300'000.0}) {
    const Lone lone = run_alone({.rate = rate}, 0.1, 1us);
    EXPECT_NEAR(static_cast<double>(lone.rounds), rate, 1 + rate / 200);
    EXPECT_LE(lone.ticks, 5 + std::min(2 * rate, 10'000.0));
  }
}

TEST(Clock, OnACrowdedMachineWakesOnceForEachHalfLinkOfRounds) {
  EXPECT_LE(run_alone({.rate = 20'000}, 10, 1us).ticks, 20'000 / 32 + 10);
  EXPECT_LE(run_alone({.rate = 10'000}, 10, 1us).ticks, 10'000 / 32 + 10);
}

TEST(Clock, CheapRoundsWithoutAScheduleRunAsUnderGreedy) {
  EXPECT_EQ(run_alone({}, 0.1, 1us).rounds, run_alone({Pacing::greedy}, 0.1, 1us).rounds);
}

TEST(Clock, CostlyRoundsWithoutAScheduleRunJustUnderCapacity) {
  EXPECT_NEAR(static_cast<double>(run_alone({}, 0.1, 100us).rounds), 9700, 100);
}

}  // namespace
}  // namespace tidelock
