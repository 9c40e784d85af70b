#include "coordinator/checkpoints/cut_keeper.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "graph/graph_file.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr const char* kGraph = R"(
name = "one"
node = [{ name = "dish", stage = "noise", params = { seed = 1 } }]
output = [{ name = "out", from = "dish" }]
)";

// A new coordinator. The only node has just gone back to round 100, and its machine has a later cut after all.
struct LaterCut : testing::Test {
  static constexpr Round kStart = 100;
  World world{1, Weather{}};
  Loop& loop = world.add_computer("a").spawn("agent").loop();
  CutKeeper keeper{loop, std::make_shared<Graph>(parse_graph(kGraph, "one.toml", built_in_stages()))};
  Plan plan;

  LaterCut() {
    plan.run = 1;
    plan.state = RunState::running;
    plan.halted = false;
    plan.generation = 2;
    plan.machines = {{.name = "m0", .incarnation = 1, .up = true}};
    plan.logs.resize(1);
    plan.placement = plan.home = {0};
    plan.cuts = {kStart};
  }

  // Over the next 300 ms, in which the node runs a round each millisecond.
  bool leads_to_a_rewind(Round cut) {
    ClusterMap map{{.machines = plan.machines}};
    FailureDetector detector(loop, map, 0);
    Report report{.machine = plan.machines[0], .runs = {{plan.run, {.started = plan.generation}}}};
    report.runs[plan.run].checkpoints = {{kStart, true, {0}}, {cut, true, {0}}};
    Progress progress{.logs = {{.committed = cut}}};
    for (; world.now() < 300ms && !keeper.wants_rewind(); world.run_for(25ms)) {
      detector.hear(report);
      detector.update(map);
      progress.nodes = {{.generation = plan.generation, .round = kStart + world.now() / 1ms}};
      keeper.update(plan, {detector, map, plan.run}, progress);
    }
    return keeper.wants_rewind();
  }
};

