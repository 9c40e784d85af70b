// What links that hold two seconds hide, and what they save.
#include "agent/cell/wiring.hpp"
#include "sim/failover/array.hpp"

namespace tidelock::sim::deep {
namespace {

TEST(DeepLinks, AMachineSendsHardlyMoreAmongThreeTimesAsMany) {
  const auto messages_of = [](int width) {
    Array array(width);
    array.run_for(2s);
    return (array.messages[Lane::frames] + array.messages[Lane::echo]) / 2 / width;
  };
  const int few = messages_of(12);
  EXPECT_LT(few, 200);
  EXPECT_LT(messages_of(36), few + 100);
}

TEST(DeepLinks, StumblesAreHiddenAndMoveNothingAndTheLinksRefill) {
  Array array(14);
  for (const std::size_t victim : {5, 0, 9, 5}) {
    array.computer(victim).pause_all();
    array.run_for(700ms);
    array.computer(victim).resume_all();
    array.run_for(300ms);
  }
  array.run_for(1s);
  EXPECT_EQ(array.cluster.plan().generation, 1U);
  EXPECT_LT(array.longest_gap / 1ms, 50);
  EXPECT_EQ(array.share_centred(), 1);
  EXPECT_LT(array.share_stalled_over(2s), 0.02);
}

TEST(DeepLinks, AFrozenMachineIsReplacedBeforeTheyRunDryAtAnySize) {
  for (const std::uint32_t width : {10, 30}) {
    Array array(width);
    array.computer(4).pause_all();
    EXPECT_LT(array.time_to_rewind() / 1ms, 1200);
  }
}

TEST(DeepLinks, AMachineThatHasBeenSilentAlmostAsLongDoesNotTakeALostOnesPlaceInALog) {
  Array array(14);
  const Plan& plan = array.cluster.plan();
  const MachineId second = plan.find_machine("m5");
  const auto has_it = [&](const LogLayout& log) {
    return log.tail.ensemble.includes(second) || (log.tail.successor && log.tail.successor->ensemble.includes(second));
  };
  const auto before = std::ranges::count_if(plan.logs, has_it);
  array.computer(4).cut_power();
  array.run_for(200ms);
  array.computer(5).cut_power();
  array.run_for(800ms);
  ASSERT_FALSE(plan.machines[plan.find_machine("m4")].up);
  ASSERT_TRUE(plan.machines[second].up);
  EXPECT_LE(std::ranges::count_if(plan.logs, has_it), before);
  for (const LogLayout& log : plan.logs) {
    if (log.tail.head() == second) continue;  // A successor keeps the head.
    EXPECT_FALSE(log.tail.successor && log.tail.successor->ensemble.includes(second)) << log.name;
  }
}

TEST(DeepLinks, NothingHidesTheMachineOfTheOutputSoItsWatchersAreHeededAtOnce) {
  Array array(20);
  array.computer(1).pause_all();
  EXPECT_LT(array.time_to_rewind() / 1ms, 200);
}

TEST(DeepLinks, TheMachineOfTheOutputIsNotWaitedForLongerBecauseManyOthersAreHidden) {
  Array array(8);
  array.cluster.add_machines(120);
  array.run_for(1s);
  array.computer(1).cut_power();
  EXPECT_LT(array.time_to_rewind() / 1ms, 400);
}

TEST(DeepLinks, WatchersThatStoodStillThemselvesDoNotBlameTheMachineOfTheOutput) {
  Array array(12);
  for (int stumble = 0; stumble < 10; ++stumble) {
    for (SimMachine& machine : array.cluster.machines()) machine.computer().pause_all();
    array.run_for(80ms);
    for (SimMachine& machine : array.cluster.machines()) machine.computer().resume_all();
    array.run_for(523ms);
  }
  EXPECT_EQ(array.cluster.plan().generation, 1U);
}

TEST(DeepLinks, APairThatSharesOnlyAnUnwatchedTrunkIsFoundToBeCutOff) {
  Array array(30);
  const Plan& plan = array.cluster.plan();
  const auto is_tied_to = [&](MachineId one, MachineId other) {
    const auto joins = [&](const LogLayout& log) {
      return log.tail.head() == one && log.tail.ensemble.includes(other);
    };
    const Wiring wiring(array.graph, cut_shape(array.graph), plan, one);
    return std::ranges::count(wiring.relay.watchers, other) > 0 || std::ranges::any_of(plan.logs, joins);
  };
  const MachineId one = 5;
  MachineId other = 29;
  while (is_tied_to(one, other) || is_tied_to(other, one)) --other;
  ASSERT_GT(other, one);
  array.world.fabric().cut(array.cluster.machine(plan.machines[one].name).computer(),
                           array.cluster.machine(plan.machines[other].name).computer());
  EXPECT_LT(array.time_to_rewind() / 1ms, 4000);
  const Round before = array.made;
  array.run_for(3s);
  EXPECT_GT(array.made, before + 2500);
}

TEST(DeepLinks, FlatOutTheClocksKeepNearTheSlowestNodesSpeedAndTheLastFramesArrive) {
  Array array(12, {.rounds = 30'001});
  const Round before = array.made;
  array.run_for(6s);
  EXPECT_GT(array.made - before, 6 * 2250U);
  EXPECT_GT(array.share_centred(), 0.9);
  EXPECT_TRUE(
      array.world.run_until([&] { return array.cluster.plan().state == RunState::done; }, array.world.now() + 5s));
}

TEST(DeepLinks, AMachineThatGoesBackIsSentOnlyPartOfItsBacklogInEachRoundTrip) {
  Array array(12);
  array.run_for(3s);
  const Computer& victim = array.computer(4);
  constexpr Duration kRoundTrip = 20ms;
  array.computer(4).sickness.delay = kRoundTrip;
  std::map<std::pair<const Process*, std::int64_t>, std::size_t> frames;  // By sender and round trip.
  std::size_t most = 0;
  array.world.fabric().on_delivery = [&](const Process& from, const Process& to, Lane lane, const Message& message) {
    if (lane == Lane::frames && &to.computer() == &victim)
      most = std::max(most, frames[{&from, array.world.now() / kRoundTrip}] += message.body.size() / 4);
  };
  array.cluster.node_process(2 + 2 * 4)->kill();
  array.run_for(5s);
  array.world.fabric().on_delivery = nullptr;
  EXPECT_THAT(array.went_back, testing::ElementsAre("engine4", "feed4"));
  EXPECT_GE(most, kRate / 10);
  EXPECT_LT(most, kRate / 5);  // An ordinary message.
  EXPECT_EQ(array.share_centred(), 1);
}

TEST(DeepLinks, TheBacklogOfAMachineThatGoesBackMakesNoLongQueueInFrontOfIt) {
  constexpr int kWidth = 12;
  constexpr int kFrameBytes = 256;
  Array array(kWidth, {.clock = {.rate = kRate}}, {}, kFrameBytes);
  array.run_for(3s);
  Computer& victim = array.computer(4);
  victim.sickness.port_bytes_per_second = static_cast<std::uint64_t>(2.5 * kRate * kWidth * kFrameBytes);
  Duration longest_queue{};
  array.cluster.node_process(2 + 2 * 4)->kill();
  for (const Time end = array.world.now() + 3s; array.world.now() < end; array.run_for(5ms)) {
    const Time now = array.world.now();
    longest_queue = std::max(longest_queue, victim.sickness.through_port(0, now, now) - now);
  }
  EXPECT_LT(longest_queue / 1ms, 150);
  EXPECT_EQ(array.cluster.plan().generation, 2U);
  EXPECT_EQ(array.share_centred(), 1);
}

TEST(DeepLinks, AMachineThatGoesBackCatchesUpFromFarAway) {
  Array array(12);
  array.run_for(3s);
  array.computer(4).sickness.delay = 150ms;
  array.cluster.node_process(2 + 2 * 4)->kill();
  array.run_for(6s);
  const Round before = array.made;
  array.run_for(4s);
  EXPECT_GT(array.made - before, 3.9 * kRate);
  EXPECT_EQ(array.cluster.plan().generation, 2U);
}

TEST(DeepLinks, ARewindReadsItsFeedsFromMemory) {
  Array array(10, {.clock = {.rate = kRate}}, {.memory_bytes = 200 * kKiB});
  array.run_for(6s);
  array.cluster.node_process(2)->kill();
  array.run_for(5s);
  EXPECT_EQ(array.cluster.plan().generation, 2U);
  EXPECT_EQ(array.shards_fetched, 0);
}

TEST(DeepLinks, ARunThatIsBehindReadsItsFeedsFromMemoryOnlyWhileThereIsAnyToSpare) {
  const auto shards_fetched = [](bool (*has_spare_memory)()) {
    Array array(5, {.clock = {.rate = 5000}}, {.memory_bytes = 256 * kKiB, .has_spare_memory = has_spare_memory}, 256);
    array.run_for(4s);
    return array.shards_fetched;
  };
  EXPECT_EQ(shards_fetched([] { return true; }), 0);
  EXPECT_GT(shards_fetched([] { return false; }), 0);
}

}  // namespace
}  // namespace tidelock::sim::deep
