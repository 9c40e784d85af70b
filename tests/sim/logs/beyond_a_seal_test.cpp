// Disks may have records beyond the end of a sealed epoch, which were never acknowledged.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using RecordsBeyondASeal = Histories;

// The seal has rounds copied, and then ends before them, while the copies are still on their way to a disk.
TEST_F(RecordsBeyondASeal, DoNotPassForADiskThatWasAwayDuringTheSeal) {
  cluster.add_machines(
      2, {.cores = 4, .log_tuning = {.file_bytes = 256, .write_bytes = 64}});  // So that most of the copy is queued.
  resume();
  ASSERT_TRUE(feed({0, 10}));
  world.run_for(1s);
  Drive& slow = member(kFeed, 0).computer().drive();
  SimMachine& follower = member(kFeed, 1);
  const Drive::Image before = slow.snapshot();
  const auto [process, view] = client();
  auto& feeder = process.emplace<FeedClient>(view, kFeed, 10, kMiB);
  feeder.on_acked = [](const Acked&) {};
  world.run_for(100ms);
  world.fabric().cut_one_way(follower.computer(), member(kFeed, 0).computer());
  feeder.push(Buffer(frames({10, 12}, 'a')));
  world.run_for(20ms);
  slow.hang(Drive::Hang::writes);
  feeder.push(Buffer(frames({12, 50}, 'a')));
  world.run_for(40ms);
  process.kill();
  cut_all_power();
  world.fabric().heal_all();
  start_all();
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).tail.copy.end == 50; }, world.now() + 4s));
  world.run_for(200ms);
  follower.computer().kill_all();
  follower.computer().cut_power();
  follower.computer().drive().wipe();
  follower.start();
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).tail.first == 12; }, world.now() + 4s));

  // The copies land, and the new plan does not.
  slow.hang(Drive::Hang::nothing);
  ASSERT_TRUE(feed({12, 20}, frames({12, 20}, 'b')));
  cut_all_power();
  Drive::Image after = slow.snapshot();
  const auto is_plan = [](const auto& file) { return file.first.starts_with(PlanFileName::kFolder); };
  std::erase_if(after, is_plan);
  std::ranges::copy_if(before, std::inserter(after, after.end()), is_plan);
  slow.restore(after);
  start_all();
  world.run_for(15s);
  EXPECT_THAT(names(), testing::ElementsAre("pair"));
  EXPECT_EQ(cluster.plan().fenced_at, 0U);
}

TEST_F(RecordsBeyondASeal, DoNotCountAsSavedBecauseAnEarlierEpochIsInDoubt) {
  graph = parse_graph(R"(
name = "pair"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "noise", params = { seed = 1 } }]
output = [{ name = "out", from = "dish" }])",
                      "pair.toml", cluster.workload().catalog);
  cluster.workload().round_cost = [](NodeId) { return 2ms; };
  cluster.add_machines(6);
  options.machines = 6;
  resume();
  for (std::size_t place = 0; place < 3; ++place) member(0, place).computer().cut_power();
  world.run_for(8s);
  ASSERT_EQ(log(0).tail.state, TailState::open);
  for (const std::size_t place : {1, 2}) member(0, place).computer().sickness.disk_step = 5ms;
  world.run_for(200ms);
  order(Verb::stop, "pair");
  world.run_for(3s);
  const Round end = status().logs[0].committed;
  lose_etcd();
  recover(3);
  ASSERT_TRUE(log(0).catching_up());
  ASSERT_EQ(log(0).tail.first, end);
  EXPECT_EQ(status().logs[0].committed, end);
}

}  // namespace
}  // namespace tidelock::sim
