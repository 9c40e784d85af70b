#include "coordinator/nodes/placer.hpp"

#include <gmock/gmock.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"

namespace tidelock::sim {
namespace {

TEST(Placer, GivesNoAnswerThatWasForOtherMachines) {
  World world(1, Weather{});
  SimCluster cluster(world);
  constexpr const char* kGraph = "node = [{ name = 'dish', stage = 'input', frame = 16, machine = 'b' }]";
  Placer placer(world.add_computer("a").spawn("agent").loop(),
                std::make_shared<Graph>(parse_graph(kGraph, "g.toml", cluster.workload().catalog)));
  const Candidate a{.name = "a", .usable = true};
  const Candidate b{.name = "b", .usable = true};
  const auto answer_for = [&](const std::vector<Candidate>& machines) {
    if (auto answer = placer.ask({}, machines)) return answer;
    world.run_for(1s);
    return placer.ask({}, machines);
  };
  EXPECT_THAT(answer_for({a, b}), testing::Optional(testing::ElementsAre(1)));
  EXPECT_THAT(answer_for({b, a}), testing::Optional(testing::ElementsAre(0)));
}

}  // namespace
}  // namespace tidelock::sim
