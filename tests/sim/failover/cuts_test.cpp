// How far back a rewind goes.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr NodeId kHops = 40;
constexpr Round kDelay = 128;
constexpr Round kRate = 2000;  // So a cut takes 2.6 s to cross the chain.

std::string deep_chain() {
  std::string text = fmt::format("name = 'deep'\ndefaults = {{ frame = 16, delay = {}, bound = 256 }}\n", kDelay);
  text += fmt::format("output = [{{ name = 'out', from = 'n{}' }}]\n", kHops);
  text += "[[node]]\nname = 'n0'\nstage = 'noise'\nparams = { seed = 1 }\n";
  for (NodeId node = 1; node <= kHops; ++node) {
    text += fmt::format("[[node]]\nname = 'n{0}'\nstage = 'mix'\nparams = {{ seed = {0} }}\n", node);
    text += fmt::format("[[link]]\nfrom = 'n{}'\nto = 'n{}'\n", node - 1, node);
  }
  return text;
}

TEST(Cuts, TheEndOfADeepGraphIsNeverFarBeyondACheckpoint) {
  World world{1, Weather{}};
  const Narrator narrator{world, false};
  SimCluster cluster{world};
  cluster.add_machines(4);
  Round reached = 0;
  cluster.workload().on_turn = [&](NodeId node, const Assignment&, Round round) {
    if (node == kHops) reached = round;
  };
  const Graph graph = parse_graph(deep_chain(), "deep.toml", cluster.workload().catalog);
  ASSERT_TRUE(cluster.submit(graph, {.clock = {.rate = kRate}, .machines = 4}));

  for (NodeId victim = 0; victim < 12; ++victim) {
    world.run_for(4s + victim * 230ms);
    const Round before = reached;
    const Generation generation = cluster.plan().generation;
    cluster.node_process(victim)->kill();
    while (cluster.plan().generation == generation) world.run_for(1ms);
    const Round restart = cluster.plan().cuts[0] + kHops * kDelay;
    EXPECT_GT(restart + kRate / 2, before) << "kill " << victim;
  }
}

}  // namespace
}  // namespace tidelock::sim
