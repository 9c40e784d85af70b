// A seal may end an output short of records that two disks have, if its head had not heard of them.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using RecalledOutput = Histories;

TEST_F(RecalledOutput, RecordsThatWereNeverSavedDoNotCountInAFailureLongAfterARecovery) {
  graph = parse_graph(R"(
name = "pair"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "input" }, { name = "hiss", stage = "noise", params = { seed = 1 } }]
output = [{ name = "out", from = "hiss" }, { name = "raw", from = "dish" }])",
                      "pair.toml", cluster.workload().catalog);
  cluster.add_machines(5);
  options = {.rounds = 200, .clock = {.rate = 20}, .machines = 5};
  resume();
  options.rounds = 100;
  resume();
  world.run_for(6s);
  ASSERT_EQ(status().logs[kOutput].committed, 100);

  cut_all_power();
  const LogFileName stray{.log = kOutput, .epoch = make_epoch(0, 7), .first = 100};
  const RecordFormat format(cluster.plan().run, kOutput, stray.epoch, kFrameBytes);
  const Buffer records = format.make(100, Buffer(frames({100, 150}, 'x')).view(), 100);
  for (SimMachine& each : cluster.machines())
    each.computer().drive().plant(stray.path(cluster.plan().run), records.text());
  restart_with({}, all());
  recover(5);
  ASSERT_EQ(status().logs[kOutput].committed, 100);

  for (const std::size_t place : {0, 1}) member(kOutput, place).computer().cut_power();
  world.run_for(5s);
  leave_on(all());
  EXPECT_EQ(status().logs[kOutput].committed, 100);
  EXPECT_EQ(read(kOutput).size(), 100 * kFrameBytes);
}

}  // namespace
}  // namespace tidelock::sim
