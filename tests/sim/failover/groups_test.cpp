// Groups of machines that lose each other, as when the link between two switches fails, and all reach the coordinator.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

// A character for each machine. Those with different letters lose each other, and a dot reaches all.
struct Groups : testing::TestWithParam<std::tuple<std::string, int>> {
  const std::string sides = std::get<0>(GetParam());
  World world{static_cast<std::uint64_t>(std::get<1>(GetParam())), Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};

  // A chain through all the machines. m0 starts first, and so coordinates.
  void SetUp() override {
    const auto machines = static_cast<std::uint32_t>(sides.size());
    cluster.add_machines(1);
    world.run_for(100ms);
    cluster.add_machines(machines - 1);
    std::string text = "name = 'chain'\ndefaults = { frame = 16 }\n";
    for (std::uint32_t i = 0; i < machines; ++i) {
      text += fmt::format("[[node]]\nname = 'n{0}'\nstage = '{1}'\nparams = {{ seed = 1 }}\nmachine = 'm{0}'\n", i,
                          i == 0 ? "noise" : "mix");
      if (i > 0) text += fmt::format("[[link]]\nfrom = 'n{}'\nto = 'n{}'\n", i - 1, i);
    }
    text += fmt::format("[[output]]\nname = 'out'\nfrom = 'n{}'\n", machines - 1);
    const Graph graph = parse_graph(text, "chain.toml", cluster.workload().catalog);
    ASSERT_TRUE(cluster.submit(graph, {.clock = {.rate = 100}, .machines = machines}));
    world.run_for(2s);
  }
  void part() {
    for (std::size_t one = 0; one < sides.size(); ++one) {
      for (std::size_t other = 0; other < one; ++other) {
        if (sides[one] != sides[other] && sides[one] != '.' && sides[other] != '.')
          world.fabric().cut(cluster.machines()[one].computer(), cluster.machines()[other].computer());
      }
    }
  }
};

TEST_P(Groups, ThatLoseEachOtherAreRoutedRound) {
  part();
  world.run_for(40s);
  const Generation generation = cluster.plan().generation;
  world.run_for(10s);
  const Status status = cluster.status().value();
  EXPECT_GT(status.progress() + 100, status.scheduled);
  EXPECT_GT(status.checkpoint + 1000, status.scheduled);
  EXPECT_EQ(cluster.plan().generation, generation);

  world.fabric().heal_all();
  world.run_for(6s);
  EXPECT_TRUE(std::ranges::all_of(cluster.plan().machines, &Machine::up));
}

INSTANTIATE_TEST_SUITE_P(Failover, Groups,
                         testing::Combine(testing::Values("...abab", ".ababab", ".ababababab", ".aaaaabbbbb",
                                                          ".abcabcabc", "....abababab", ".abababababababababababab"),
                                          testing::Values(1, 2)));

}  // namespace
}  // namespace tidelock::sim
