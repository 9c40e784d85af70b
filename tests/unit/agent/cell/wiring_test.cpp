#include "agent/cell/wiring.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "agent/cell/crowding.hpp"
#include "graph/graph_file.hpp"

namespace tidelock {
namespace {

using testing::ElementsAre;
using testing::Key;

constexpr const char* kGraph = R"(
name = "wired"
node = [{ name = "dish", stage = "input" },
        { name = "near", stage = "mix", params = { seed = 1 } },
        { name = "far", stage = "mix", params = { seed = 2 } }]
link = [{ from = "dish", to = "near", delay = 2, bound = 7, frame = 12 },
        { from = "near", to = "far", delay = 3, bound = 9, frame = 5000 },
        { from = "near", to = "near", delay = 4, bound = 5, frame = 100 },
        { from = "far", to = "near", delay = 1, bound = 8, frame = 4 }]
output = [{ name = "out", from = "near", frame = 8388608 }]
)";

// The first two nodes are on machine 0, and the third on machine 1.
struct Wirings : testing::Test {
  const Graph graph = parse_graph(kGraph, "wired.toml", built_in_stages());
  const CutShape shape = cut_shape(graph);
  Plan plan;

  Wirings() {
    plan.machines.resize(4);
    plan.placement = {0, 0, 1};
    plan.cuts = {0};
  }
  Wiring on(MachineId machine) const { return {graph, shape, plan, machine}; }
};

TEST_F(Wirings, EveryLinkHasExactlyItsBoundInSlots) {
  const Wiring wiring = on(0);
  ASSERT_EQ(wiring.links.size(), 4U);
  for (const auto& [id, placed] : wiring.links) EXPECT_EQ(placed.ring.slots, graph.links[id].bound);
}

TEST_F(Wirings, NothingInTheRegionOverlapsOrSharesACacheLine) {
  const Wiring wiring = on(0);
  std::vector<std::pair<std::size_t, std::size_t>> spans{{0, Region::offset_of(kFirstNodeBell + 2)}};
  for (const auto* rings : {&wiring.links, &wiring.logs}) {
    for (const auto& [id, placed] : *rings) {
      spans.emplace_back(placed.ring.counters_offset, sizeof(RingCounters));
      spans.emplace_back(placed.ring.slots_offset, placed.ring.bytes());
    }
  }
  std::ranges::sort(spans);
  std::size_t end = 0;
  for (const auto& [offset, size] : spans) {
    EXPECT_GE(offset, std::exchange(end, offset + size));
    EXPECT_EQ(offset % kCacheLine, 0U);
  }
  EXPECT_LE(end, wiring.region_bytes);
}

TEST_F(Wirings, AHugeOutputFrameStillGetsTwoSlots) { EXPECT_EQ(on(0).logs.at(1).ring.slots, 2U); }

TEST_F(Wirings, InputsAndPortsAreInTheOrderOfTheFileWithOutputsLast) {
  const auto sizes = [](const std::vector<RingEnd>& ends) {
    std::vector<std::uint32_t> bytes;
    for (const RingEnd& end : ends) bytes.push_back(end.ring.frame_bytes);
    return bytes;
  };
  const Assignment near = on(0).nodes.at(1);
  EXPECT_THAT(sizes(near.inputs), ElementsAre(12, 100, 4));
  EXPECT_THAT(sizes(near.ports), ElementsAre(5000, 100, 8 * kMiB));
}

TEST_F(Wirings, OnlyLinksBetweenMachinesCrossAndEachSideKnowsWhichWay) {
  const auto crossings = [&](MachineId machine) {
    std::vector<std::tuple<LinkId, MachineId, bool>> found;
    for (const Crossing& each : on(machine).relay.crossings)
      found.emplace_back(each.link, each.peer.machine, each.outbound());
    return found;
  };
  EXPECT_THAT(crossings(0), ElementsAre(std::tuple(1, 1, true), std::tuple(3, 1, false)));
  EXPECT_THAT(crossings(1), ElementsAre(std::tuple(1, 0, false), std::tuple(3, 0, true)));
}

TEST_F(Wirings, AfterARewindBothSidesOfALinkStartAtItsReadersRound) {
  plan.cuts = {1000};
  EXPECT_EQ(on(0).links.at(1).read, 1005U);
  EXPECT_EQ(on(1).links.at(1).read, 1005U);
  EXPECT_EQ(on(0).logs.at(0).read, 1000U);
  EXPECT_EQ(on(0).logs.at(1).read, 1002U);
}

TEST_F(Wirings, ABarrierJoinsEachMachineThatHasNodesToTheRoot) {
  plan.options.clock.pacing = Pacing::barrier;
  plan.placement = {1, 2, 3};
  EXPECT_THAT(on(1).relay.peers, ElementsAre(Key(2), Key(3)));
  EXPECT_THAT(on(3).relay.peers, ElementsAre(Key(1), Key(2)));
  EXPECT_EQ(on(0).relay.barrier_root, kNoMachine);
}

TEST(CrowdedWiring, LeavesLinksThatAreTooDeepToBorrowToClocksThatHaveASchedule) {
  const auto has_branches = [](std::uint32_t bound, ClockSettings clock) {
    std::string text = fmt::format("defaults = {{ bound = {}, delay = {} }}\n", bound, bound / 2);
    text += "output = [{ name = 'out', from = 'n19' }]\n[[node]]\nname = 'n0'\nstage = 'noise'\nparams.seed = 1\n";
    for (int i = 1; i < 20; ++i) {
      text += fmt::format(
          "[[node]]\nname = 'n{0}'\nstage = 'mix'\nparams.seed = 1\n[[link]]\nfrom = 'n{1}'\nto = 'n{0}'\n", i, i - 1);
    }
    const Graph graph = parse_graph(text, "crowded.toml", built_in_stages());
    Plan plan;
    Machine& machine = plan.machines.emplace_back();
    machine.cores = 2;
    machine.core_set = 1;
    plan.placement.resize(20);
    plan.cuts = {0};
    plan.options.clock = clock;
    return Wiring(graph, cut_shape(graph), plan, 0).nodes.at(0).outlet.has_value();
  };
  EXPECT_FALSE(has_branches(1024, {.rate = 8000}));
  EXPECT_TRUE(has_branches(64, {.rate = 100}));
  EXPECT_TRUE(has_branches(1024, {}));
  EXPECT_TRUE(has_branches(1024, {.rate = 1e6}));
  EXPECT_TRUE(has_branches(1024, {Pacing::greedy, 8000}));
}

TEST(WideNodes, CountAsSeveralOnlyWhereTheyShareACore) {
  std::string text = R"(name = "wide"
node = [{ name = "a", stage = "noise", params = { seed = 1 } }, { name = "b", stage = "mix", params = { seed = 2 } }]
output = [{ name = "out", from = "b" }]
)";
  for (int link = 0; link < 256; ++link) text += "[[link]]\nfrom = 'a'\nto = 'b'\n";
  const Graph graph = parse_graph(text, "wide.toml", built_in_stages());
  const auto nodes_per_core = [&](std::uint32_t cores) {
    Plan plan;
    plan.machines = {{.cores = cores}};
    plan.placement = {0, 0};
    return Crowding(graph, plan, 0).nodes_per_core;
  };
  EXPECT_EQ(nodes_per_core(1), 18);
  EXPECT_EQ(nodes_per_core(2), 1);
}

}  // namespace
}  // namespace tidelock
