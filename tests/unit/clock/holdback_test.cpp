#include <gtest/gtest.h>

#include "clocks/clock_trial.hpp"

namespace tidelock::sim {
namespace {

// What status blames most often, once the graph has had time to settle.
std::string verdict(ClockTrial& trial) {
  trial.run_for(1500ms);
  std::map<std::string, int> votes;
  for (int i = 0; i < 20; ++i) {
    const auto holdback = trial.cluster().status().value().held_back_by;
    ++votes[holdback ? holdback->kind + " " + holdback->name : "nothing"];
  }
  return std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; })->first;
}

TEST(HeldBack, ByNothingWhileOnSchedule) {
  ClockTrial trial({.sketch = Sketch::of_chain(10), .clock = {.rate = 2000}});
  EXPECT_EQ(verdict(trial), "nothing");
}

TEST(HeldBack, ByTheSlowestNodeUnderElasticAndGreedyPacing) {
  for (const Pacing pacing : {Pacing::elastic, Pacing::greedy}) {
    ClockTrial trial({.sketch = Sketch::of_chain(10), .clock = {pacing, 8000}});
    trial.costs()[7] = 300us;
    EXPECT_EQ(verdict(trial), "node n7");
    std::swap(trial.costs()[7], trial.costs()[2]);
    EXPECT_EQ(verdict(trial), "node n2");
  }
}

TEST(HeldBack, ByAFrozenNodeAndByOneThatIsStuckInARound) {
  ClockTrial trial({.sketch = Sketch::of_chain(10), .clock = {.rate = 2000}});
  trial.cluster().node_process(4)->pause();
  EXPECT_EQ(verdict(trial), "node n4");
  trial.cluster().node_process(4)->resume();
  trial.costs()[6] = 1min;
  EXPECT_EQ(verdict(trial), "node n6");
}

TEST(HeldBack, ByAFeedThatSendsNothing) {
  Sketch sketch = Sketch::of_chain(3);
  const NodeId feed = sketch.node("input");
  sketch.link(feed, 2);
  sketch.link(3, sketch.node());
  ClockTrial trial({.sketch = sketch, .clock = {.rate = 2000}});
  EXPECT_EQ(verdict(trial), "feed n4");
}

TEST(HeldBack, ByALinkWhoseBoundIsTooSmallForItsRoundTrip) {
  ClockTrial trial({.sketch = Sketch::of_chain(1), .machines = 2, .cores = 1, .one_way = 10ms});
  ASSERT_NE(trial.cluster().plan().placement[0], trial.cluster().plan().placement[1]);
  EXPECT_EQ(verdict(trial), "link n0 -> n1");
}

}  // namespace
}  // namespace tidelock::sim
