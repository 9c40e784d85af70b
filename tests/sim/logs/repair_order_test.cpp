// What is mended first, and what it costs to have much to mend.
#include <ctime>

#include "core/wire.hpp"
#include "log/service.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

// The parameter is how many of a segment's three disks are emptied.
struct Repair : SmallRun, testing::WithParamInterface<std::size_t> {};

TEST_P(Repair, IsThrottledUnlessOnlyOneCopyIsLeft) {
  constexpr const char* kWide = R"(
name = "pair"
defaults = { frame = 65536 }
node = [{ name = "dish", stage = "noise", params = { seed = 1 } }]
output = [{ name = "out", from = "dish" }])";
  cluster.add_machines(3);
  ASSERT_TRUE(cluster.submit(parse_graph(kWide, "pair.toml", cluster.workload().catalog),
                             {.rounds = 320, .clock = {Pacing::greedy}, .machines = 3}));
  world.run_for(5s);
  ASSERT_EQ(cluster.plan().state, RunState::done);
  world.weather().bytes_per_second = 10 * kMiB;
  std::size_t unthrottled = 0;
  world.fabric().on_delivery = [&](const Process&, const Process&, Lane lane, const Message& message) {
    if (lane == Lane::log && message.type == Fetch::kType) unthrottled += expect<Fetch>(message).urgent ? 1 : 0;
  };
  cut_all_power();
  for (std::size_t i = 0; i < GetParam(); ++i) cluster.machines()[i].computer().drive().wipe();
  start_all();
  world.run_for(20s);
  EXPECT_THAT(status().problems, testing::IsEmpty());
  // A second copy takes 20 batches.
  EXPECT_TRUE(GetParam() == 1 ? unthrottled == 0 : unthrottled >= 15) << unthrottled;
}
INSTANTIATE_TEST_SUITE_P(Emptied, Repair, testing::Values(1, 2));

// The processor's time for a moment in which every log waits for its last rounds, and nobody has them.
double cost_of_sealing(LogId logs) {
  constexpr Round kSegments = 20;
  World world{1, Weather{}};
  Process& agent = world.add_computer("m0").spawn("agent");
  Directory directory{.run = 1, .machines = {{.address = agent.address(), .incarnation = 1, .up = true}, {}}};
  LogLayout layout{.is_feed = true, .frame_bytes = 16};
  for (Round round = 0; round < kSegments; ++round) layout.sealed.push_back({round, {round, round}, {{0}, {1}}});
  layout.tail = {.epoch = kSegments, .ensemble = {{{0}, {1}}}, .state = TailState::copying, .copy = {0, 1}};
  directory.logs.assign(logs, layout);
  agent.emplace<LogService>(LogHost{{agent.loop(), agent.network(), directory, 0}, agent.disk(), 1, {}, [] {}});
  const std::clock_t began = std::clock();
  world.run_for(50ms);
  const auto cost = static_cast<double>(std::clock() - began);
  agent.kill();
  return cost;
}

TEST(ManyLogs, CostNoMoreEachToMendThanAFew) {
  const double few = cost_of_sealing(16);
  const double many = cost_of_sealing(512);
  EXPECT_LT(many, 8 * 32 * few);  // If each log's repair leads to a pass over all, it is 32 times 32, and more.
}

}  // namespace
}  // namespace tidelock::sim
