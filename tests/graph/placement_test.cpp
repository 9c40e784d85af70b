#include "graph/placement.hpp"

#include <gmock/gmock.h>

#include "graphs.hpp"

namespace tidelock {
namespace {

using namespace testing;
using Placement = std::vector<MachineId>;

std::vector<Candidate> cluster(int count) {
  std::vector<Candidate> machines;
  for (int i = 0; i < count; ++i) machines.push_back({fmt::format("m{}", i), 4, true});
  return machines;
}

std::vector<int> tally(const Placement& where, std::size_t machines) {
  std::vector<int> counts(machines);
  for (const MachineId machine : where) ++counts.at(machine);
  return counts;
}

auto links_cut(const Graph& graph, const Placement& where) {
  return std::ranges::count_if(graph.links, [&](const LinkSpec& link) { return where[link.from] != where[link.to]; });
}

TEST(Placement, AChainIsCutOnceBetweenEachPairOfMachines) {
  const Graph graph = graphs::chain(30);
  for (const int count : {2, 3, 8, 31}) {
    const Placement where = place(graph, cluster(count), {});
    EXPECT_EQ(links_cut(graph, where), count - 1);
    EXPECT_THAT(tally(where, count), Each(Gt(0)));
  }
}

TEST(Placement, TheObservatoryIsBalancedWithFewLinksCut) {
  const Graph graph = graphs::observatory(512, "noise");
  const Placement where = place(graph, cluster(8), {});
  EXPECT_LE(links_cut(graph, where), 25);
  EXPECT_THAT(tally(where, 8), Each(AllOf(Gt(80), Lt(140))));
  EXPECT_THAT(tally(place(graph, cluster(600), {}), 600), Each(AllOf(Gt(0), Lt(5))));
  EXPECT_EQ(where, place(graph, cluster(8), {}));
}

TEST(Placement, FeedsAreSpreadOverTheDisks) {
  for (const auto& [feeds, machines, most] : {std::tuple(8, 8, 1), {8, 3, 3}, {512, 8, 73}, {512, 600, 1}}) {
    Placement where = place(graphs::observatory(feeds, "input"), cluster(machines), {});
    where.resize(feeds);
    EXPECT_THAT(tally(where, machines), Each(Le(most)));
  }
}

TEST(Placement, MoreCoresGetMoreNodes) {
  std::vector<Candidate> machines = cluster(2);
  machines[1].cores = 3 * machines[0].cores;
  const std::vector<int> counts = tally(place(graphs::chain(99), machines, {}), 2);
  EXPECT_GT(counts[1], 2 * counts[0]);
}

TEST(Placement, OnlyOrphansMoveAndTheyShareOutEvenly) {
  const Graph graph = graphs::observatory(512, "noise");
  std::vector<Candidate> machines = cluster(8);
  const Placement before = place(graph, machines, {});
  machines[2].usable = false;
  const Placement after = place(graph, machines, before);
  for (NodeId node = 0; node < before.size(); ++node) EXPECT_EQ(after[node] == before[node], before[node] != 2);
  EXPECT_THAT(tally(after, 8), Each(Lt(160)));
  EXPECT_LE(links_cut(graph, after), 50);
}

TEST(Placement, OrphansGoToASpareMachine) {
  std::vector<Candidate> machines = cluster(3);
  machines[1].usable = false;
  Placement before(100, 0);
  std::fill(before.begin() + 20, before.begin() + 50, 1);
  Placement expected = before;
  std::ranges::replace(expected, 1U, 2U);
  EXPECT_EQ(place(graphs::chain(99), machines, before), expected);
}

TEST(Placement, ANodeRunsOnTheMachineThatItNamesWhileThatIsUp) {
  graphs::Builder builder;
  builder.row(builder.node("noise", "machine = 'm2'"), 5);
  std::vector<Candidate> machines = cluster(3);
  EXPECT_EQ(place(builder.graph(), machines, Placement(6, 0))[0], 2);
  machines[2].usable = false;
  EXPECT_NE(place(builder.graph(), machines, {})[0], 2);
}

TEST(Placement, AnyGraphLandsOnUsableMachines) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    const Graph graph = graphs::random(seed);
    std::vector<Candidate> machines = cluster(static_cast<int>(2 + seed % 50));
    Placement keep = place(graph, machines, {});
    const MachineId lost = keep[0];
    machines[lost].usable = false;
    keep.back() = kNoMachine;
    EXPECT_THAT(place(graph, machines, keep), Each(AllOf(Ne(lost), Lt(machines.size())))) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tidelock
