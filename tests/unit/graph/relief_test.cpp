#include "graph/relief.hpp"

#include <gmock/gmock.h>

#include "graphs.hpp"

namespace tidelock {
namespace {

// Four feeds, each on a machine of its own, go to a node on a fifth. The sixth is idle.
struct Relieving : testing::Test {
  static constexpr double kUsual = 10e6;

  Relieving() {
    graphs::Builder builder;
    builder.mix(
        std::vector{builder.node("input"), builder.node("input"), builder.node("input"), builder.node("input")});
    graph = builder.graph();
    for (int i = 0; i < 6; ++i) {
      const double speed = i == 4 ? 10 * kUsual : kUsual;
      machines.push_back({.name = fmt::format("m{}", i),
                          .cores = 4,
                          .usable = true,
                          .host = fmt::format("host{}", i),
                          .wire = {speed, speed}});
    }
    Account account(graph, machines);
    account.add_nodes(predicament.placement);
    predicament.enough_ns = 1.1 * account.round_ns();
  }
  void slow_down(MachineId id, double share) { machines[id].wire = {share * kUsual, share * kUsual}; }
  std::optional<Relief> relief() const { return find_relief(Account(graph, machines), predicament); }

  Graph graph;
  std::vector<Candidate> machines;
  std::vector<MachineId> placement{0, 1, 2, 3, 4};
  Predicament predicament{.placement = placement,
                          .is_known = [](MachineId) { return true; },
                          .may_take = [](MachineId id) { return id != 4; }};
};

TEST_F(Relieving, NothingMovesWhileEveryMachineIsFastEnough) { EXPECT_FALSE(relief()); }

TEST_F(Relieving, OnlyTheSlowMachinesFeedMovesAndToTheIdleOne) {
  slow_down(1, 0.5);
  const Relief found = relief().value();
  EXPECT_THAT(found.placement, testing::ElementsAre(0, 5, 2, 3, 4));
  EXPECT_EQ(found.worst, 1U);
  EXPECT_NEAR(found.loss, 0.45, 0.05);
}

TEST_F(Relieving, NothingMovesIfNoOtherMachineWouldBeFaster) {
  slow_down(1, 0.5);
  slow_down(5, 0.5);
  EXPECT_FALSE(relief());
}

TEST_F(Relieving, AMachineThatHeadsAnotherMachinesFeedIsNotTakenForIdle) {
  slow_down(1, 0.5);
  predicament.heads[2] = 5;
  EXPECT_FALSE(relief());
}

TEST_F(Relieving, AFeedLeavesAMachineThatHasLostTheCoresWithWhichItsNetworkWasMeasured) {
  for (Candidate& machine : machines) machine.wire = {400e6, 400e6};
  Account account(graph, machines);
  account.add_nodes(predicament.placement);
  predicament.enough_ns = 1.1 * account.round_ns();
  machines[1].share = 0.1;
  EXPECT_THAT(relief().value().placement, testing::ElementsAre(0, 5, 2, 3, 4));
}

TEST_F(Relieving, NothingMovesForASpeedThatIsOnlyAGuess) {
  slow_down(1, 0.5);
  predicament.is_known = [](MachineId id) { return id != 1; };
  EXPECT_FALSE(relief());
}

}  // namespace
}  // namespace tidelock
