// An agent with one core and two chains that share no link. Its nodes take turns, so a frozen one is handed the core.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr NodeId kChainNodes = 8;
constexpr Round kBound = 64;

std::string chain(std::string_view name) {
  std::string text;
  for (NodeId i = 0; i < kChainNodes; ++i) {
    text += fmt::format("[[node]]\nname = '{}{}'\nstage = '{}'\nparams = {{ seed = 1 }}\nmachine = 'm0'\n", name, i,
                        i == 0 ? "noise" : "mix");
    if (i > 0) text += fmt::format("[[link]]\nfrom = '{0}{1}'\nto = '{0}{2}'\nbound = {3}\n", name, i - 1, i, kBound);
  }
  return text + fmt::format("[[output]]\nname = '{0}'\nfrom = '{0}{1}'\n", name, kChainNodes - 1);
}

struct FrozenNode : testing::TestWithParam<NodeId> {
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};

  Round round_of_the_other_chain() { return cluster.status().value().nodes.back().report.round; }
};

TEST_P(FrozenNode, KeepsTheOnlyCoreFromAnotherChainForUnderAFifthOfASecond) {
  cluster.add_machines(2, {.cores = 1, .core_set = 1});
  const std::string text = "defaults = { frame = 16 }\n" + chain("a") + chain("b");
  ASSERT_TRUE(cluster.submit(parse_graph(text, "two.toml", cluster.workload().catalog), {.machines = 2}));
  world.run_for(1s);

  const Generation generation = cluster.plan().generation;
  cluster.node_process(GetParam())->pause();
  for (int look = 0; look < 10; ++look) {
    const Round before = round_of_the_other_chain();
    world.run_for(200ms);
    EXPECT_GT(round_of_the_other_chain(), before + kBound);
  }
  EXPECT_EQ(cluster.plan().generation, generation);  // A rewind would have freed the core too.
}

INSTANTIATE_TEST_SUITE_P(AnywhereInItsChain, FrozenNode, testing::Values(0, kChainNodes / 2, kChainNodes - 1));

}  // namespace
}  // namespace tidelock::sim
