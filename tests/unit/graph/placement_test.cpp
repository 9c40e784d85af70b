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

// By machine, in frames of 4 KiB.
std::vector<double> frames(const Graph& graph, const std::vector<Candidate>& machines, const Placement& where,
                           const std::function<double(const Load&)>& bytes) {
  Account account(graph, machines);
  account.add_nodes(where);
  account.add_ensembles(where);
  std::vector<double> each;
  for (MachineId id = 0; id < machines.size(); ++id) each.push_back(bytes(account.load(id)) / 4096);
  return each;
}

double most(const Graph& graph, const std::vector<Candidate>& machines,
            const std::function<double(const Load&)>& bytes) {
  return std::ranges::max(frames(graph, machines, place(graph, machines, {}), bytes));
}

// The most frames that one machine sends and receives in a round, for links, and for logs as if each had one other copy
// and one client.
int busiest_wire(const Graph& graph, const std::vector<Candidate>& machines) {
  const Placement where = place(graph, machines, {});
  Placement ends;
  for (LogId log = 0; log < graph.log_count(); ++log) ends.insert(ends.end(), 2, where[graph.log(log).node]);
  for (const LinkSpec& link : graph.links) {
    if (where[link.from] != where[link.to]) ends.insert(ends.end(), {where[link.from], where[link.to]});
  }
  return std::ranges::max(tally(ends, machines.size()));
}

// Feed i is node 2i, and its filter is the next. There are as many engines.
Graph corner_turn(std::uint32_t feeds) {
  graphs::Builder builder;
  std::vector<NodeId> filters, engines;
  while (filters.size() < feeds) filters.push_back(builder.row(builder.node("input"), 1)[0]);
  while (engines.size() < feeds) engines.push_back(builder.mix(filters));
  const NodeId last = builder.mix(engines);
  Graph graph = builder.graph();
  for (LinkSpec& link : graph.links)
    link.frame_bytes = link.to == last ? 4 : link.to >= engines[0] ? 4096 / feeds : 4096;
  graph.outputs[0].frame_bytes = 64;
  graph.rate = 20'000;
  return graph;
}

std::vector<int> feeds_by_machine(const Graph& graph, const Placement& where, std::size_t machines) {
  Placement heads;
  for (const LogSpec& feed : graph.feeds) heads.push_back(where[feed.node]);
  return tally(heads, machines);
}

std::vector<Candidate> declaring(const std::vector<std::uint32_t>& mbit_s) {
  std::vector<Candidate> machines = network(static_cast<int>(mbit_s.size()), 4);
  for (std::size_t id = 0; id < machines.size(); ++id) machines[id].bandwidth.network_mbit_s = mbit_s[id];
  return machines;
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

TEST(Placement, TheLogsAreSpreadOverTheDisks) {
  for (const auto& [feeds, machines] : {std::pair(8, 8), {8, 3}, {512, 8}, {512, 600}}) {
    const Graph graph = graphs::observatory(feeds, "input");
    const Code code = Code::choose(true, machines);
    const double mean = (1.0 * feeds * code.n / code.k + 3) / machines;
    EXPECT_LE(most(graph, cluster(machines), &Load::disk_bytes), mean + 1) << feeds << " on " << machines;
  }
}

TEST(Placement, SpareMachinesRelieveTheOthersAndAreNoFunnels) {
  for (const auto& [feeds, count] : {std::pair(16, 19), {32, 38}, {64, 75}, {16, 40}}) {
    const Graph graph = corner_turn(feeds);
    const double even = most(graph, network(feeds, 4), &Load::bytes_out);
    EXPECT_NEAR(even, 1 + 9.0 / 7, 0.1);
    for (const std::vector<Candidate>& machines : {network(count, 4), network(count, 1), cluster(count)}) {
      EXPECT_LE(most(graph, machines, &Load::bytes_in), 1.05 * even) << count;
      EXPECT_LE(most(graph, machines, &Load::bytes_out), 1.05 * even) << count;
    }
    EXPECT_LE(most(graph, network(count, 4), &Load::wire_bytes), 0.95 * 2 * even) << count;
  }
}

TEST(Placement, NoFortyNeighboursOfSixHundredHaveMoreOfAFeedThanItCanLose) {
  const Graph graph = corner_turn(512);
  const std::vector<Candidate> machines = network(600, 4);
  const Placement where = place(graph, machines, {});
  Account account(graph, machines);
  account.add_nodes(where);
  int exposed = 0;
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const Code code = account.code_of(feed);
    const Placement members =
        account.add_ensemble(4096, code, std::array{where[graph.log(feed).node]}, [](MachineId) { return true; });
    exposed += std::ranges::any_of(members, [&](MachineId first) {
      return std::ranges::count_if(members, [&](MachineId id) { return (id + 600 - first) % 600 < 40; }) >
             code.n - code.k;
    });
  }
  EXPECT_EQ(exposed, 0);
}

TEST(Placement, AFeedStaysWithItsFilterAndMovesToAMachineThatHasNone) {
  const Graph graph = corner_turn(16);
  for (std::vector<Candidate> machines : {network(19, 4), cluster(19)}) {
    Placement where = place(graph, machines, {});
    for (NodeId lost = 0; lost < 6; lost += 2) {
      machines[where[lost]].usable = false;
      where = place(graph, machines, where);
      EXPECT_THAT(feeds_by_machine(graph, where, 19), Each(Le(1)));
      for (const LogSpec& feed : graph.feeds) EXPECT_EQ(where[feed.node], where[feed.node + 1]);
    }
  }
}

