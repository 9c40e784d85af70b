// A guest whose machines vanish, beside a recording that must not notice.
#include "client/guest_planner.hpp"
#include "cluster/sim_source.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using Guests = SmallRun;

// They may only be cut off, so the output has no ceiling while they could read on.
TEST_F(Guests, AnOutputCatchesUpThoughItsMachinesVanishWithTheInputNode) {
  constexpr Round kRate = 20;
  cluster.workload().run_source = [](const SourceJob&, SimSource& source) {
    source.print([] { return Buffer(std::string(kFrameBytes, 'x')); });
  };
  const auto parse = [&](const char* text) { return parse_graph(text, "g.toml", cluster.workload().catalog); };
  const Graph sky =
      parse("name = 'sky'\nnode = [{ name = 'dish', stage = 'input', frame = 16, source = '{from}', machine = 'm0' }]");
  const Graph follower = parse(R"(
defaults = { frame = 16 }
node = [{ name = "dish", stage = "input", machine = "m12" }]
output = [{ name = "out", from = "dish" }])");
  cluster.add_machines(10);
  const RunId host =
      cluster.submit(sky, {.clock = {.rate = kRate}, .machines = 10, .sources = sky.sources}).value().run;
  world.run_for(2s);
  cluster.add_machines(12);
  world.run_for(2s);
  const auto plan_of = [&](RunId run) -> const Plan& { return cluster.map().runs.at(run); };
  RunOptions options{.clock = {.rate = kRate}};
  options.guest = plan_guest(follower, plan_of(host), sky);
  const RunId guest = cluster.submit(follower, options, 60s, "guest").value().run;
  world.run_for(10s);

  // Only machines that hold none of the feed go, so the recording has no reason of its own for a new epoch.
  std::vector<MachineId> holders = plan_of(guest).logs[kOutput].tail.ensemble.machines();
  std::erase_if(holders, [&](MachineId id) { return plan_of(host).logs[kFeed].tail.ensemble.includes(id); });
  ASSERT_GE(holders.size(), 2);
  ASSERT_EQ(holders[0], plan_of(guest).placement[0]);
  const Epoch before = plan_of(guest).logs[kOutput].tail.epoch;
  for (const MachineId id : {holders[0], holders[1]})
    cluster.machine(cluster.map().machines[id].name).computer().cut_power();
  ASSERT_TRUE(world.run_until([&] { return plan_of(guest).logs[kOutput].tail.epoch != before; }, world.now() + 60s));
  bool was_sealed = false;
  const auto has_caught_up = [&] {
    was_sealed |= plan_of(host).logs[kFeed].tail.state != TailState::open;
    return !plan_of(guest).logs[kOutput].catching_up();
  };
  EXPECT_FALSE(has_caught_up());
  EXPECT_TRUE(world.run_until(has_caught_up, world.now() + 30s));
  EXPECT_FALSE(was_sealed);
}

}  // namespace
}  // namespace tidelock::sim
