// What agents report of their machines, when one of them is slow.
#include "core/wire.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct Measuring : SmallRun {
  static constexpr double kSlowBytesPerS = 1e6;
  std::map<std::string, std::vector<Measured>> reported;
  std::map<std::string, double> bytes_to;  // From other computers.

  Measuring() {
    world.fabric().on_delivery = [this](const Process& from, const Process& to, Lane lane, const Message& message) {
      if (&from.computer() != &to.computer())
        bytes_to[to.computer().name()] += static_cast<double>(message.head.size() + message.body.size());
      if (lane == Lane::control && message.type == Report::kType && from.name() == "agent")
        reported[from.computer().name()].push_back(expect<Report>(message).measured);
    };
  }
  // Every machine sends 0.5 MB/s to every other, and its snapshots to some.
  void exchange(std::uint32_t machines) {
    for (std::uint32_t added = 0; added < machines; ++added, world.run_for(100ms))
      cluster.add_machines(1, {.cores = 4});
    std::string text = "name = 'mesh'\nrate = 250\ndefaults = { frame = 2000, delay = 500, bound = 1000 }\n";
    for (std::uint32_t from = 0; from < machines; ++from) {
      text += fmt::format("[[node]]\nname = 'n{0}'\nstage = 'mix'\nparams.seed = 2\nmachine = 'm{0}'\n", from);
      for (std::uint32_t to = 0; to < machines; ++to) {
        if (to != from) text += fmt::format("[[link]]\nfrom = 'n{}'\nto = 'n{}'\n", from, to);
      }
    }
    text += "[[output]]\nname = 'out'\nfrom = 'n0'\nframe = 16\n";
    RunOptions options{.machines = machines};
    options.clock.rate = 250;
    ASSERT_TRUE(cluster.submit(parse_graph(text, "mesh.toml", cluster.workload().catalog), options));
    world.run_for(5s);
  }
  void start_large_cluster(std::uint32_t machines) {
    for (HostId host = 1; host <= machines; ++host) {
      AgentConfig config{.cores = 4};
      config.host = host;
      config.tries_speed = true;
      cluster.add_machines(1, config);
      cluster.machines().back().computer().sickness.card_bytes_per_second = (host == 6 ? 10 : 60) * kSlowBytesPerS;
    }
    ASSERT_TRUE(cluster.submit(parse_graph(kGraph, "pair.toml", cluster.workload().catalog), {.machines = machines}));
    ASSERT_TRUE(world.run_until([&] { return cluster.plan().has_started(); }, world.now() + 5s));
  }
  Delivery out_of(const std::string& machine) { return reported[machine].back().bytes_out; }
  // The last that it reported, or 0.
  double limit_of(const std::string& machine, Delivery Measured::*resource) {
    const auto is_limit = [&](const Measured& each) { return !(each.*resource).is_floor; };
    const auto found = std::find_if(reported[machine].rbegin(), reported[machine].rend(), is_limit);
    return found != reported[machine].rend() ? (*found.*resource).limit : 0;
  }
};

TEST_F(Measuring, MachinesThatKeepUpReportWhatTheyUseAndNoLimit) {
  exchange(5);
  reported.clear();
  bytes_to.clear();
  world.run_for(10s);
  double sum = 0;
  for (const Measured& each : reported["m2"]) sum += each.bytes_in.used;
  EXPECT_NEAR(sum / static_cast<double>(reported["m2"].size()), bytes_to["m2"] / 10, bytes_to["m2"] / 100);
  const Measured last = reported["m2"].back();
  EXPECT_GT(last.bytes_out.used, 1.5e6);
  EXPECT_TRUE(last.bytes_in.is_floor);
  EXPECT_TRUE(last.bytes_out.is_floor);
  EXPECT_EQ(last.cores.limit, 4);
}

TEST_F(Measuring, OnlyTheSlowMachineHasALimit) {
  exchange(5);
  reported.clear();
  cluster.machine("m2").computer().sickness.card_bytes_per_second = 2 * kSlowBytesPerS;
  world.run_for(3s);
  EXPECT_NEAR(limit_of("m2", &Measured::bytes_in), kSlowBytesPerS, kSlowBytesPerS / 4);
  EXPECT_NEAR(limit_of("m2", &Measured::bytes_out), kSlowBytesPerS, kSlowBytesPerS / 4);
  for (const char* other : {"m0", "m1", "m3", "m4"}) {
    EXPECT_EQ(limit_of(other, &Measured::bytes_in), 0) << other;
    EXPECT_EQ(limit_of(other, &Measured::bytes_out), 0) << other;
  }
}

TEST_F(Measuring, ALargeClusterKnowsItsLimitsBeforeItsFirstRunIsPlaced) {
  start_large_cluster(12);
  for (const auto& [machine, all] : reported) {
    EXPECT_FALSE(out_of(machine).is_floor) << machine;
    if (machine == "m5") continue;
    EXPECT_GT(out_of(machine).limit, 2 * out_of("m5").limit) << machine;
  }
}

TEST_F(Measuring, ASmallClusterStartsWithNoTrial) {
  start_large_cluster(11);
  for (const auto& [machine, all] : reported) EXPECT_LT(out_of(machine).limit, kSlowBytesPerS) << machine;
}

TEST_F(Measuring, AMachineThatWasSlowIsTriedAgain) {
  start_large_cluster(12);
  const double slow = out_of("m5").limit;
  cluster.machine("m5").computer().sickness.card_bytes_per_second *= 6;
  EXPECT_TRUE(world.run_until([&] { return out_of("m5").limit > 3 * slow; }, world.now() + 150s));
}

TEST_F(Measuring, StolenCoresAreNotCounted) {
  exchange(3);
  cluster.machine("m1").computer().sickness.slowdown = 2;
  world.run_for(10s);
  EXPECT_NEAR(reported["m1"].back().cores.limit, 2, 0.1);
}

}  // namespace
}  // namespace tidelock::sim
