// A corner turn whose links hold two seconds, with a feed and an engine on each machine.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "agent/cell/wiring.hpp"
#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr double kRate = 1000;
constexpr Round kDelay = 2048;

std::string corner_turn(std::uint32_t width, int frame_bytes) {
  std::string text = fmt::format("name = 'turn'\ndefaults = {{ frame = {}, delay = {}, bound = {} }}\n", frame_bytes,
                                 kDelay, 2 * kDelay);
  constexpr const char* kMix = "stage = 'mix'\nparams.seed = 1";
  text += fmt::format("[[node]]\nname = 'sum'\nmachine = 'm1'\n{}\n", kMix);
  for (std::uint32_t i = 0; i < width; ++i) {
    text += fmt::format("[[node]]\nname = 'feed{0}'\nmachine = 'm{0}'\nstage = 'input'\n", i);
    text += fmt::format("[[node]]\nname = 'engine{0}'\nmachine = 'm{0}'\n{1}\n", i, kMix);
    text += fmt::format("[[link]]\nfrom = 'engine{}'\nto = 'sum'\n", i);
    for (std::uint32_t j = 0; j < width; ++j) text += fmt::format("[[link]]\nfrom = 'feed{}'\nto = 'engine{}'\n", i, j);
  }
  return text + "[[output]]\nname = 'out'\nfrom = 'sum'\n";
}

// m0 starts first, and so coordinates. m1 has the output.
struct Array {
  explicit Array(std::uint32_t width, RunOptions options = {.clock = {.rate = kRate}}, const LogTuning& tuning = {},
                 int frame_bytes = 4)
      : graph(parse_graph(corner_turn(width, frame_bytes), "turn.toml", cluster.workload().catalog)) {
    cluster.workload().round_cost = [](NodeId) { return 400us; };
    cluster.workload().on_turn = [this](NodeId node, const Assignment&, Round round) {
      if (node != 0 || round <= made) return;
      made = round;
      longest_gap = std::max(longest_gap, world.now() - std::exchange(made_at, world.now()));
    };
    world.fabric().on_delivery = [this](const Process&, const Process&, Lane lane, const Message& message) {
      ++messages[lane];
      if (lane == Lane::log && message.type == Fetch::kType && decode<Fetch>(message.head).shard != kWhole)
        ++shards_fetched;
    };
    cluster.add_machines(1, {.cores = 4, .log_tuning = tuning});
    world.run_for(100ms);
    cluster.add_machines(width - 1, {.cores = 4, .log_tuning = tuning});
    options.synthetic = 1;
    options.machines = width;
    EXPECT_TRUE(cluster.submit(graph, options));
    run_for(3s);
    longest_gap = {};
  }
  Computer& computer(std::size_t index) { return cluster.machines()[index].computer(); }
  void run_for(Duration time) {
    messages.clear();
    world.run_for(time);
  }
  Duration time_to_rewind() {
    const Time began = world.now();
    world.run_until([&] { return cluster.plan().generation > 1; }, began + 10s);
    return world.now() - began;
  }
  double share_centred() {
    const std::vector<LinkStatus> links = cluster.status().value().links;
    const auto is_centred = [](const LinkStatus& link) {
      return link.occupancy >= kDelay / 2 && link.occupancy <= 3 * kDelay / 2;
    };
    return static_cast<double>(std::ranges::count_if(links, is_centred)) / static_cast<double>(links.size());
  }
  double share_stalled_over(Duration time) {
    double ticks = 0;
    double stalled = 0;
    for (const double sign : {-1, 1}) {
      if (sign > 0) run_for(time);
      const Status status = cluster.status().value();
      for (const NodeStatus& node : status.nodes) {
        ticks += sign * static_cast<double>(node.report.ticks);
        stalled += sign * static_cast<double>(node.report.stalled_ticks);
      }
    }
    return stalled / ticks;
  }

  std::map<Lane, int> messages;  // In the last run_for().
  int shards_fetched = 0;
  Round made = 0;
  Time made_at{};
  Duration longest_gap{};
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Graph graph;
};

