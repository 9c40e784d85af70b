// Whole racks are lost, go away and come back.
#include "cluster/rack_loss.hpp"
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

struct InRacks : Histories {
  std::string racks;  // A letter for each machine, or '-' for none.
  Round fed = 0;

  void add(std::string_view letters) {
    for (const char letter : letters) {
      AgentConfig config{.cores = 4};
      if (letter != '-') config.rack = letter;
      cluster.add_machines(1, config);
      world.run_for(100ms);
    }
    racks += letters;
  }
  void start_on(std::string_view letters) {
    add(letters);
    options.machines = letters.size();
    resume();
    feed_more();
  }
  void feed_more() {
    for (int step = 0; step < 10; ++step, fed += 100, world.run_for(300ms))
      ASSERT_TRUE(feed({fed, fed + 100}, frames({fed, fed + 100}, 'c')));
  }
  void switch_off(char rack, bool for_good = false) {
    for (std::size_t i = 0; i < racks.size(); ++i) {
      if (racks[i] == rack) for_good ? lose_machine(i) : cluster.machines()[i].computer().cut_power();
    }
  }
  void lose(char rack) { switch_off(rack, true); }
  void lose_machine(std::size_t i) {
    cluster.machines()[i].computer().cut_power();
    cluster.machines()[i].computer().drive().wipe();
  }
  void set_room(std::string_view letters, std::uint64_t bytes) {
    for (std::size_t i = 0; i < racks.size(); ++i) {
      Drive& drive = cluster.machines()[i].computer().drive();
      if (letters.find(racks[i]) != std::string_view::npos) drive.set_capacity(drive.used_bytes() + bytes);
    }
  }
  void await_leave_to_lose_one() {
    for (int tries = 0; tries == 0 || !rack_loss(status()).is_bearable(); ++tries) {
      ASSERT_LT(tries, 20) << to_text(status());
      world.run_for(3s);
    }
  }
  void expect_all_there() {
    world.run_for(3s);
    feed_more();
    world.run_for(5s);
    const std::string input = frames({0, fed}, 'c');
    EXPECT_TRUE(read(kFeed) == input.substr(log(kFeed).trimmed * kFrameBytes));
    const Round first = log(kOutput).trimmed;
    EXPECT_TRUE(read(kOutput, {first, fed}) == output_for(input).substr(first * kFrameBytes));
  }
  std::ptrdiff_t most_in_a_rack(const Segment& segment) const {
    std::string used;
    for (const Holder& holder : segment.holders) used += racks[holder.machine];
    std::ptrdiff_t most = 0;
    for (const char rack : used) most = std::max(most, std::ranges::count(used, rack));
    return most;
  }
};

struct AnyRack : InRacks, testing::WithParamInterface<std::tuple<std::string, char>> {};

TEST_P(AnyRack, MayBeLostUnderARunThatTrimsItsInput) {
  options.retain = 200;
  start_on(std::get<0>(GetParam()));
  ASSERT_GT(log(kFeed).trimmed, 0);
  lose(std::get<1>(GetParam()));
  expect_all_there();
  EXPECT_GT(log(kFeed).trimmed, 1000);
}

INSTANTIATE_TEST_SUITE_P(Layouts, AnyRack,
                         testing::Combine(testing::Values("abc", "baac", "aabbc", "aaaabbbbcccc", "abcdabcdabcd",
                                                          "aaaaaaaabbc", "aaabbbcccdddeee", "aaaabb--cc-"),
                                          testing::Values('a', 'b', 'c')));

TEST_F(InRacks, OneAfterAnotherMayBeLostUntilTwoAreLeft) {
  start_on("aaaabbbbccccddddeeee");
  for (const char rack : {'b', 'a', 'c'}) {
    await_leave_to_lose_one();
    lose(rack);
    expect_all_there();
  }
  EXPECT_FALSE(rack_loss(status()).is_bearable());
}

TEST_F(InRacks, WhatWasMendedWhileOneWasAwayIsSpreadAgain) {
  start_on("aaaabbbbcccc");
  lose('b');
  expect_all_there();
  EXPECT_THAT(status().problems, Contains(HasSubstr("only two racks are up")));
  start_all();
  await_leave_to_lose_one();
  for (const Segment& segment : log(kFeed).sealed) EXPECT_LE(most_in_a_rack(segment), 2);
  for (const Segment& segment : log(kOutput).sealed) EXPECT_EQ(most_in_a_rack(segment), 1);
  EXPECT_EQ(log(kFeed).tail.ensemble.code, (Code{3, 5, 6}));
  lose('a');
  expect_all_there();
}

TEST_F(InRacks, RoundsThatWereCodedBeforeThereWereThreeAreSpreadToo) {
  start_on("aaaaaaaabb");
  ASSERT_EQ(log(kFeed).tail.ensemble.code.n, 10);
  EXPECT_THAT(rack_loss(status()).why_not, HasSubstr("takes 3"));
  add("cc");
  await_leave_to_lose_one();
  lose('a');
  expect_all_there();
}

TEST_F(InRacks, ARunThatIsClosedIsSpreadWhenAThirdJoins) {
  start_on("aaaaaabbbbbb");
  order(Verb::stop, "pair");
  const RunId closed = cluster.plan().run;
  resume("next");
  ASSERT_TRUE(world.run_until([&] { return cluster.map().find(closed) == nullptr; }, world.now() + 120s));
  add("cccccc");
  await_leave_to_lose_one();
  lose('a');
  world.run_for(5s);
  EXPECT_TRUE(input_of("pair") == frames({0, fed}, 'c'));
}

