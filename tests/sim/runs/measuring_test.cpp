// What agents report of their machines, when one of them is slow.
#include "core/wire.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct Measuring : SmallRun {
  static constexpr double kSlowBytesPerS = 1e6;
  std::map<std::string, std::vector<Measured>> reported;

  Measuring() {
    world.fabric().on_delivery = [this](const Process& from, const Process&, Lane lane, const Message& message) {
      if (lane == Lane::control && message.type == Report::kType && from.name() == "agent")
        reported[from.computer().name()].push_back(expect<Report>(message).measured);
    };
  }
  // Every machine sends 0.5 MB/s to every other.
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
  // The first that it reported, or 0.
  double limit_of(const std::string& machine, Delivery Measured::*resource) {
    const auto is_limit = [&](const Measured& each) { return !(each.*resource).is_floor; };
    const auto found = std::ranges::find_if(reported[machine], is_limit);
    return found != reported[machine].end() ? (*found.*resource).limit : 0;
  }
};

TEST_F(Measuring, MachinesThatKeepUpReportWhatTheyUseAndNoLimit) {
  exchange(5);
  const Measured last = reported["m2"].back();
  EXPECT_NEAR(last.bytes_in.used, 2e6, 0.8e6);
  EXPECT_NEAR(last.bytes_out.used, 2e6, 0.8e6);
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

TEST_F(Measuring, StolenCoresAreNotCounted) {
  exchange(3);
  cluster.machine("m1").computer().sickness.slowdown = 2;
  world.run_for(10s);
  EXPECT_NEAR(reported["m1"].back().cores.limit, 2, 0.1);
}

}  // namespace
}  // namespace tidelock::sim