TEST_F(LaterCut, IsNotWorthARewindIfTheNodeWillSoonBeThere) { EXPECT_FALSE(leads_to_a_rewind(kStart + 8)); }
TEST_F(LaterCut, IsWorthARewindIfItSavesALongReplay) { EXPECT_TRUE(leads_to_a_rewind(kStart + 100'000)); }

// The output is not being saved, so no cut comes to be held.
TEST_F(LaterCut, IsThinnedOutOnceThereAreManyButForTheNewestAndTheRoundest) {
  ClusterMap map{{.machines = plan.machines}};
  FailureDetector detector(loop, map, 0);
  Report report{.machine = plan.machines[0], .runs = {{plan.run, {.started = plan.generation}}}};
  for (Round cut = 128; cut <= 19 * 128; cut += 128) report.runs[plan.run].checkpoints.push_back({cut, false, {0}});
  detector.hear(report);
  detector.update(map);
  keeper.update(plan, {detector, map, plan.run}, {.logs = {{}}, .nodes = {{.generation = 2, .round = 2500}}});
  EXPECT_THAT(keeper.directives()[0].thinned, testing::UnorderedElementsAre(128, 3 * 128, 5 * 128));
}

// Two machines have a cut for every 100 rounds up to 1,000, and 250 rounds are to be retained.
std::vector<Round> retained_when_trimmed_to(Round trimmed) {
  World world{1, Weather{}};
  Loop& loop = world.add_computer("a").spawn("agent").loop();
  Plan plan;
  plan.run = 1;
  plan.machines = {{.name = "m0", .incarnation = 1, .up = true}, {.name = "m1", .incarnation = 2, .up = true}};
  plan.logs = {{.trimmed = trimmed}};
  plan.placement = plan.home = {0};
  plan.options.retain = 250;
  ClusterMap map{{.machines = plan.machines}};
  FailureDetector detector(loop, map, 0);
  for (const Machine& machine : plan.machines) {
    Report report{.machine = machine};
    for (Round cut = 100; cut <= 1000; cut += 100) report.runs[plan.run].checkpoints.push_back({cut, true, {0}});
    detector.hear(report);
  }
  detector.update(map);
  CutKeeper keeper{loop, std::make_shared<Graph>(parse_graph(kGraph, "one.toml", built_in_stages()))};
  keeper.update(plan, {detector, map, plan.run}, {.logs = {{.committed = 1000}}, .nodes = {{}}});
  return keeper.directives()[0].retained;
}

TEST(RetainedCuts, AreSpreadOverWhatIsRetained) {
  EXPECT_EQ(retained_when_trimmed_to(750), (std::vector<Round>{700, 800, 900, 1000}));
}

TEST(RetainedCuts, AreTheOldestAndTheNewestFewWhileTrimmingLags) {
  EXPECT_EQ(retained_when_trimmed_to(150), (std::vector<Round>{100, 700, 800, 900, 1000}));
}

// Three full disks have cut 100, and each a later one of its own. Only 400 is also in a second machine's memory.
TEST_F(LaterCut, ThatWasAbandonedOnFullDisksIsNotMadeSafeByALateReport) {
  Graph graph = parse_graph(kGraph, "one.toml", built_in_stages());
  graph.nodes[0].state_bytes = 8 * kMiB;
  CutKeeper cramped{loop, std::make_shared<Graph>(graph)};
  plan.options.retain = 1;
  plan.logs = {{.frame_bytes = 4096, .trimmed = kStart}};
  plan.machines.clear();
  std::vector<Report> reports;
  for (MachineId id = 0; id < 3; ++id) {
    plan.machines.push_back({.name = std::to_string(id), .incarnation = 1U + id, .up = true});
    plan.logs[0].tail.ensemble.members.push_back({.machine = id});
    reports.push_back({.machine = plan.machines[id], .disk_full = true});
    reports[id].runs[plan.run].checkpoints = {{kStart, true, {0}}, {200U + 100 * id, true, {0}}};
  }
  reports[0].runs[plan.run].checkpoints.push_back({400, false, {0}});
  ClusterMap map{{.machines = plan.machines}};
  FailureDetector detector(loop, map, 0);
  const auto run_for = [&](Duration time) {
    for (const auto end = world.now() + time; world.now() < end; world.run_for(25ms)) {
      for (const Report& report : reports) detector.hear(report);
      detector.update(map);
      cramped.update(plan, {detector, map, plan.run}, {.logs = {{.committed = 400}}, .nodes = {{}}});
    }
  };
  run_for(4s);
  EXPECT_THAT(cramped.directives()[0].thinned, testing::IsEmpty());
  run_for(2s);
  EXPECT_EQ(cramped.directives()[0].saving, 400U);
  EXPECT_THAT(cramped.directives()[0].thinned, testing::ElementsAre(200, 300));
  reports[2].runs[plan.run].checkpoints.push_back({300, true, {0}});
  run_for(1s);
  EXPECT_EQ(cramped.safe(0), kStart);
}

// Of 384 nodes with 4 MiB of state each, at 100 rounds/s.
Round first_period_on(MachineId machines, HostId hosts) {
  std::string text = "name = 'many'\nrate = 100\n[[output]]\nname = 'out'\nfrom = 'n0'\n";
  Plan plan;
  for (NodeId node = 0; node < 384; ++node) {
    text += fmt::format(
        "[[node]]\nname = 'n{0}'\nstage = 'mix'\nparams.seed = 1\n[[link]]\nfrom = 'n{0}'\nto = 'n{1}'\n"
        "frame = 4\ndelay = 1\nbound = 2\n",
        node, (node + 1) % 384);
    plan.placement.push_back(node % machines);
  }
  Graph graph = parse_graph(text, "many.toml", built_in_stages());
  for (NodeSpec& node : graph.nodes) node.state_bytes = 4 * kMiB;
  for (MachineId id = 0; id < machines; ++id)
    plan.machines.push_back({.name = std::to_string(id), .host = 1 + id % hosts});
  plan.state = RunState::running;
  plan.options.clock.rate = 100;
  plan.home = plan.placement;
  plan.logs.resize(1);
  World world{1, Weather{}};
  Loop& loop = world.add_computer("a").spawn("agent").loop();
  ClusterMap map{{.machines = plan.machines}};
  FailureDetector detector(loop, map, 0);
  detector.update(map);
  CutKeeper keeper{loop, std::make_shared<Graph>(graph)};
  keeper.update(plan, {detector, map, plan.run}, {.logs = {{}}, .nodes = std::vector<NodeReport>(384)});
  return keeper.directives()[0].period;
}

TEST(ManyStates, AreCutLessOftenTheMoreOfThemOneHostHas) {
  EXPECT_LE(first_period_on(384, 384), 64U);
  EXPECT_EQ(first_period_on(8, 1), 256U);
}

}  // namespace
}  // namespace tidelock::sim
