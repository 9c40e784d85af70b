// A run whose disks hold two checkpoints beside its retention never stands, whenever they fill. Bug 1215.
#include <gtest/gtest-spi.h>

#include "support/small_disks.hpp"

namespace tidelock::sim {
namespace {

struct LargeState : SmallDisks {
  static constexpr std::size_t kPagesInAMiB = 256;
  static constexpr std::uint64_t kOtherMiB = 16;  // For plans, the logs' margin, and a file of each log.

  std::uint64_t needed_mib = 0;
  std::vector<std::uint64_t> sizes;  // By machine.
  RunId run = 0;

  void begin(std::string_view racks, std::uint64_t state_mib, std::uint64_t retained_mib, std::uint64_t all_mib) {
    needed_mib = 2 * state_mib + retained_mib + kOtherMiB;
    add(racks, needed_mib + 30);
    sizes.assign(racks.size(), (needed_mib + 30) * kMiB);
    const RunOptions options{.rounds = all_mib * kPerMiB, .clock = {.rate = 4096}, .retain = retained_mib * kPerMiB};
    run = submit("sky", options, state_mib * kPagesInAMiB);
    send("sky", options.rounds);
  }
  void begin_with_thin_links() {
    add("abcdefg", 4096);
    const auto text = R"(node = [{ name = "dish", stage = "noise", params = { seed = 1 } },
                               { name = "sum", stage = "mix", params = { seed = 2, pages = 4096 } }]
                       link = [{ from = "dish", to = "sum", frame = 16 }]
                       output = [{ name = "out", from = "sum", frame = 16 }])";
    ASSERT_TRUE(cluster.submit(parse_graph(text, "g.toml", cluster.workload().catalog),
                               {.clock = {.rate = 200}, .retain = 400, .machines = 7}));
    world.run_for(10s);
    ASSERT_GT(status().checkpoint, 0U);
  }
  std::uint64_t taken_bytes(std::size_t machine) { return sizes[machine] - drive(machine).free_bytes(); }
  std::uint64_t kept_mib(std::size_t machine) { return (taken_bytes(machine) - drive(machine).used_bytes()) / kMiB; }
  std::uint64_t checkpoint_mib(std::size_t machine) {
    std::uint64_t bytes = 0;
    for (const std::string& path : drive(machine).paths(CheckpointStore::folder(run)))
      bytes += drive(machine).visible(path)->size();
    return bytes / kMiB;
  }
  // Another program takes all but so much of it, as far as that is free.
  void fill(std::size_t machine, std::uint64_t left_mib) {
    sizes[machine] = std::max(left_mib * kMiB, taken_bytes(machine));
    drive(machine).set_size(sizes[machine]);
  }
  void fill_all(std::uint64_t left_mib) {
    for (std::size_t machine = 0; machine < sizes.size(); ++machine) fill(machine, left_mib);
  }
  void restart(SimMachine& machine, Duration after) {
    machine.computer().kill_all();
    world.run_for(after);
    machine.start();
  }
  std::string files() {
    std::string text;
    for (std::size_t machine = 0; machine < cluster.machines().size(); ++machine) {
      const Drive& each = drive(machine);
      text += fmt::format("\nm{}: {} MiB in files, {} kept and {} free;", machine, each.used_bytes() / kMiB,
                          kept_mib(machine), each.free_bytes() / kMiB);
      for (const std::string& path : each.paths(run_folder(run))) {
        const std::size_t mib = each.visible(path)->size() / kMiB;
        if (mib > 1) text += fmt::format(" {} has {}", path.substr(run_folder(run).size()), mib);
      }
    }
    return text;
  }
};

TEST_F(LargeState, ARewindBeforeTheFirstCheckpointGivesNoRoomAway) {
  begin("abc", 30, 1, 80);
  fill_all(needed_mib + 4);
  ASSERT_TRUE(world.run_until([&] { return checkpoint_mib(0) > 0; }, world.now() + 10s));
  for (std::size_t machine = 0; machine < 3; ++machine) drive(machine).hang(Drive::Hang::writes);
  for (const NodeId node : {NodeId{0}, kMixer}) cluster.node_process(node)->kill();
  ASSERT_TRUE(world.run_until([&] { return cluster.plan().cuts.at(0) > 0; }, world.now() + 2s));
  world.run_for(100ms);
  for (std::size_t machine = 0; machine < 3; ++machine) {
    EXPECT_GE(kept_mib(machine) + checkpoint_mib(machine), 60U) << files();
    drive(machine).hang(Drive::Hang::nothing);
  }
  EXPECT_TRUE(ends(run)) << files();
}

