// Old output is computed again beside a run that goes on.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct MendingInTurns : SmallRun {
  static constexpr Round kOld = 4000;
  std::string saved;
  Round mixer_at = 0;
  Round first_replayed = kForever;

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
    cluster.workload().on_turn = [this](NodeId node, const Assignment&, Round round) {
      if (node == kMixer) mixer_at = round;
    };
    cluster.workload().on_input = [this](NodeId, Round round, ByteView) {
      first_replayed = std::min(first_replayed, round);
    };
    cluster.workload().round_cost = [=, this](NodeId node) { return node == kMixer && mixer_at < kOld ? cost : 10us; };
    start_all();
    ASSERT_TRUE(world.run_until([&] { return log(kOutput).recompute.covers(rounds); }, world.now() + 20s));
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

}  // namespace
}  // namespace tidelock::sim
