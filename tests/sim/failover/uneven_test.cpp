// Eighteen feeds on 21 machines whose networks are all as fast, and full.
#include <gmock/gmock.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr std::uint32_t kFeeds = 18;
constexpr std::uint32_t kMachines = 21;
constexpr double kRate = 100;
constexpr std::uint32_t kFrameBytes = 4608;

std::string correlator() {
  std::string text =
      fmt::format("name = 'c'\ndefaults = {{ frame = {}, delay = 150, bound = 300 }}\n", kFrameBytes / kFeeds);
  constexpr const char* kMix = "stage = 'mix'\nparams.seed = 1";
  text += fmt::format("[[node]]\nname = 'sum'\n{}\n", kMix);
  for (std::uint32_t i = 0; i < kFeeds; ++i) {
    text += fmt::format("[[node]]\nname = 'feed{}'\nstage = 'input'\n", i);
    text += fmt::format("[[node]]\nname = 'filter{}'\n{}\n", i, kMix);
    text += fmt::format("[[node]]\nname = 'engine{}'\n{}\n", i, kMix);
    text += fmt::format("[[link]]\nfrom = 'feed{0}'\nto = 'filter{0}'\nframe = {1}\ndelay = 16\nbound = 32\n", i,
                        kFrameBytes);
    text += fmt::format("[[link]]\nfrom = 'engine{}'\nto = 'sum'\nframe = 4\n", i);
    for (std::uint32_t j = 0; j < kFeeds; ++j)
      text += fmt::format("[[link]]\nfrom = 'filter{}'\nto = 'engine{}'\n", i, j);
  }
  return text + "[[output]]\nname = 'out'\nfrom = 'sum'\nframe = 4\n";
}

struct FullNetworks : testing::TestWithParam<std::uint64_t> {
  World world{GetParam(), Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  double needed_bytes_per_s = 0;  // By the busiest machine, in and out together.
  std::set<std::string> called_down;

  // m0 only coordinates.
  void SetUp() override {
    cluster.workload().round_cost = [](NodeId) { return 100us; };
    cluster.add_machines(1, {.cores = 0});
    world.run_for(100ms);
    for (std::size_t index = 0; index < kMachines; ++index) {
      cluster.add_machines(1, {.cores = 4, .rack = fmt::format("r{}", index / 3)});
    }
  }
  void start(double rate = kRate) {
    ASSERT_TRUE(cluster.submit(parse_graph(correlator(), "c.toml", cluster.workload().catalog),
                               {.clock = {.rate = rate}, .synthetic = 1, .machines = kMachines + 1}));
    world.run_for(6s);
    std::map<const Computer*, double> bytes;
    world.fabric().on_delivery = [&](const Process& from, const Process& to, Lane, const Message& message) {
      if (&from.computer() == &to.computer()) return;
      for (const Process* end : {&from, &to})
        bytes[&end->computer()] += static_cast<double>(message.head.size() + message.body.size());
    };
    world.run_for(2s);
    world.fabric().on_delivery = nullptr;
    for (std::size_t index = 0; index < kMachines; ++index)
      needed_bytes_per_s = std::max(needed_bytes_per_s, bytes[&computer(index)] / 2);
  }
  Computer& computer(std::size_t index) { return cluster.machines()[1 + index].computer(); }
  void cap(std::size_t index, double share) {
    computer(index).sickness.card_bytes_per_second = static_cast<std::uint64_t>(share * needed_bytes_per_s);
  }
  void cap_all(double share) {
    for (std::size_t index = 0; index < kMachines; ++index) cap(index, share);
  }
  void run_for(Duration time) {
    for (const Time end = world.now() + time; world.now() < end;) {
      world.run_for(50ms);
      for (const Machine& machine : cluster.map().machines) {
        if (!machine.up && cluster.machine(machine.name).computer().powered()) called_down.insert(machine.name);
      }
    }
  }
};

TEST_P(FullNetworks, TheLossOfARackCostsNoOtherMachineItsWork) {
  start();
  cap_all(1 / 0.6);
  run_for(4s);
  for (std::size_t index = 0; index < 3; ++index) computer(index).cut_power();
  run_for(1500ms);  // Each of the three may be missed in a step of its own.
  const std::vector<MachineId> placement = cluster.plan().placement;
  const Generation generation = cluster.plan().generation;
  for (const MachineId id : placement)
    ASSERT_TRUE(cluster.machine(cluster.plan().machines[id].name).computer().powered());
  run_for(13500ms);
  EXPECT_THAT(called_down, testing::IsEmpty());
  EXPECT_THAT(cluster.map().stragglers, testing::IsEmpty());
  EXPECT_EQ(cluster.plan().generation, generation);
}

TEST_P(FullNetworks, UnderOverloadNothingMovesAndStatusSaysHowMuchIsMissing) {
  start();
  cap_all(0.7);
  run_for(10s);
  const Status status = cluster.status().value();
  EXPECT_TRUE(status.overloaded);
  EXPECT_NEAR(status.missing_capacity, 0.3, 0.1);
  ASSERT_NE(status.fullest_machine(), nullptr);
  EXPECT_LT(status.fullest_machine()->headroom(), 0.1);
  EXPECT_EQ(cluster.plan().generation, 1U);
  EXPECT_THAT(called_down, testing::IsEmpty());
}

TEST_P(FullNetworks, ALongOverloadIsNotBlamedOnTheCoordinator) {
  start();
  const Incarnation coordinator = cluster.map().coordinator.incarnation;
  cap_all(0.5);
  for (const Time end = world.now() + 12s; world.now() < end; run_for(50ms))
    ASSERT_EQ(cluster.map().coordinator.incarnation, coordinator) << "at " << to_seconds(world.now());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullNetworks, testing::Values(1));

}  // namespace
}  // namespace tidelock::sim