TEST(DeepLinks, AMachineSendsHardlyMoreAmongThreeTimesAsMany) {
  const auto messages_of = [](int width) {
    Array array(width);
    array.run_for(2s);
    return (array.messages[Lane::frames] + array.messages[Lane::echo]) / 2 / width;
  };
  const int few = messages_of(12);
  EXPECT_LT(few, 200);
  EXPECT_LT(messages_of(36), few + 100);
}

TEST(DeepLinks, StumblesAreHiddenAndMoveNothingAndTheLinksRefill) {
  Array array(14);
  for (const std::size_t victim : {5, 0, 9, 5}) {
    array.computer(victim).pause_all();
    array.run_for(700ms);
    array.computer(victim).resume_all();
    array.run_for(300ms);
  }
  array.run_for(1s);
  EXPECT_EQ(array.cluster.plan().generation, 1U);
  EXPECT_LT(array.longest_gap / 1ms, 50);
  EXPECT_EQ(array.share_centred(), 1);
  EXPECT_LT(array.share_stalled_over(2s), 0.02);
}

TEST(DeepLinks, AFrozenMachineIsReplacedBeforeTheyRunDryAtAnySize) {
  for (const std::uint32_t width : {10, 30}) {
    Array array(width);
    array.computer(4).pause_all();
    EXPECT_LT(array.time_to_rewind() / 1ms, 1200);
  }
}

TEST(DeepLinks, NothingHidesTheMachineOfTheOutputSoItsWatchersAreHeededAtOnce) {
  Array array(20);
  array.computer(1).pause_all();
  EXPECT_LT(array.time_to_rewind() / 1ms, 200);
}

TEST(DeepLinks, APairThatSharesOnlyAnUnwatchedTrunkIsFoundToBeCutOff) {
  Array array(30);
  const Plan& plan = array.cluster.plan();
  const auto is_tied_to = [&](MachineId one, MachineId other) {
    const auto joins = [&](const LogLayout& log) {
      return log.tail.head() == one && log.tail.ensemble.includes(other);
    };
    const Wiring wiring(array.graph, cut_shape(array.graph), plan, one);
    return std::ranges::count(wiring.relay.watchers, other) > 0 || std::ranges::any_of(plan.logs, joins);
  };
  const MachineId one = 5;
  MachineId other = 29;
  while (is_tied_to(one, other) || is_tied_to(other, one)) --other;
  ASSERT_GT(other, one);
  array.world.fabric().cut(array.cluster.machine(plan.machines[one].name).computer(),
                           array.cluster.machine(plan.machines[other].name).computer());
  EXPECT_LT(array.time_to_rewind() / 1ms, 4000);
  const Round before = array.made;
  array.run_for(3s);
  EXPECT_GT(array.made, before + 2500);
}

TEST(DeepLinks, FlatOutTheClocksKeepNearTheSlowestNodesSpeedAndTheLastFramesArrive) {
  Array array(12, {.rounds = 30'001});
  const Round before = array.made;
  array.run_for(6s);
  EXPECT_GT(array.made - before, 6 * 2250U);
  EXPECT_GT(array.share_centred(), 0.9);
  EXPECT_TRUE(
      array.world.run_until([&] { return array.cluster.plan().state == RunState::done; }, array.world.now() + 5s));
}

TEST(DeepLinks, ARewindReadsItsFeedsFromMemory) {
  Array array(10, {.clock = {.rate = kRate}}, {.memory_bytes = 200 * kKiB});
  array.run_for(6s);
  array.cluster.node_process(2)->kill();
  array.run_for(5s);
  EXPECT_EQ(array.cluster.plan().generation, 2U);
  EXPECT_EQ(array.shards_fetched, 0);
}

TEST(DeepLinks, ARunThatIsBehindReadsItsFeedsFromMemoryOnlyWhileThereIsAnyToSpare) {
  const auto shards_fetched = [](bool (*has_spare_memory)()) {
    Array array(5, {.clock = {.rate = 5000}}, {.memory_bytes = 256 * kKiB, .has_spare_memory = has_spare_memory}, 256);
    array.run_for(4s);
    return array.shards_fetched;
  };
  EXPECT_EQ(shards_fetched([] { return true; }), 0);
  EXPECT_GT(shards_fetched([] { return false; }), 0);
}

}  // namespace
}  // namespace tidelock::sim