TEST_F(LargeState, OldCheckpointsMakeWayForTheRetention) {
  begin("abc", 12, 60, 150);
  ASSERT_TRUE(world.run_until([&] { return checkpoint_mib(0) >= 24; }, world.now() + 10s));
  fill_all(needed_mib + 1);
  EXPECT_TRUE(ends(run)) << files();
}

// As coordinators leave them that each die during a save. Bug: 1909
TEST_F(LargeState, UnfinishedCheckpointsMakeWayForTheNext) {
  begin("abc", 12, 1, 80);
  fill_all(needed_mib + 4);
  ASSERT_TRUE(world.run_until([&] { return cluster.plan().logs.at(kFeed).trimmed > 0; }, world.now() + 10s));
  const Round safe = status_of(run).checkpoint;
  for (SimMachine& machine : cluster.machines()) machine.computer().kill_all();
  const Buffer state(std::string(12 * kMiB, 's'));
  Round cut = safe;
  for (std::size_t machine = 0; machine < 3; ++machine) {
    while (checkpoint_mib(machine) < 24) {
      const Buffer bundle = Buffer::join(make_bundle(run, {{++cut, kMixer, checksum(state.view()), state}}));
      drive(machine).plant(CheckpointStore::path_for(run, cut, 0), std::string(bundle.text()));
    }
    cluster.machines()[machine].start();
  }
  ASSERT_GT(cut, safe + 1) << files();
  EXPECT_TRUE(ends(run)) << files();
}

// Bug: 5001
TEST_F(LargeState, ASlowHomeHoldsUpNoCheckpointOfANodeThatHasLeftIt) {
  ASSERT_NO_FATAL_FAILURE(begin_with_thin_links());
  const MachineId home = cluster.plan().home[kMixer];
  machine(home).computer().kill_all();
  ASSERT_TRUE(world.run_until([&] { return cluster.plan().placement[kMixer] != home; }, world.now() + 20s));
  machine(home).computer().sickness.card_bytes_per_second = 2 * kMiB;
  machine(home).start();
  world.run_for(10s);
  const Round before = status().checkpoint;
  world.run_for(20s);
  ASSERT_NE(cluster.plan().placement[kMixer], home);
  EXPECT_GT(status().checkpoint, before) << to_text(status());
}

// Open: 5002
TEST_F(LargeState, ANodeThatStaysOnASlowNetworkIsCheckpointed) {
  ASSERT_NO_FATAL_FAILURE(begin_with_thin_links());
  machine(cluster.plan().placement[kMixer]).computer().sickness.card_bytes_per_second = 2 * kMiB;
  world.run_for(10s);
  const Round before = status().checkpoint;
  world.run_for(40s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(status().checkpoint, before), "checkpoint");
}

struct LargeStateUnderFaults : LargeState, testing::WithParamInterface<int> {
  Random random{static_cast<std::uint64_t>(GetParam())};

  void strike() {
    const Duration time = random.between(100ms, 4s);
    SimMachine& victim = random.pick(cluster.machines());
    switch (random.below(5)) {
      case 0: return restart(victim, time);
      case 1: return restart(cluster.machine(cluster.map().coordinator.name), time);
      case 2:
        if (Process* node = cluster.node_process(kMixer)) node->kill();
        return;
      case 3:
        world.etcd().set_up(false);
        world.run_for(time);
        return world.etcd().set_up(true);
      default:
        victim.computer().drive().hang(Drive::Hang::writes);
        world.run_for(time);
        return victim.computer().drive().hang(Drive::Hang::nothing);
    }
  }
};

TEST_P(LargeStateUnderFaults, ARunThatFitsEnds) {
  const std::string racks = std::string("abcde").substr(0, random.between(3, 5));
  const std::uint64_t state_mib = random.between(12, 30);
  const std::uint64_t retained_mib = random.any_scale(1, 30);
  begin(racks, state_mib, retained_mib, 200);
  const std::uint64_t filled_at = random.below(3);
  for (std::size_t m = 0; filled_at == 0 && m < racks.size(); ++m) fill(m, needed_mib + random.any_scale(1, 30));
  for (std::uint64_t step = 0; step < 10; ++step) {
    world.run_for(random.any_scale(50ms, 2s));
    if (step != filled_at) strike();
    for (std::size_t machine = 0; step == filled_at && machine < racks.size(); ++machine)
      fill(machine, needed_mib + random.any_scale(1, 30));
  }
  EXPECT_TRUE(ends(run)) << "state " << state_mib << ", retained " << retained_mib << files();
}

// Each of these has stood.
INSTANTIATE_TEST_SUITE_P(Seed, LargeStateUnderFaults, testing::Values(4, 19, 29, 148));

}  // namespace
}  // namespace tidelock::sim
