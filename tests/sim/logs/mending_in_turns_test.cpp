// Old output is computed again beside a run that goes on.
#include "checkpoint/stretch_store.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct MendingInTurns : SmallRun {
  static constexpr Round kOld = 4000;
  std::string saved;
  Round mixer_at = 0;
  Round first_replayed = kForever;
  Rounds lost_records;
  std::optional<Round> lost_input;

  // Each of the old rounds takes `cost` from then on.
  void lose(Rounds rounds, Round stride, Duration cost) {
    start(3, {.stride = stride});
    trickle({0, kOld + 1000});
    saved = read(kOutput);
    cut_all_power();
    const std::size_t record_bytes = RecordFormat(0, kOutput, 0, kFrameBytes).record_bytes();
    for (SimMachine& each : cluster.machines()) {
      for (Round round = rounds.first; round < rounds.end; ++round)
        each.computer().drive().flip_bit(LogFileName{kOutput, 0, 0}.path(cluster.plan().run), 8 * round * record_bytes);
    }
    for (SimMachine& each : cluster.machines()) {
      Drive::Image image = each.computer().drive().snapshot();
      for (StretchId id = lost_records.first; id < lost_records.end; ++id) {
        const std::string name = fmt::format("{}/{}-", StretchStore::folder(cluster.plan().run), id);
        std::erase_if(image, [&](const auto& file) { return file.first.starts_with(name); });
      }
      if (lost_input) image.at(LogFileName{kFeed, 0, 0}.path(cluster.plan().run))[*lost_input * record_bytes] ^= 1;
      each.computer().drive().restore(image);
    }
    slow_old_rounds(cost);
    start_all();
    if (lost_input) rounds.first = lost_records.end * stride + kDelay;
    ASSERT_TRUE(world.run_until([&] { return log(kOutput).recompute.covers(rounds); }, world.now() + 20s));
  }
  void slow_old_rounds(Duration cost) {
    cluster.workload().on_turn = [this](NodeId node, const Assignment&, Round round) {
      if (node == kMixer) mixer_at = round;
    };
    cluster.workload().on_input = [this](NodeId, Round round, ByteView) {
      first_replayed = std::min(first_replayed, round);
    };
    cluster.workload().round_cost = [=, this](NodeId node) { return node == kMixer && mixer_at < kOld ? cost : 10us; };
  }
  // Feeds it as a telescope would, until the old rounds are back. Gives the longest that new output stood still.
  Duration observe_until_mended() {
    Duration longest{};
    std::pair<Round, Time> last{0, world.now()};
    const Time deadline = world.now() + 5min;
    for (Round round = kOld + 1000; !log(kOutput).recompute.empty() && world.now() < deadline; round += 20) {
      EXPECT_TRUE(feed({round, round + 20}));
      world.run_for(200ms);
      const Round committed = status().logs[kOutput].committed;
      longest = std::max(longest, world.now() - last.second);
      if (committed > last.first) last = {committed, world.now()};
    }
    EXPECT_TRUE(log(kOutput).recompute.empty());
    EXPECT_TRUE(read(kOutput).starts_with(saved));
    return longest;
  }
};

TEST_F(MendingInTurns, NewOutputWaitsForOneTurnOfALongReplay) {
  lose({0, kOld}, 100, 5ms);
  EXPECT_LT(observe_until_mended(), 3s);
}

TEST_F(MendingInTurns, TurnsGrowUntilTheyReachTheNextRecord) {
  lose({0, kOld}, 500, 10ms);
  EXPECT_LT(observe_until_mended(), 20s);
}

TEST_F(MendingInTurns, AReplayBeginsAtTheRecordBeforeWhatIsMissing) {
  lose({3050, 3060}, 100, 5ms);
  observe_until_mended();
  EXPECT_EQ(first_replayed, 3000U);
}

TEST_F(MendingInTurns, OrAtTheLastThatIsLeft) {
  lost_records = {28, 31};
  lose({3050, 3060}, 100, 5ms);
  observe_until_mended();
  EXPECT_EQ(first_replayed, 2700U);
}

TEST_F(MendingInTurns, TurnsStayShortOnALongWayToWhatIsMissing) {
  lost_records = {1, 40};
  lose({3950, 3960}, 100, 5ms);
  EXPECT_LT(observe_until_mended(), 3s);
}

TEST_F(MendingInTurns, TurnsStayShortWhileTheHoldersAreAway) {
  start(9, {.stride = 100});
  trickle({0, kOld + 1000});
  saved = read(kOutput);
  for (const Holder& holder : Segment(log(kOutput).segment_of(0)).holders)
    machine(holder.machine).computer().cut_power();
  ASSERT_TRUE(world.run_until([&] { return log(kOutput).recompute.covers({0, kOld}); }, world.now() + 20s));
  slow_old_rounds(5ms);
  EXPECT_LT(observe_until_mended(), 3s);
}

TEST_F(MendingInTurns, OutputBeyondLostInputComesBackFromAnyRecordThatIsLeft) {
  lost_input = 250;
  lost_records = {3, 4};
  ASSERT_NO_FATAL_FAILURE(lose({350, 1000}, 100, 1ms));
  world.run_for(10s);
  EXPECT_TRUE(read(kOutput, {500, 1000}) == saved.substr(500 * kFrameBytes, 500 * kFrameBytes));
}

}  // namespace
}  // namespace tidelock::sim
