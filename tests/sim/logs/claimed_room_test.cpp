// The room that a recording has claimed is not given away while machines and coordinators come and go. Bug 1600.
#include "support/small_disks.hpp"

namespace tidelock::sim {
namespace {

struct ClaimedRoom : SmallDisks, testing::WithParamInterface<int> {
  static constexpr std::uint64_t kDiskMiB = 110;
  static constexpr std::uint64_t kRetainedMiB = 8;
  static constexpr Round kRounds = 100 * kPerMiB;

  Random random{static_cast<std::uint64_t>(GetParam())};
  std::array<std::uint64_t, 3> sizes_mib{};

  // Its output would fit the disks if it were alone, and all its input is there at once.
  RunId submit_scan() {
    const Graph scan = parse_graph(fmt::format(R"(
defaults = {{ frame = 16 }}
node = [{{ name = "dish", stage = "input" }}, {{ name = "sum", stage = "mix", params = {{ seed = 2 }} }}]
link = [{{ from = "dish", to = "sum" }}]
output = [{{ name = "out", from = "sum", frame = {} }}])",
                                               kFrame),
                                   "g.toml", cluster.workload().catalog);
    set_sizes(10);  // Or it would be refused.
    const RunId run = cluster.submit(scan, {.rounds = kRounds, .machines = 3}, 60s, "scan").value().run;
    set_sizes(1);
    chosen = {"scan"};
    const auto [process, view] = client();
    auto& feeder = process.emplace<FeedClient>(view, kFeed, 0, kMiB);
    feeder.on_acked = [](const Acked&) {};
    feeder.push(Buffer(std::string(16 * kRounds, 'x')));
    return run;
  }
  void set_sizes(std::uint64_t times) {
    world.run_for(1s);
    for (std::size_t machine = 0; machine < 3; ++machine) drive(machine).set_size(times * sizes_mib[machine] * kMiB);
    world.run_for(1s);
  }
};

TEST_P(ClaimedRoom, IsLeftByALaterRunThroughRestarts) {
  add("abc", kDiskMiB);
  submit("sky", {.clock = {.rate = 4}, .retain = kRetainedMiB * kPerMiB});
  for (std::uint64_t& mib : sizes_mib) mib = kDiskMiB + random.below(40);
  const RunId scan = submit_scan();
  for (int restart = 0; restart < 4; ++restart) {
    world.run_for(random.any_scale(10ms, 3s));
    SimMachine& victim =
        restart % 2 == 0 ? cluster.machine(cluster.map().coordinator.name) : random.pick(cluster.machines());
    victim.computer().kill_all();
    world.run_for(random.any_scale(1ms, 3s));
    victim.start();
    world.run_for(2s);
  }
  EXPECT_GT(most_bytes_of(scan), 4 * kMiB);
  // The claim is the retention and a file of 64 MiB.
  for (std::size_t machine = 0; machine < 3; ++machine)
    EXPECT_GE(drive(machine).free_bytes() / kMiB, kRetainedMiB + 64) << "m" << machine;
}

INSTANTIATE_TEST_SUITE_P(Seed, ClaimedRoom, testing::Range(0, 8));

}  // namespace
}  // namespace tidelock::sim
