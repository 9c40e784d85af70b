// A run at 1,000 rounds/s, among machines whose wall clocks are wrong.
#include <gtest/gtest.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr const char* kGraph = R"(
name = "noise"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "noise", params = { seed = 1 } }]
output = [{ name = "out", from = "dish" }]
)";

struct WallClocks : testing::Test {
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Time began{};

  WallClocks() {
    cluster.add_machines(4);
    world.run_for(1s);
    began = world.now();
    cluster.submit(parse_graph(kGraph, "noise.toml", cluster.workload().catalog),
                   {.clock = {.rate = 1000}, .machines = 4});
    world.run_for(2s);
  }
  void set_off(const std::array<Duration, 4>& by) {
    for (std::size_t i = 0; i < by.size(); ++i) cluster.machines()[i].computer().jump_unix_time(by[i]);
  }
  void black_out_for(Duration time) {
    for (SimMachine& machine : cluster.machines()) machine.computer().cut_power();
    world.run_for(time);
    for (SimMachine& machine : cluster.machines()) machine.start();
  }
  // Of the node, once it has had time to recover.
  double seconds_behind() {
    world.run_for(10s);
    const Round round = cluster.status().value().progress();
    return to_seconds(world.now() - began) - static_cast<double>(round) / 1000;
  }
};

TEST_F(WallClocks, ANewCoordinatorKeepsTheScheduleWhateverTheyAllSay) {
  for (const Duration by : {1h, -2h}) {
    set_off({by, by, by, by});
    SimMachine& coordinator = cluster.machine(cluster.map().coordinator.name);
    coordinator.computer().cut_power();
    EXPECT_NEAR(seconds_behind(), 0.15, 0.15);
    coordinator.start();
    world.run_for(5s);
  }
}

TEST_F(WallClocks, AfterABlackoutTheRunCatchesUpIfMostOfThemAgree) {
  set_off({1h, 0h, 0h, 0h});
  black_out_for(5s);
  EXPECT_NEAR(seconds_behind(), 0.15, 0.15);
}

TEST_F(WallClocks, OtherwiseItGoesOnAtItsRateFromWhereItWas) {
  set_off({1h, 2h, 3h, 4h});
  black_out_for(5s);
  const double behind = seconds_behind();
  EXPECT_NEAR(behind, 6.5, 1.5);
  EXPECT_NEAR(seconds_behind(), behind, 0.1);
}

}  // namespace
}  // namespace tidelock::sim
