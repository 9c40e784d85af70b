// A corner turn of thin, deep links, where nodes take rounds in batches and trunks gather their messages.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr NodeId kWidth = 18;  // Sources, and then as many sinks.
constexpr std::uint32_t kMachines = kWidth;
constexpr Round kDelay = 200;

// Every word that it writes is its round, counted from 1. It checks its inputs, and that it has missed no round.
class Counter final : public Stage {
 public:
  explicit Counter(const Setup& setup) : crash_in_(setup.get("crash_in")) {}

  void step(const Step& step) override {
    ASSERT_EQ(step.round, next_);
    ASSERT_LE(step.rounds, kMostRounds);
    for (std::size_t i = 0; i < step.rounds; ++i, ++next_) {
      if (next_ == crash_in_) throw std::runtime_error("a bug");
      for (const InputFrame& input : step.inputs) {
        const auto words = input.later(i).as<std::uint32_t>();
        const Round sent = next_ + 1 - std::min(next_ + 1, kDelay);
        ASSERT_TRUE(words.front() == sent && words.back() == sent) << "round " << next_;
      }
      for (const PortFrame& port : step.ports) std::ranges::fill(port.later(i).as<std::uint32_t>(), next_ + 1);
    }
  }
  void state(State& state) override { state(next_); }

  static constexpr std::size_t kMostRounds = 37;

 private:
  Round crash_in_;
  Round next_ = 0;
};

// Rings of two sizes wrap in different rounds.
std::string corner_turn(Round crash_in) {
  std::string text = fmt::format("name = 'turn'\ndefaults = {{ frame = 12, delay = {} }}\n", kDelay);
  for (NodeId node = 0; node < 2 * kWidth; ++node) {
    text += fmt::format("[[node]]\nname = 'n{}'\nstage = 'counter'\nmachine = 'm{}'\n", node, node % kMachines);
    text += fmt::format("params.crash_in = {}\n", node == kWidth ? crash_in : kForever);
    if (node < kWidth) continue;
    for (NodeId from = 0; from < kWidth; ++from) {
      text += fmt::format("[[link]]\nfrom = 'n{}'\nto = 'n{}'\nbound = {}\n", from, node, 2 * kDelay + from % 2 * 31);
    }
  }
  for (NodeId sink = kWidth; sink < 2 * kWidth; ++sink)
    text += fmt::format("[[output]]\nname = 'o{0}'\nfrom = 'n{0}'\n", sink);
  return text;
}

struct Gathering : testing::Test {
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};

  void start(RunOptions options, Round crash_in = kForever) {
    cluster.workload().catalog.add(
        {{.name = "counter", .params = {{"crash_in"}}, .make = make<Counter>, .most_rounds = Counter::kMostRounds}},
        false);
    cluster.add_machines(options.machines = kMachines, {.cores = 8});
    cluster.submit(parse_graph(corner_turn(crash_in), "turn.toml", cluster.workload().catalog), options);
  }
  bool ends_as(RunState state) {
    return world.run_until([&] { return cluster.plan().state == state; }, world.now() + 30s);
  }
};

TEST_F(Gathering, StepsEndAtCutsSoRewindsFindTheRightState) {
  start({.rounds = 60'001, .clock = {.rate = 20'000}});
  for (const NodeId victim : {NodeId{1}, kWidth + 2, kWidth + 3}) {
    world.run_for(800ms);
    const Round cut = cluster.plan().cuts[0];
    cluster.node_process(victim)->kill();
    world.run_for(100ms);
    EXPECT_GT(cluster.plan().cuts[0], cut);
  }
  EXPECT_TRUE(ends_as(RunState::done));
}

// The sources are slow, so their frames trickle out.
TEST_F(Gathering, FramesComeInBatchesAndTheGraphKeepsUp) {
  cluster.workload().round_cost = [&](NodeId node) {
    return node < kWidth ? 200us + world.random().between(0us, 4us) : Duration(1us);
  };
  int turns = 0;
  cluster.workload().on_turn = [&](NodeId node, const Assignment&, Round) { turns += node == kWidth ? 1 : 0; };
  start({.rounds = 10'000, .clock = {Pacing::greedy}});
  const Time began = world.now();
  ASSERT_TRUE(ends_as(RunState::done));
  EXPECT_LT(world.now() - began, 2500ms);
  EXPECT_LT(turns, (world.now() - began) / 1500us);
}

TEST_F(Gathering, AStageThatCrashesInTheMidstOfAStepIsKnownByItsRound) {
  start({}, 5003);
  ASSERT_TRUE(ends_as(RunState::failed));
  EXPECT_THAT(cluster.plan().failure, testing::HasSubstr("in round 5003"));
}

}  // namespace
}  // namespace tidelock::sim
