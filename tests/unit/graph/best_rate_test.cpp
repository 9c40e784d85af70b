#include "graph/best_rate.hpp"

#include <gtest/gtest.h>

#include "graph/skew.hpp"
#include "graphs.hpp"

namespace tidelock {
namespace {

std::vector<Duration> all(const Graph& graph, Duration round_trip) { return {graph.links.size(), round_trip}; }

// Bellman-Ford: a rate can be held if every node can be given a start time that keeps to all the waits.
bool can_hold(const Graph& graph, const std::vector<Duration>& round_trips, double rate) {
  std::vector<double> start(graph.nodes.size());
  for (std::size_t pass = 0; pass <= start.size(); ++pass) {
    const std::vector<double> before = start;
    for (LinkId id = 0; id < graph.links.size(); ++id) {
      const auto wait = [&](NodeId first, NodeId then, double rounds) {
        const double seconds = to_seconds(round_trips[id]) / 2 + std::max(1.0, graph.nodes[first].round_ns) / 1e9;
        start[then] = std::max(start[then], start[first] + seconds - rounds / rate);
      };
      const LinkSpec& link = graph.links[id];
      wait(link.from, link.to, link.delay);
      wait(link.to, link.from, link.bound - link.delay);
    }
    if (start == before) return true;
  }
  return false;
}

TEST(BestRate, OneLinkAllowsItsBoundInEachRoundTrip) {
  const Graph graph = graphs::chain(1);
  EXPECT_NEAR(best_rate(graph, all(graph, 2ms)).rate(), 32'000, 30);
  EXPECT_EQ(bound_for_rate(graph, all(graph, 2ms), 49'900), 100);
}

TEST(BestRate, NoBoundFixesATightLoop) {
  graphs::Builder builder;
  const NodeId a = builder.node(), b = builder.node();
  builder.link(a, b, 1);
  builder.link(b, a, 2);
  const Graph graph = builder.graph();
  EXPECT_EQ(best_rate(graph, all(graph, 1ms)).rounds, 3);
  EXPECT_EQ(bound_for_rate(graph, all(graph, 1ms), 4000), std::nullopt);
}

TEST(BestRate, IsTheHighestThatCanBeHeld) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    const Graph graph = seed == 0 ? graphs::observatory(64, "noise") : graphs::random(seed);
    if (graph.links.empty()) continue;
    std::vector<Duration> round_trips = all(graph, 1ms);
    for (std::size_t link = seed % 3; link < round_trips.size(); link += 3) round_trips[link] = 20us;
    const double rate = best_rate(graph, round_trips).rate();
    EXPECT_TRUE(can_hold(graph, round_trips, rate * 0.999)) << "seed " << seed;
    EXPECT_FALSE(can_hold(graph, round_trips, rate * 1.001)) << "seed " << seed;
  }
}

Graph triangle_with_feedback(std::uint32_t shortcut_delay) {
  graphs::Builder builder;
  const std::vector<NodeId> row = builder.row(builder.node("noise"), 2);
  builder.link(0, row[1], shortcut_delay, 100);
  builder.link(row[1], row[0]);
  builder.link(row[0], row[0]);
  return builder.graph();
}

TEST(Skew, UnequalPathsAreFoundWhereTheyMeet) {
  const std::vector<Skew> skews = find_skews(triangle_with_feedback(60));
  ASSERT_EQ(skews.size(), 1);
  EXPECT_EQ(skews[0].node, 2);
  EXPECT_EQ(skews[0].early_delay, 60);
  EXPECT_EQ(skews[0].late_delay, 64);
}

TEST(Skew, EqualPathsAndFeedbackAreNotReported) { EXPECT_TRUE(find_skews(triangle_with_feedback(64)).empty()); }

}  // namespace
}  // namespace tidelock
