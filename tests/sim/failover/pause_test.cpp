// A pause for an upgrade, beside antennas that cannot wait, and with a fault at any moment of it.
#include "agent/folder/folder_label.hpp"
#include "client/pause_call.hpp"
#include "client/resumption.hpp"
#include "cluster/sky.hpp"
#include "core/checked_file.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

struct Pausing : SmallRun {
  static constexpr std::uint8_t kOld = 1;
  static constexpr std::uint8_t kNew = 2;
  static constexpr std::uint32_t kMachines = 5;
  static constexpr Round kRate = 200;
  static constexpr Round kRetain = 100'000;

  std::optional<Sky> sky;
  Process* command = nullptr;

  // As systemd does, it starts an agent again that has exited.
  void SetUp() override {
    for (std::uint32_t added = 0; added < kMachines; ++added, world.run_for(100ms)) {
      cluster.add_machines(1, {.cores = 4, .host = added + 1, .wire_version = kOld});
      SimMachine& machine = cluster.machines().back();
      machine.on_failure = [this, &machine](const std::string& message) {
        EXPECT_THAT(message, HasSubstr("should be started again"));
        world.after(500ms, [&machine] { machine.computer().powered() ? machine.start() : void(); });
      };
    }
    sky.emplace(cluster);
    RunOptions options{.retain = kRetain, .machines = kMachines};
    options.sources[kFeed] = {"listen {node}", true, SourceKind::receiver};
    ASSERT_TRUE(cluster.submit(parse_graph(kGraph, "pair.toml", cluster.workload().catalog), options));
    world.run_for(2s);
    sky->add("dish", {.bytes_per_s = kRate * kFrameBytes, .packet_bytes = 24});
    world.run_for(5s);
  }

  void install(std::uint8_t wire_version) {
    for (SimMachine& each : cluster.machines()) each.install(wire_version);
  }
  void restart(SimMachine& machine) {
    machine.computer().kill_all();
    machine.start();
  }

  // Gives the refusal, if any. Both commands end early if they are killed.
  std::string pause() {
    Process& process = *(command = &console.spawn("pause"));
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
    world.run_until([&] { return !process.alive() || view.store_answered(); }, world.now() + 60s);
    if (!process.alive()) return "killed";
    const auto& call = process.emplace<PauseCall>(view);
    world.run_until([&] { return !process.alive() || call.has_paused() || !call.refusal().empty(); },
                    world.now() + 60s);
    if (!process.alive()) return "killed";
    const std::string result = call.has_paused() || !call.refusal().empty() ? call.refusal() : "no answer";
    process.kill();
    return result;
  }
  bool undo(std::uint8_t wire_version, std::optional<std::uint32_t> machines = {}) {
    Process& process = *(command = &console.spawn("undo"));
    const auto& resumption =
        process.emplace<Resumption>(process.loop(), process.network(), process.store(), wire_version, machines);
    world.run_until([&] { return !process.alive() || resumption.is_done(); }, world.now() + 15s);
    const bool is_done = process.alive() && resumption.is_done();
    process.kill();
    return is_done;
  }

  void expect_whole() {
    const Round due = sky->sent("dish") / kFrameBytes;
    world.run_for(30s);
    const Status now = status();
    ASSERT_GT(now.logs[kOutput].committed, due + 25 * kRate) << to_text(now);
    EXPECT_EQ(now.options.retain, kRetain);
    const Round end = now.logs[kFeed].committed;
    const Buffer bytes(read(kFeed, {0, end}));
    ASSERT_EQ(bytes.size(), end * kFrameBytes);
    for (Round round = 0; round < end; ++round)
      sky->judge_frame(kFeed, round, bytes.view().subspan(round * kFrameBytes, kFrameBytes));
    EXPECT_EQ(sky->flagged("dish").to_string(), "");
  }

  std::vector<Drive::Image> disks() {
    std::vector<Drive::Image> images;
    for (SimMachine& each : cluster.machines()) images.push_back(each.computer().drive().snapshot());
    return images;
  }
};

