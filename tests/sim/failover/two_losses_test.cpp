// Every pair of machines in turn is destroyed under a run whose early input has been trimmed.
#include <gtest/gtest.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr const char* kGraph = R"(
name = "dish"
defaults = { frame = 64 }
node = [{ name = "dish", stage = "input" }, { name = "sum", stage = "mix", params = { seed = 2 } }]
link = [{ from = "dish", to = "sum" }]
output = [{ name = "out", from = "sum" }]
)";
constexpr std::uint32_t kMachines = 5;

void lose(std::size_t one, std::size_t other) {
  World world{1, Weather{}};
  const Narrator narrator{world, false};
  SimCluster cluster{world};
  cluster.add_machines(kMachines);
  ASSERT_TRUE(cluster.submit(parse_graph(kGraph, "dish.toml", cluster.workload().catalog),
                             {.clock = {.rate = 500}, .synthetic = 1, .retain = 100, .machines = kMachines}));
  world.run_for(5s);
  ASSERT_GT(cluster.plan().logs[0].trimmed, 0U);
  ASSERT_FALSE(cluster.plan().logs[0].tail.ensemble.code.is_mirror());

  for (const std::size_t index : {one, other}) cluster.machines()[index].computer().cut_power();
  world.run_for(10s);
  const Status status = cluster.status().value();
  EXPECT_GT(status.progress() + 200, status.scheduled) << to_text(status);
  EXPECT_TRUE(status.logs[0].no_copy.empty() && status.logs[0].one_copy.empty()) << to_text(status);
}

TEST(TwoLosses, TheRunGoesOnFromACheckpointWhicheverTheyAre) {
  for (std::size_t one = 0; one < kMachines; ++one) {
    for (std::size_t other = 0; other < one; ++other) {
      SCOPED_TRACE(fmt::format("m{} and m{}", one, other));
      lose(one, other);
    }
  }
}

}  // namespace
}  // namespace tidelock::sim
