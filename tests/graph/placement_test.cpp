#include "graph/placement.hpp"

#include <gmock/gmock.h>

#include "graphs.hpp"

namespace tidelock {
namespace {

using namespace testing;
using Placement = std::vector<MachineId>;

// Machines on one host, whose links are cheap.
std::vector<Candidate> cluster(int count) {
  std::vector<Candidate> machines;
  for (int i = 0; i < count; ++i) machines.push_back({fmt::format("m{}", i), 4U * count, true, "localhost"});
  return machines;
}

std::vector<Candidate> network(int count, std::uint32_t cores) {
  std::vector<Candidate> machines;
  for (int i = 0; i < count; ++i) machines.push_back({fmt::format("m{}", i), cores, true, fmt::format("host{}", i)});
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

// The most frames that one machine sends and receives in a round, for links and logs.
int busiest_wire(const Graph& graph, const std::vector<Candidate>& machines) {
  const Placement where = place(graph, machines, {});
  Placement ends = place_backups(graph, machines, where);
  for (LogId log = 0; log < graph.log_count(); ++log) {
    EXPECT_NE(ends[log], where[graph.log(log).node]);
    ends.insert(ends.end(), 2, where[graph.log(log).node]);
  }
  for (const LinkSpec& link : graph.links) {
    if (where[link.from] != where[link.to]) ends.insert(ends.end(), {where[link.from], where[link.to]});
  }
  return std::ranges::max(tally(ends, machines.size()));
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
  EXPECT_THAT(tally(place(graph, cluster(600), {}), 600), Each(Gt(0)));
  EXPECT_LE(busiest_wire(graph, cluster(600)), 7);
  EXPECT_EQ(where, place(graph, cluster(8), {}));
}

// A sector has seven links.
TEST(Placement, OnANetworkNoMachineCarriesMoreThanTheBusiestNodeMust) {
  EXPECT_LE(busiest_wire(graphs::observatory(512, "noise"), network(8, 4)), 7);
  EXPECT_LE(busiest_wire(graphs::observatory(512, "noise"), network(64, 1)), 7);
  EXPECT_LE(busiest_wire(graphs::observatory(512, "input"), network(600, 1)), 7);
}

TEST(Placement, MachinesAreLeftEmptyOnlyIfTheNetworkWouldMissTheRate) {
  graphs::Builder builder;
  std::vector<NodeId> feeds;
  while (feeds.size() < 100) feeds.push_back(builder.node("noise"));
  builder.mix(feeds);
  Graph hub = builder.graph();
  hub.rate = 20'000;
  EXPECT_THAT(tally(place(hub, network(8, 4), {}), 8), Contains(101));
  EXPECT_THAT(tally(place(hub, cluster(8), {}), 8), Each(Gt(0)));
  hub.rate = 1000;
  EXPECT_THAT(tally(place(hub, network(8, 4), {}), 8), Each(Gt(0)));
}

TEST(Placement, LargeStatesAreKeptApart) {
  Graph graph = graphs::chain(99);
  for (NodeId node = 0; node < 4; ++node) graph.nodes[node].state_bytes = 1024 * kMiB;
  Placement where = place(graph, network(4, 4), {});
  where.resize(4);
  EXPECT_THAT(tally(where, 4), Each(1));
}

TEST(Placement, BothCopiesOfTheLogsAreSpreadOverTheDisks) {
  for (const auto& [feeds, machines, most] : {std::tuple(8, 8, 3), {8, 3, 6}, {512, 8, 135}, {512, 600, 2}}) {
    const Graph graph = graphs::observatory(feeds, "input");
    const Placement where = place(graph, cluster(machines), {});
    Placement copies = place_backups(graph, cluster(machines), where);
    for (LogId log = 0; log < graph.log_count(); ++log) copies.push_back(where[graph.log(log).node]);
    EXPECT_THAT(tally(copies, machines), Each(Le(most)));
  }
}

TEST(Placement, MoreCoresGetMoreNodes) {
  std::vector<Candidate> machines = cluster(2);
  machines[1].cores = 3 * machines[0].cores;
  const std::vector<int> counts = tally(place(graphs::chain(99), machines, {}), 2);
  EXPECT_GT(counts[1], 2 * counts[0]);
}

// By machine, with 64 on 8.
std::vector<int> feeds_on(const std::vector<Candidate>& machines) {
  const Graph graph = graphs::observatory(64, "input");
  const Placement where = place(graph, machines, {});
  Placement heads;
  for (const LogSpec& feed : graph.feeds) heads.push_back(where[feed.node]);
  return tally(heads, machines.size());
}

TEST(Placement, AMachineWithASlowNetworkOrDiskGetsFewerFeeds) {
  std::vector<Candidate> machines = network(8, 16);
  for (Candidate& machine : machines) machine.bandwidth = {.network_mbit_s = 10'000, .disk_mb_s = 1000};
  EXPECT_THAT(feeds_on(machines), Each(Ge(6)));
  machines[2].bandwidth.network_mbit_s = 2500;
  machines[5].bandwidth.disk_mb_s = 200;
  const std::vector<int> feeds = feeds_on(machines);
  EXPECT_LE(feeds[2], 3);
  EXPECT_LE(feeds[5], 3);
  EXPECT_THAT(feeds, Each(Le(12)));
}

TEST(Placement, AHubGoesWhereTheNetworkIsFast) {
  graphs::Builder builder;
  std::vector<NodeId> feeds;
  while (feeds.size() < 16) feeds.push_back(builder.node("input"));
  const NodeId hub = builder.mix(feeds);
  for (MachineId fast = 0; fast < 8; ++fast) {
    std::vector<Candidate> machines = network(8, 8);
    for (Candidate& machine : machines) machine.bandwidth.network_mbit_s = 1000;
    machines[fast].bandwidth.network_mbit_s = 10'000;
    EXPECT_EQ(place(builder.graph(), machines, {})[hub], fast);
  }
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
