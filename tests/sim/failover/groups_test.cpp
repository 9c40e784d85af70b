// Groups of machines that lose each other, as when the link between two switches fails, and all reach the coordinator.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/sim_cluster.hpp"
#include "cluster/sim_source.hpp"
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
  void begin(bool has_feed) {
    const auto machines = static_cast<std::uint32_t>(sides.size());
    cluster.add_machines(1);
    world.run_for(100ms);
    cluster.add_machines(machines - 1);
    std::string text = "name = 'chain'\ndefaults = { frame = 16 }\n";
    for (std::uint32_t i = 0; i < machines; ++i) {
      text += fmt::format("[[node]]\nname = 'n{0}'\nstage = '{1}'\nparams = {{ seed = 1 }}\nmachine = 'm{0}'\n", i,
                          i == 0 ? "noise" : "mix");
      if (has_feed && i + 2 >= machines) {
        text += fmt::format("[[node]]\nname = 'f{0}'\nstage = 'input'\nsource = '{{from}}'\nmachine = 'm{0}'\n", i);
        text += fmt::format("[[link]]\nfrom = 'f{0}'\nto = 'n{0}'\n", i);
      }
      if (i > 0) text += fmt::format("[[link]]\nfrom = 'n{}'\nto = 'n{}'\n", i - 1, i);
    }
    text += fmt::format("[[output]]\nname = 'out'\nfrom = 'n{}'\n", machines - 1);
    const Graph graph = parse_graph(text, "chain.toml", cluster.workload().catalog);
    cluster.workload().run_source = [this](const SourceJob& job, SimSource& source) {
      source.print([this, next = std::stoull(job.command)]() mutable {
        const Round due = std::max<Round>(next, world.now() / 10ms + 100);
        return Buffer(std::string(16 * (due - std::exchange(next, due)), 'x'));
      });
    };
    ASSERT_TRUE(cluster.submit(
        graph,
        {.clock = {.rate = 100}, .retain = has_feed ? 100 : kForever, .machines = machines, .sources = graph.sources}));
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
  void expect_a_way_round() {
    part();
    world.run_for(40s);
    const Generation generation = cluster.plan().generation;
    world.run_for(10s);
    const Status status = cluster.status().value();
    EXPECT_GT(status.progress() + 100, status.scheduled) << to_text(status);
    EXPECT_GT(status.checkpoint + 1000, status.scheduled);
    EXPECT_EQ(cluster.plan().generation, generation);

    world.fabric().heal_all();
    world.run_for(6s);
    EXPECT_TRUE(std::ranges::all_of(cluster.plan().machines, &Machine::up));
  }
};

TEST_P(Groups, ThatLoseEachOtherAreRoutedRound) {
  begin(false);
  expect_a_way_round();
}

// Neither group has enough of the input, nor of the checkpoint that stands in for what was trimmed. Bug: 1405
TEST_P(Groups, ThatShareInputAndCheckpointsAreRoutedRound) {
  begin(true);
  world.run_for(5s);
  expect_a_way_round();
  world.run_for(60s);
  EXPECT_THAT(cluster.status().value().problems, testing::Each(testing::Not(testing::HasSubstr("cut off"))));
}

struct TwoGroups : Groups {};

// Bug: 1679
TEST_P(TwoGroups, TheOneThatWasSetAsideTakesOverFromOneThatDwindles) {
  begin(true);
  part();
  world.run_for(40s);
  const Ensemble ensemble = cluster.plan().logs[0].tail.ensemble;
  const auto side_of = [&](MachineId id) { return sides.at(std::stoul(cluster.plan().machines[id].name.substr(1))); };
  const char at_work = side_of(std::ranges::max(ensemble.machines(), {}, side_of));
  for (std::size_t i = sides.find(at_work) + 1; i < sides.size(); ++i) {
    if (sides[i] != at_work) continue;
    cluster.machines()[i].computer().cut_power();
    if (sides.size() > 7) world.run_for(20s);  // More than two at once would lose input.
  }
  world.run_for(40s);
  const Generation generation = cluster.plan().generation;
  world.run_for(10s);
  const Status status = cluster.status().value();
  EXPECT_GT(status.progress() + 100, status.scheduled) << to_text(status);
  EXPECT_EQ(cluster.plan().generation, generation);
}

INSTANTIATE_TEST_SUITE_P(Failover, TwoGroups,
                         testing::Combine(testing::Values(".ababab", ".aaabbb", ".ababababab"), testing::Values(1, 2)));

INSTANTIATE_TEST_SUITE_P(Failover, Groups,
                         testing::Combine(testing::Values("...abab", ".ababab", ".ababababab", ".aaaaabbbbb",
                                                          ".abcabcabc", "....abababab", ".abababababababababababab"),
                                          testing::Values(1, 2)));

}  // namespace
}  // namespace tidelock::sim