// No copy of that segment can be completed, but nothing of it is known to be lost either.
TEST_F(InRacks, ARoundThatOnlyAnAbsentOneHasLeavesNoOtherRoundToASingleRack) {
  start_on("aaabccc");
  order(Verb::stop, "pair");
  world.run_for(3s);
  const Segment before = log(kFeed).sealed.back();
  cut_all_power();
  for (std::size_t i = 0; i < racks.find('c'); ++i) {
    Drive& drive = cluster.machines()[i].computer().drive();
    for (Shard shard = 1; shard <= before.code.n; ++shard) {
      const LogFileName name{kFeed, before.epoch, before.rounds.first, shard, before.code.k};
      const std::string path = name.path(cluster.plan().run);
      if (drive.visible(path)) drive.flip_bit(path, 0);
    }
    cluster.machines()[i].start();
  }
  world.run_for(60s);
  ASSERT_THAT(status().problems, Contains(HasSubstr("has no copy of round")));
  const auto is_in_b = [&](const Holder& holder) { return racks[holder.machine] == 'b'; };
  EXPECT_GE(std::ranges::count_if(log(kFeed).sealed.back().holders, is_in_b), before.code.k);
}

TEST_F(InRacks, OneAloneAcknowledgesNothingUntilTheOthersAreForgotten) {
  start_on("aaaaabc");
  switch_off('b');
  switch_off('c');
  world.run_for(3s);
  EXPECT_FALSE(feed({fed, fed + 100}, frames({fed, fed + 100}, 'c')));
  EXPECT_THAT(status().problems, Contains(HasSubstr("the logs wait for a second rack")));
  set_standing({"m6"}, Standing::forgotten);
  expect_all_there();
}

// Bug: 1203
TEST_F(InRacks, WholeCopiesInTheOnlyOneWithRoomAreNotEnough) {
  start_on("aaabbcc");
  switch_off('c');
  world.run_for(3s);
  feed_more();
  const Epoch mirrored = log(kFeed).tail.epoch;
  start_all();
  await_leave_to_lose_one();
  set_room("bc", 0);
  EXPECT_FALSE(feed({fed, fed + 100}, frames({fed, fed + 100}, 'c')));
  for (const Holder& holder : std::vector(log(kFeed).find_segment(mirrored)->holders)) {
    if (racks[holder.machine] != 'a') machine(holder.machine).computer().cut_power();
  }
  world.run_for(20s);
  const auto is_outside_a = [&](const Holder& holder) { return racks[holder.machine] != 'a'; };
  EXPECT_TRUE(std::ranges::any_of(log(kFeed).find_segment(mirrored)->holders, is_outside_a));

  set_room("bc", Drive::kAmpleBytes);
  start_all();
  await_leave_to_lose_one();
  lose('a');
  expect_all_there();
}

// Bug: 1340
TEST_F(InRacks, ASealTakesInNoRoundsThatOnlyOneHasRoomFor) {
  start_on("acab");  // The head is in c.
  cluster.machine("m3").computer().drive().set_capacity(0);
  feed_more();
  const Epoch last = log(kFeed).tail.epoch;
  ASSERT_TRUE(feed({fed, fed + 100}, frames({fed, fed + 100}, 'c')));  // Only the head knows that these are committed.
  fed += 100;
  lose('c');
  world.run_for(20s);
  EXPECT_EQ(log(kFeed).find_segment(last), nullptr);

  set_room("b", Drive::kAmpleBytes);
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).find_segment(last) != nullptr; }, world.now() + 20s));
  start_all();
  await_leave_to_lose_one();
  lose('a');
  expect_all_there();
}

TEST_F(InRacks, ASealGoesRoundOneThatIsFull) {
  start_on("aaaabbcc");
  ASSERT_TRUE(feed({fed, fed + 100}, frames({fed, fed + 100}, 'c')));
  fed += 100;
  for (const std::size_t i : {1, 6, 7}) lose_machine(i);
  for (const char* name : {"m6", "m7"}) cluster.machine(name).start();
  set_room("c", kKiB);
  expect_all_there();
  set_room("c", Drive::kAmpleBytes);
  lose('a');
  world.run_for(5s);
  EXPECT_TRUE(read(kFeed, {0, 1100}) == frames({0, 1100}, 'c'));
}

// A machine, and how far it is from each to the next.
struct AnyThree : InRacks, testing::WithParamInterface<std::tuple<std::size_t, std::size_t>> {};

TEST_P(AnyThree, MachinesLeaveTheCheckpointThatStandsInForTrimmedInput) {
  options.retain = 200;
  start_on(std::string(12, '-'));
  world.run_for(3s);
  ASSERT_GT(log(kFeed).trimmed, 0);
  ASSERT_THAT(status().problems, IsEmpty());
  const auto [first, step] = GetParam();
  for (std::size_t i = 0; i < 3; ++i) lose_machine((first + i * step) % racks.size());
  expect_all_there();
}

INSTANTIATE_TEST_SUITE_P(Spacings, AnyThree, testing::Combine(testing::Values(1, 2, 5), testing::Values(1, 3)));

}  // namespace
}  // namespace tidelock::sim
