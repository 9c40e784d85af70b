// A run with one log, whose head can be compared with no other.
#include <gmock/gmock.h>

#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr double kRate = 200;
constexpr std::uint64_t kLogBytesPerS = 200 * 4 * kKiB;
constexpr const char* kFeed = "name = 'g'\nnode = [{ name = 'dish', stage = 'input', frame = 4096 }]";
constexpr const char* kOutput = R"(name = 'g'
node = [{ name = 'sum', stage = 'mix', params = { seed = 1 } }]
output = [{ name = 'out', from = 'sum', frame = 4096 }])";

struct LoneHead : testing::TestWithParam<std::tuple<bool, std::uint32_t>> {  // Whether it is a feed's; the machines.
  const std::uint32_t machines = std::get<1>(GetParam());
  World world{machines, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  std::set<MachineId> set_aside;

  void SetUp() override {
    cluster.add_machines(machines, {.cores = 2});
    const char* text = std::get<0>(GetParam()) ? kFeed : kOutput;
    ASSERT_TRUE(cluster.submit(parse_graph(text, "g.toml", cluster.workload().catalog),
                               {.clock = {.rate = kRate}, .synthetic = 1, .machines = machines}));
    run_for(5s);
  }
  void TearDown() override {
    for (Computer& computer : world.computers()) computer.kill_all();
  }
  MachineId head() { return cluster.plan().logs[0].tail.head(); }
  auto& sickness(MachineId id) { return cluster.machine(cluster.plan().machines[id].name).computer().sickness; }
  void run_for(Duration time) {
    for (const Time end = world.now() + time; world.now() < end; world.run_for(100ms)) {
      for (const auto& [id, sentence] : cluster.map().stragglers) {
        if (sentence.symptom == Symptom::network) set_aside.insert(id);
      }
    }
  }
  void slow_paths_from(MachineId id, std::uint64_t bytes_per_s) {
    for (const Computer& to : world.computers()) {
      if (&to.sickness != &sickness(id)) sickness(id).path_bytes_per_second[to.index()] = bytes_per_s;
    }
  }
};

TEST_P(LoneHead, IsSetAsideIfItsNetworkIsTooSlow) {
  const MachineId slow = head();
  slow_paths_from(slow, kLogBytesPerS / 6);  // Too slow for shards too.
  run_for(12s);
  EXPECT_THAT(set_aside, testing::ElementsAre(slow));
  EXPECT_NE(head(), slow);
}

TEST_P(LoneHead, StaysThroughAStumble) {
  const MachineId slow = head();
  slow_paths_from(slow, kLogBytesPerS / 2);
  run_for(1500ms);  // What has been sent stays as slow, so it lasts twice that.
  sickness(slow) = {};
  run_for(12s);
  EXPECT_THAT(set_aside, testing::IsEmpty());
}

TEST_P(LoneHead, IsMovedOnlyOnceIfEveryNetworkIsAsSlow) {
  for (MachineId id = 0; id < machines; ++id) slow_paths_from(id, kLogBytesPerS / 2);
  run_for(60s);
  EXPECT_LE(set_aside.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(, LoneHead, testing::Combine(testing::Bool(), testing::Values(4, 6)));

}  // namespace
}  // namespace tidelock::sim
