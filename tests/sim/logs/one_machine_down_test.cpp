// Five machines promise to survive the loss of any two, also of input that is acknowledged while others are away.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct AmongFive : SmallRun, testing::WithParamInterface<std::size_t> {};

TEST_P(AmongFive, InputThatIsAcknowledgedWhileSomeAreDownSurvivesTheLossOfTwoOthers) {
  start(5);
  for (std::size_t down = 0; down < GetParam(); ++down) cluster.machines()[4 - down].computer().cut_power();
  world.run_for(5s);
  const std::vector<MachineId> members = log(kFeed).tail.ensemble.machines();
  const auto hang_the_rest = [&](Drive::Hang hang) {
    for (const MachineId id : std::span(members).subspan(2)) machine(id).computer().drive().hang(hang);
  };
  hang_the_rest(Drive::Hang::writes);
  const auto [process, view] = client();
  auto& feeder = process.emplace<FeedClient>(view, kFeed, 0, kMiB);
  feeder.on_acked = [](const Acked&) {};
  const std::string frames(100 * kFrameBytes, 'a');
  feeder.push(Buffer(std::string(frames)));
  world.run_for(200ms);
  EXPECT_FALSE(feeder.settled());
  hang_the_rest(Drive::Hang::nothing);
  ASSERT_TRUE(world.run_until([&] { return feeder.settled(); }, world.now() + 5s));
  cut_all_power();
  for (const MachineId id : std::span(members).first(2)) machine(id).computer().drive().wipe();
  start_all();
  world.run_for(10s);
  EXPECT_EQ(read(kFeed), frames);
}
INSTANTIATE_TEST_SUITE_P(Down, AmongFive, testing::Values(1, 2));

}  // namespace
}  // namespace tidelock::sim
