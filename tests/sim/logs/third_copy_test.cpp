// What a machine has missed of a fast run is made good at that run's pace.
#include "core/wire.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using ThirdCopy = SmallRun;

TEST_F(ThirdCopy, IsNotThrottledWhileItsLogOutgrowsIt) {
  constexpr std::size_t kBytes = 64 * kKiB;
  constexpr Round kOld = 256;  // A seal or a rewind may read later rounds, and is never throttled.
  cluster.add_machines(3);
  ASSERT_TRUE(cluster.submit(parse_graph(R"(
name = "pair"
node = [{ name = "dish", stage = "noise", params = { seed = 1 } }]
output = [{ name = "out", from = "dish", frame = 65536 }])",
                                         "pair.toml", cluster.workload().catalog),
                             {.clock = {.rate = 64}, .machines = 3}));
  world.run_for(6s);
  world.weather().lane_delay[Lane::log] = 150ms;  // So the repair, with one batch on its way, falls behind.
  std::size_t unthrottled = 0;
  world.fabric().on_delivery = [&](const Process&, const Process&, Lane lane, const Message& message) {
    if (lane != Lane::log || message.type != Fetch::kType) return;
    const auto fetch = expect<Fetch>(message);
    unthrottled += fetch.urgent && !fetch.rounds.empty() && fetch.rounds.first < kOld ? 1 : 0;
  };
  SimMachine& emptied = member(0, 2);
  emptied.computer().cut_power();
  emptied.computer().drive().wipe();
  emptied.start();
  const Round before = status().logs[0].committed;
  world.run_for(4s);
  const std::size_t batches = (status().logs[0].committed - before) * kBytes / kLogBatchBytes;
  ASSERT_GE(batches, 12U);
  EXPECT_GE(unthrottled, batches / 3);
  EXPECT_LE(unthrottled, batches);
}

}  // namespace
}  // namespace tidelock::sim
