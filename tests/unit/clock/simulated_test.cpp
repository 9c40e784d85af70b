// The clocks of whole graphs, in simulated time, which the host's speed cannot affect.
#include <gtest/gtest.h>

#include "clocks/clock_trial.hpp"

namespace tidelock::sim {
namespace {

Figures steady_figures(const ClockTrial::Setup& setup) {
  ClockTrial trial(setup);
  trial.run_for(1500ms);
  return trial.run_for(1s);
}

TEST(Clocks, HoldThirtyHopsCentredWhoseSpeedsDifferTwofold) {
  for (const Duration one_way : {30us, 1000us}) {
    const Figures elastic = steady_figures({.sketch = Sketch::of_chain(30), .one_way = one_way});
    const Figures greedy =
        steady_figures({.sketch = Sketch::of_chain(30), .clock = {Pacing::greedy}, .one_way = one_way});
    EXPECT_LE(elastic.stalled, 0.02);
    EXPECT_GE(elastic.centred, 0.9);
    EXPECT_GE(elastic.rate, 0.9 * greedy.rate);
    EXPECT_LT(greedy.centred, 0.5);
  }
}

TEST(Clocks, KeepNineTenthsOfGreedysRateWhileNodesKeepLosingTheirCores) {
  const auto rate = [](Pacing pacing) {
    ClockTrial trial({.sketch = Sketch::of_chain(30), .clock = {pacing}});
    trial.contend(0.1, 4ms);
    trial.run_for(1s);
    return trial.run_for(3s).rate;
  };
  EXPECT_GE(rate(Pacing::elastic), 0.9 * rate(Pacing::greedy));
}

TEST(Clocks, SettleWithinASecondWhenANodeSlowsAndWhenItRecovers) {
  for (const int hops : {30, 100}) {
    ClockTrial trial({.sketch = Sketch::of_chain(hops)});
    trial.run_for(1s);
    const Duration usual = std::exchange(trial.costs()[hops / 4], 200us);
    EXPECT_LT(trial.run_for(2s).rate, 5500);
    EXPECT_LT(trial.settling_time(), 1s);
    trial.costs()[hops / 4] = usual;
    EXPECT_GT(trial.run_for(2s).rate, 8000);
    EXPECT_LT(trial.settling_time(), 1s);
  }
}

TEST(Clocks, SleepThroughAPauseAndThenCatchUpWithoutRinging) {
  ClockTrial trial({.sketch = Sketch::of_chain(30), .clock = {.rate = 4000}});
  trial.run_for(500ms);
  trial.cluster().node_process(15)->pause();
  trial.run_for(1s);
  EXPECT_EQ(trial.run_for(2s).ticks, 0);
  trial.cluster().node_process(15)->resume();
  trial.run_for(4s);
  EXPECT_LT(trial.settling_time(), 3s);
  EXPECT_LT(trial.status().scheduled - trial.status().progress(), 400);
}

TEST(Clocks, DoNotFallBehindTheScheduleToFillDeepLinksThatHaveLittleDelay) {
  ClockTrial trial({.sketch = Sketch::of_chain(10, 32, 4096), .clock = {.rate = 2000}});
  EXPECT_LE(trial.run_for(2s).stalled, 0.02);
  EXPECT_LT(trial.status().lag_s(), 0.05);
}

Sketch fed_chain(int hops) {
  Sketch sketch;
  for (NodeId last = sketch.node("input"); hops > 0; --hops, ++last) sketch.link(last, sketch.node());
  return sketch;
}

// A log acknowledges in bursts, later than these few links could cover.
TEST(Clocks, KeepJustBehindALoggedFeedWithTheirLinksCentred) {
  ClockTrial trial({.sketch = fed_chain(3), .clock = {.rate = 8000}, .fed = true});
  trial.run_for(1s);
  const Figures elastic = trial.run_for(2s);
  EXPECT_NEAR(elastic.rate, 8000, 200);
  EXPECT_LE(elastic.stalled, 0.02);
  EXPECT_GE(elastic.centred, 0.9);
  EXPECT_LT(trial.status().feed_lag_s, 0.06);
  for (const NodeStatus& node : trial.status().nodes) EXPECT_EQ(node.report.steering, Steering::by_feeds);
  EXPECT_GT(steady_figures({.sketch = fed_chain(3), .clock = {Pacing::greedy, 8000}, .fed = true}).stalled, 0.05);
}

TEST(Clocks, SayWhatTheySteerByOrWhyTheyDoNot) {
  const auto steering = [](const ClockTrial::Setup& setup, std::optional<Duration> cost = {}) {
    ClockTrial trial(setup);
    if (cost) std::ranges::fill(trial.costs(), *cost);
    trial.run_for(400ms);
    return trial.status().nodes[1].report.steering;
  };
  const Sketch chain = Sketch::of_chain(3);
  EXPECT_EQ(steering({.sketch = chain}), Steering::by_slowest);
  EXPECT_EQ(steering({.sketch = chain, .clock = {.rate = 20'000}}, 2us), Steering::by_schedule);
  EXPECT_EQ(steering({.sketch = chain}, 5us), Steering::too_fast);
  EXPECT_EQ(steering({.sketch = chain, .clock = {Pacing::greedy}}), Steering::no_clock);
  EXPECT_EQ(steering({.sketch = Sketch::of_chain(3, 1, 2)}), Steering::no_room);
  EXPECT_EQ(steering({.sketch = fed_chain(3), .clock = {.rate = 2000}}), Steering::held_up);
  EXPECT_EQ(steering({.sketch = Sketch::of_chain(11), .clock = {.rate = 20'000}, .machines = 2, .cores = 1}, 2us),
            Steering::crowded);
}

TEST(Clocks, CostAwkwardGraphsLittleOfGreedysRateAndKeepTheirSchedule) {
  for (auto [name, setup] : awkward_setups()) {
    const double elastic = steady_figures(setup).rate;
    setup.clock = {Pacing::greedy};
    EXPECT_GE(elastic, 0.9 * steady_figures(setup).rate) << name;
    setup.clock = {.rate = 2000};
    EXPECT_NEAR(steady_figures(setup).rate, 2000, 100) << name;
  }
}

}  // namespace
}  // namespace tidelock::sim
