// Bug 1989: an output has to catch up with rounds that status has counted, and their input is gone.
#include "coordinator/facts/progress.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct StrandedRead : SmallRun {
  static constexpr Round kAbandonedAt = 2000 + kDelay;
  std::string failure;
  bool has_frames = false;

  void abandon_the_tail(bool keeps_input) {
    start(9);
    trickle({0, 2000});
    const Ensemble holders = log(kOutput).tail.ensemble;
    for (const MachineId id : holders.machines()) machine(id).computer().sickness.report_delay = 10s;
    ASSERT_TRUE(feed({2000, 2010}));
    world.run_for(100ms);
    cluster.workload().round_cost = [](NodeId) { return 1min; };
    for (const MachineId id : holders.machines()) machine(id).computer().cut_power();
    world.run_for(5s);
    cut_all_power();
    note_as_a_deposed_coordinator(kAbandonedAt + 10);
    cluster.workload().round_cost = [keeps_input](NodeId) -> Duration { return keeps_input ? 20ms : 20us; };
    for (SimMachine& each : cluster.machines()) erase(each.computer().drive(), keeps_input);
    for (SimMachine& each : cluster.machines()) each.computer().sickness = {};
    start_all();
    world.run_for(3s);
    ASSERT_EQ(log(kOutput).tail.first, kAbandonedAt);
    ASSERT_EQ(status().logs[kOutput].committed, kAbandonedAt + 10);
  }
  void note_as_a_deposed_coordinator(Round saved) {
    const std::string key = progress_key(cluster.plan().run);
    const Stored stored = world.etcd().peek(key);
    auto progress = decode<Progress>(stored.value);
    progress.logs[kOutput].most_before = saved;
    world.etcd().put(key, encode(progress), stored.revision);
  }
  // The checkpoints go too, so that a replay takes long.
  static void erase(Drive& drive, bool keeps_input) {
    Drive::Image image = drive.snapshot();
    std::erase_if(image, [&](const auto& file) {
      const auto name = LogFileName::parse(file.first.substr(file.first.rfind('/') + 1));
      if (name) return name->log == kFeed && !keeps_input;
      return file.first.find("/checkpoints/") != std::string::npos || file.first.ends_with(".rec");
    });
    drive.restore(image);
  }
  void read_on() {
    const auto [process, view] = client();
    process.on_failure = [this](const std::string& message) { failure = message; };
    process.emplace<ReadClient>(view, kOutput, Rounds{kAbandonedAt, kForever}, false)
        .next([this](const std::optional<Frames>& frames) { has_frames = frames.has_value(); });
    world.run_until([this] { return has_frames || !failure.empty(); }, world.now() + 60s);
  }
};

TEST_F(StrandedRead, FailsIfTheGraphCannotGetThere) {
  abandon_the_tail(false);
  read_on();
  EXPECT_THAT(failure, testing::HasSubstr("the graph stands still"));
}

TEST_F(StrandedRead, WaitsForALongReplay) {
  abandon_the_tail(true);
  const Time began = world.now();
  read_on();
  EXPECT_TRUE(has_frames) << failure;
  EXPECT_GT(world.now() - began, 35s);
}

}  // namespace
}  // namespace tidelock::sim