TEST(Placement, TheSlowestMachinesStandByUntilAFeedNeedsOne) {
  const Graph graph = corner_turn(16);
  std::vector<std::uint32_t> mbit_s(19, 4000);
  mbit_s[0] = 2000, mbit_s[7] = 2400, mbit_s[11] = 2200, mbit_s[12] = 3000;
  std::vector<Candidate> machines = declaring(mbit_s);
  const Placement where = place(graph, machines, {});
  const std::vector<double> moved = frames(graph, machines, where, &Load::wire_bytes);
  for (MachineId id = 0; id < 19; ++id) EXPECT_EQ(moved[id] == 0, mbit_s[id] < 3000) << id;
  machines[where[0]].usable = false;
  EXPECT_EQ(place(graph, machines, where)[0], 7);
}

TEST(Placement, ASlowMachineWorksIfItsCoresAreNeeded) {
  Graph graph = graphs::chain(15);
  for (NodeSpec& node : graph.nodes) node.round_ns = 1e6;
  EXPECT_THAT(tally(place(graph, declaring({4000, 4000, 4000, 1000}), {}), 4), Each(4));
}

TEST(Placement, AMachineThatClaimsToBeALittleFasterGetsAFeedButLittleMore) {
  const Graph graph = corner_turn(16);
  std::vector<std::uint32_t> mbit_s(19, 4000);
  mbit_s[3] = mbit_s[17] = mbit_s[18] = 4800;
  mbit_s[0] = mbit_s[1] = mbit_s[9] = 3400;
  const std::vector<Candidate> machines = declaring(mbit_s);
  const Placement where = place(graph, machines, {});
  const std::vector<int> feeds = feeds_by_machine(graph, where, 19);
  for (MachineId id = 0; id < 19; ++id) EXPECT_EQ(feeds[id], mbit_s[id] >= 4000) << id;
  const std::vector<double> taken = frames(graph, machines, where, &Load::bytes_in);
  EXPECT_LE(taken[18], taken[5] + 0.2);  // A shard is a seventh.
}

// Two pairs that a thin link joins, with one back if `back_delay` is given. Says whether that is cut on 2 machines.
bool is_cut(std::uint32_t bound, std::uint32_t back_delay = 0) {
  graphs::Builder builder;
  const NodeId left = builder.row(builder.node("noise"), 1)[0];
  const NodeId right = builder.row(builder.node("noise"), 1)[0];
  builder.link(left, right, 1, bound);
  if (back_delay > 0) builder.link(right, left, back_delay, bound);
  Graph graph = builder.graph();
  for (LinkSpec& link : std::span(graph.links).subspan(2)) link.frame_bytes = 4;
  graph.outputs[0].frame_bytes = 64;
  const Placement where = place(graph, cluster(2), {});
  return where[left] != where[right];
}

TEST(Placement, ALinkWithLittleSlackIsNotCutHoweverThinItIs) {
  EXPECT_TRUE(is_cut(64));
  EXPECT_FALSE(is_cut(2));
  EXPECT_TRUE(is_cut(64, 32));
  EXPECT_FALSE(is_cut(64, 1));
}

TEST(Placement, TightLinksAreCutIfOneMachineWouldBeSlowerOrTheRateAllowsIt) {
  Graph graph = graphs::chain(7);
  graph.outputs[0].frame_bytes = 64;
  for (LinkSpec& link : graph.links) link.delay = 1, link.bound = 2;
  const auto cut_at = [&](double rate) { return graph.rate = rate, links_cut(graph, place(graph, network(2, 4), {})); };
  EXPECT_EQ(cut_at(5000), 0);
  EXPECT_EQ(cut_at(100), 1);
  for (NodeSpec& node : graph.nodes) node.round_ns = 80e3;
  EXPECT_EQ(cut_at(5000), 1);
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
  return feeds_by_machine(graph, place(graph, machines, {}), machines.size());
}

TEST(Placement, AMachineWithASlowNetworkGetsFewerFeeds) {
  std::vector<Candidate> machines = network(8, 16);
  for (Candidate& machine : machines) machine.bandwidth = {.network_mbit_s = 10'000, .disk_mb_s = 1000};
  EXPECT_THAT(feeds_on(machines), Each(Ge(6)));
  machines[2].bandwidth.network_mbit_s = 2500;
  const std::vector<int> feeds = feeds_on(machines);
  EXPECT_LE(feeds[2], 3);
  EXPECT_THAT(feeds, Each(Le(12)));
}

// On ten machines or fewer each holds a shard of every feed, wherever its head is.
TEST(Placement, AMachineWithASlowDiskWritesLess) {
  const Graph graph = graphs::observatory(64, "input");
  std::vector<Candidate> machines = network(16, 16);
  for (Candidate& machine : machines) machine.bandwidth = {.network_mbit_s = 10'000, .disk_mb_s = 1000};
  machines[5].bandwidth.disk_mb_s = 200;
  const std::vector<double> written = frames(graph, machines, place(graph, machines, {}), &Load::disk_bytes);
  EXPECT_LE(written[5], 3.0 / 8 * (64 * 10 / 7.0 / 16));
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