// Without the pause, the feed would wait for the two that stay off (bug 793).
TEST_F(Pausing, TheFeedGoesOnWithoutTheWordOfAnyRestartedMachine) {
  install(kNew);
  ASSERT_EQ(pause(), "");
  world.run_for(3s);
  std::size_t off = 0;
  for (MachineId id = 0; id < kMachines && off < 2; ++id) {
    if (cluster.plan().listing(kFeed, id)) continue;
    machine(id).computer().cut_power();
    ++off;
  }
  EXPECT_FALSE(undo(kNew));
  ASSERT_TRUE(undo(kNew, 3));
  expect_whole();
}

TEST_F(Pausing, AReleaseThatIsTakenBackHasWrittenNothing) {
  install(kNew);
  ASSERT_EQ(pause(), "");
  for (SimMachine& each : cluster.machines()) each.computer().kill_all();
  world.run_for(3s);
  Drive& drive = cluster.machine("m3").computer().drive();
  FolderLabel label = decode_label(Buffer(drive.snapshot().at(FolderLabel::kPath))).value();
  --label.format;
  drive.plant(FolderLabel::kPath, std::string(Buffer::join(encode_file(label)).text()));
  const auto before = std::pair(disks(), world.etcd().snapshot().revision);
  start_all();
  world.run_for(10s);
  EXPECT_TRUE(std::pair(disks(), world.etcd().snapshot().revision) == before);

  install(kOld);
  for (SimMachine& each : cluster.machines()) restart(each);
  ASSERT_TRUE(undo(kOld));
  expect_whole();
  EXPECT_EQ(decode_label(Buffer(drive.snapshot().at(FolderLabel::kPath)))->format, FolderLabel::kFormat);
}

TEST_F(Pausing, AMachineThatIsUpgradedEarlyNeverTakesOver) {
  SimMachine& early = cluster.machine("m3");
  early.install(kNew);
  restart(early);
  world.run_for(5s);
  for (SimMachine& each : cluster.machines()) &each == &early ? void() : each.computer().kill_all();
  world.run_for(10s);
  EXPECT_NE(cluster.map().coordinator.name, "m3");
  start_all();
  expect_whole();
  EXPECT_EQ(status().machines_up(), kMachines - 1);
}

TEST_F(Pausing, AgentsThatWereAllStoppedInsteadGoOnByTheSameCommand) {
  install(kNew);
  for (SimMachine& each : cluster.machines()) restart(each);
  world.run_for(5s);
  ASSERT_TRUE(undo(kNew));
  expect_whole();
}

// They hang up when they see the new record, which may be before the command hears that it has been written.
TEST_F(Pausing, AgentsThatHaveGoneOnAreNotCalledUnready) {
  ASSERT_EQ(pause(), "");
  world.run_for(3s);
  Process& process = console.spawn("undo");
  const auto& resumption =
      process.emplace<Resumption>(process.loop(), process.network(), process.store(), kOld, std::nullopt);
  world.run_until([&] { return resumption.is_done(); }, world.now() + 15s);
  ASSERT_TRUE(resumption.is_done());
  world.run_for(3s);
  EXPECT_THAT(resumption.awaited(), IsEmpty());
  EXPECT_EQ(resumption.ready(), kMachines);
}

TEST_F(Pausing, IsRefusedWhileAFeedWaits) {
  for (SimMachine& each : cluster.machines()) each.computer().kill_all();
  for (const char* name : {"m0", "m1", "m2"}) cluster.machine(name).start();
  world.run_for(10s);
  ASSERT_TRUE(log(kFeed).tail.is_being_sealed());
  EXPECT_THAT(pause(), HasSubstr("dish of run pair"));
  start_all();
  expect_whole();
}

TEST_F(Pausing, ALateCopyOfTheRequestBeginsNoSecondPause) {
  const Sequence known = cluster.map().sequence();
  ASSERT_EQ(pause(), "");
  ASSERT_EQ(pause(), "");
  ASSERT_TRUE(undo(kOld));
  EXPECT_TRUE(cluster.ask({.verb = Verb::pause, .known = known}, 30s));
  expect_whole();
}

