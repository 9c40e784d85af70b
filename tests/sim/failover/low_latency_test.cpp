// Links that hold two seconds each, under a run that asks for half a second from feed to reader.
#include "clock/periods.hpp"
#include "clock/rest.hpp"
#include "sim/failover/array.hpp"

namespace tidelock::sim::deep {
namespace {

RunOptions low() { return {.clock = {.rate = kRate, .latency_ms = 500}}; }

// From when the input of the last round that is saved was due.
Duration latency_of(Array& array) {
  const Status status = array.cluster.status().value();
  const double rounds = static_cast<double>(status.scheduled + 2 * kDelay) - static_cast<double>(status.progress());
  return from_seconds(rounds / kRate);
}

Duration worst_latency(Array& array, Duration time) {
  Duration worst{};
  for (const Time end = array.world.now() + time; array.world.now() < end; array.run_for(30ms))
    worst = std::max(worst, latency_of(array));
  return worst;
}

Array& warmed(Array& array) {
  array.run_for(3s);
  array.longest_gap = {};
  return array;
}

TEST(LowLatency, IsKeptWithFewStallsAndStatusCountsFromIt) {
  Array array(10, low());
  EXPECT_LT(worst_latency(warmed(array), 3s), 500ms);
  EXPECT_LT(array.longest_gap, 50ms);
  EXPECT_LT(array.share_stalled_over(2s), 0.02);
  array.computer(4).pause_all();
  array.run_for(900ms);
  EXPECT_GT(array.cluster.status().value().lag_s(), 0.6);
}

TEST(LowLatency, StumblesMoveNothingAndDoNotAddUp) {
  Array array(14, low());
  warmed(array);
  Duration worst{};
  for (const std::size_t victim : {5, 6, 9, 5}) {
    array.computer(victim).pause_all();
    array.world.after(700ms, [&array, victim] { array.computer(victim).resume_all(); });
    worst = std::max(worst, worst_latency(array, 1700ms));
  }
  EXPECT_EQ(array.cluster.plan().generation, 1U);
  EXPECT_LT(worst, 1500ms);
  array.run_for(5s);
  EXPECT_LT(worst_latency(array, 1s), 700ms);
}

TEST(LowLatency, ReturnsAfterTheCoordinatorIsLostAndTheScheduleStaysPut) {
  Array array(10, low());
  const auto origin = [&] {
    const Round scheduled = array.cluster.status().value().scheduled;
    return array.world.now() - from_seconds(static_cast<double>(scheduled) / kRate);
  };
  warmed(array);
  const Time before = origin();
  array.computer(0).cut_power();
  array.run_for(40s);
  EXPECT_LT(abs(origin() - before), 100ms);
  EXPECT_LT(worst_latency(array, 2s), 500ms);
}

Graph graph_of(const std::string& links) {
  World world(1, Weather{});
  std::string text = "name = 'g'\n";
  for (const char name : std::string("abc"))
    text += fmt::format("[[node]]\nname = '{}'\nstage = 'mix'\nparams.seed = 1\n", name);
  return parse_graph("link = [" + links + "]\n" + text + "[[output]]\nname = 'out'\nfrom = 'c'\n", "g.toml",
                     SimCluster(world).workload().catalog);
}

std::vector<std::uint32_t> resting(const Graph& graph, ClockSettings clock) {
  const Rest rest(graph, cut_shape(graph), clock);
  std::vector<std::uint32_t> frames;
  frames.reserve(graph.links.size());
  for (const LinkSpec& link : graph.links) frames.push_back(rest.frames_in(link));
  return frames;
}

constexpr const char* kDeep =
    "{ from = 'a', to = 'b', frame = 4, delay = 1000, bound = 2000 },"
    "{ from = 'b', to = 'c', frame = 4, delay = 1500, bound = 3000 },";

TEST(Rest, SharesHalfOfALowLatencyAmongTheLinksByTheirDelays) {
  EXPECT_THAT(resting(graph_of(kDeep), {.rate = 1000, .latency_ms = 500}), testing::ElementsAre(100, 150));
  EXPECT_THAT(resting(graph_of(kDeep), {.rate = 1000, .latency_ms = 1}), testing::ElementsAre(16, 16));
}

TEST(Rest, NeverFillsOrDrainsALinkBesideOrAgainstTheDeepOnes) {
  for (const std::string third :
       {"from = 'a', to = 'c', delay = 30, bound = 100", "from = 'a', to = 'c', delay = 4000, bound = 4100",
        "from = 'c', to = 'a', delay = 30, bound = 100"}) {
    const Graph graph = graph_of(kDeep + ("{ frame = 4, " + third + " }"));
    const std::vector<std::uint32_t> frames = resting(graph, {.rate = 1000, .latency_ms = 20});
    for (LinkId id = 0; id < frames.size(); ++id) {
      EXPECT_GE(frames[id], 16) << third;
      EXPECT_LE(frames[id], graph.links[id].bound - 16) << third;
    }
  }
}

TEST(Rest, IsAtTheDelaysByDefaultAndBehindABarrier) {
  const Graph graph = graph_of(kDeep);
  for (const double rate : {0.7, 1000.0, 33'333.0, 1e7}) {
    const std::uint32_t latency_ms = choose_latency_ms(graph, rate, std::nullopt);
    EXPECT_THAT(resting(graph, {.rate = rate, .latency_ms = latency_ms}), testing::ElementsAre(1000, 1500)) << rate;
    EXPECT_EQ(choose_latency_ms(graph, rate, 1e9), latency_ms);
  }
  EXPECT_THAT(resting(graph, {Pacing::barrier, 1000, 500}), testing::ElementsAre(1000, 1500));
  EXPECT_EQ(period_factor({.rate = 1e6, .latency_ms = choose_latency_ms(graph, 1e6, std::nullopt)}), 1);
  EXPECT_THROW(choose_latency_ms(graph, 0, 0.5), BadInput);
  EXPECT_THROW(choose_latency_ms(graph, 1000, NAN), BadInput);
}

TEST(Rest, ARunWithNoScheduleHasTheBatchesOfItsGraphsOwnRate) {
  Graph graph = graph_of(kDeep);
  const auto flat_out_at = [&](double own_rate) {
    graph.rate = own_rate;
    return ClockSettings{.latency_ms = choose_latency_ms(graph, 0, std::nullopt)};
  };
  EXPECT_EQ(period_factor(flat_out_at(0)), 1);
  EXPECT_EQ(period_factor(flat_out_at(1e6)), 1);
  EXPECT_EQ(period_factor(flat_out_at(1000)), 4);
  EXPECT_THAT(resting(graph, flat_out_at(1000)), testing::ElementsAre(1000, 1500));
}

}  // namespace
}  // namespace tidelock::sim::deep
