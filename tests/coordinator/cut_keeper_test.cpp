#include "coordinator/cut_keeper.hpp"

#include <gtest/gtest.h>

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
    plan.placement = {0};
    plan.cuts = {kStart};
  }

  // Over the next 300 ms, in which the node runs a round each millisecond.
  bool leads_to_a_rewind(Round cut) {
    Census census(loop, plan, 0);
    Report report{.machine = plan.machines[0], .revision = 1, .run = plan.run, .started = plan.generation};
    report.shelf = {{kStart, true, {0}}, {cut, true, {0}}};
    Progress progress{.logs = {{.committed = cut}}};
    for (; world.now() < 300ms && !keeper.wants_rewind(); world.run_for(25ms)) {
      census.hear(report);
      census.update(plan, report.revision);
      progress.nodes = {{.generation = plan.generation, .round = kStart + world.now() / 1ms}};
      keeper.update(plan, census, progress);
    }
    return keeper.wants_rewind();
  }
};

TEST_F(LaterCut, IsNotWorthARewindIfTheNodeWillSoonBeThere) { EXPECT_FALSE(leads_to_a_rewind(kStart + 8)); }
TEST_F(LaterCut, IsWorthARewindIfItSavesALongReplay) { EXPECT_TRUE(leads_to_a_rewind(kStart + 100'000)); }

}  // namespace
}  // namespace tidelock::sim