TEST_F(Pausing, AnEtcdThatIsPutBackToAPauseIsFoundOut) {
  ASSERT_EQ(pause(), "");
  const Etcd::Image paused = world.etcd().snapshot();
  ASSERT_TRUE(undo(kOld));
  world.run_for(10s);
  lose_etcd(paused);
  world.run_for(5s);
  ASSERT_TRUE(undo(kOld));
  world.run_for(5s);
  ASSERT_EQ(cluster.map().phase, Phase::suspended);
  recover(kMachines);
  expect_whole();
}

enum class Fault : std::uint8_t {
  coordinator_dies,
  coordinator_loses_power,
  head_loses_power,
  head_is_frozen,
  member_is_cut_off,
  etcd_is_down,
  command_dies,
};
enum class During : std::uint8_t { pause, undo };

struct AFaultInAnUpgrade : Pausing, testing::WithParamInterface<std::tuple<Fault, During, int>> {
  static constexpr Duration kLength = 6s;

  void strike(Fault fault) {
    SimMachine& coordinator = cluster.machine(cluster.map().coordinator.name);
    SimMachine& head = member(kFeed, 0);
    Computer& other = member(kFeed, 2).computer();
    const auto later = [&](Task mend) { world.after(kLength, std::move(mend)); };
    switch (fault) {
      case Fault::coordinator_dies: coordinator.computer().kill_all(); return later([&] { coordinator.start(); });
      case Fault::coordinator_loses_power:
        coordinator.computer().cut_power();
        return later([&] { coordinator.start(); });
      case Fault::head_loses_power: head.computer().cut_power(); return later([&] { head.start(); });
      case Fault::head_is_frozen: head.computer().pause_all(); return later([&] { head.computer().resume_all(); });
      case Fault::member_is_cut_off:
        world.fabric().isolate(other);
        world.etcd().set_reachable(other, false);
        return later([this] {
          world.fabric().heal_all();
          world.etcd().heal_all();
        });
      case Fault::etcd_is_down: world.etcd().set_up(false); return later([this] { world.etcd().set_up(true); });
      case Fault::command_dies: return command->kill();
    }
  }
};

TEST_P(AFaultInAnUpgrade, LosesNoSample) {
  const auto strike_in = [this](During step) {
    const auto [fault, during, after_ms] = GetParam();
    if (during == step) world.after(after_ms * 1ms, [this, fault = fault] { strike(fault); });
  };
  install(kNew);
  strike_in(During::pause);
  if (const std::string refusal = pause(); !refusal.empty()) {
    ASSERT_EQ(refusal, "killed");
    world.run_for(5s);
    ASSERT_TRUE(cluster.map().phase == Phase::paused || log(kFeed).tail.state == TailState::open);
    ASSERT_EQ(pause(), "");
  }
  ASSERT_TRUE(std::ranges::all_of(cluster.plan().logs, [](const LogLayout& each) { return each.tail.is_final(); }));
  world.run_for(1s);
  strike_in(During::undo);
  ASSERT_TRUE(undo(kNew, kMachines - 1) || undo(kNew, kMachines - 1));
  expect_whole();
  EXPECT_THAT(status().problems, IsEmpty());
  EXPECT_EQ(cluster.map().wire_version, kNew);
}

const auto kFaults =
    testing::Values(Fault::coordinator_dies, Fault::coordinator_loses_power, Fault::head_loses_power,
                    Fault::head_is_frozen, Fault::member_is_cut_off, Fault::etcd_is_down, Fault::command_dies);
INSTANTIATE_TEST_SUITE_P(Pause, AFaultInAnUpgrade,
                         testing::Combine(kFaults, testing::Values(During::pause), testing::Values(2, 6, 12, 25, 60)));
INSTANTIATE_TEST_SUITE_P(Undo, AFaultInAnUpgrade,
                         testing::Combine(kFaults, testing::Values(During::undo),
                                          testing::Values(150, 202, 700, 1500)));

}  // namespace
}  // namespace tidelock::sim
