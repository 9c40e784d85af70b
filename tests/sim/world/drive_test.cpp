#include <gmock/gmock.h>

#include "world/world.hpp"

namespace tidelock::sim {
namespace {

using testing::ElementsAre;
using testing::IsSupersetOf;

struct Machine {
  explicit Machine(std::uint64_t seed = 1) : world(seed, Weather{.sector_bytes = 2}) {}

  void start_write(std::uint64_t offset, const std::string& text) {
    result.reset();
    process.disk().write("d/f", offset, {Buffer(text)}, [this](DiskResult given) { result = given; });
  }
  DiskResult write(std::uint64_t offset, const std::string& text) {
    start_write(offset, text);
    world.run_for(1s);
    return result.value();
  }
  void run_until_visible(const std::string& text) {
    ASSERT_TRUE(world.run_until([&] { return drive.visible("d/f") == text; }, 1h));
  }
  std::string after_power_cut() {
    computer.cut_power();
    return std::string(drive.visible("d/f").value_or("missing"));
  }

  World world;
  Computer& computer = world.add_computer("a");
  Drive& drive = computer.drive();
  Process& process = computer.spawn("agent");
  std::optional<DiskResult> result;
};

// What a power cut leaves after `prepare`, over many seeds.
std::set<std::string> outcomes(const std::function<void(Machine&)>& prepare) {
  std::set<std::string> seen;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Machine machine(seed);
    prepare(machine);
    seen.insert(machine.after_power_cut());
  }
  return seen;
}

TEST(SimPowerCut, TearsUnsyncedBytesBySectorAndSparesSyncedOnes) {
  const auto seen = outcomes([](Machine& machine) {
    machine.write(0, "abc");
    machine.start_write(3, "defgh");
    machine.run_until_visible("abcdefgh");
    EXPECT_EQ(machine.drive.durable("d/f"), "abc");
  });
  EXPECT_THAT(seen, IsSupersetOf<std::string>({"abc", "abcde", "abcdefgh", std::string("abcd\0\0gh", 8)}));
  EXPECT_THAT(seen, testing::Each(testing::StartsWith("abc")));
}

TEST(SimPowerCut, MayLoseANewNameOrBringBackARemovedFile) {
  EXPECT_THAT(outcomes([](Machine& machine) { machine.start_write(0, "ab"); }), ElementsAre("", "missing"));
  const auto seen = outcomes([](Machine& machine) {
    machine.write(0, "ab");
    machine.process.disk().remove("d/f");
    EXPECT_TRUE(machine.process.disk().list("d").empty());
  });
  EXPECT_THAT(seen, ElementsAre("ab", "missing"));
}

TEST(SimPowerCut, LeavesAReplacedFileOldOrNewAndNewOnceConfirmed) {
  const auto replace = [](Machine& machine) {
    machine.write(0, "old one");
    machine.process.disk().replace("d/f", {Buffer("new")}, [](DiskResult) {});
    machine.run_until_visible("new");
  };
  EXPECT_THAT(outcomes(replace), ElementsAre("new", "old one"));
  EXPECT_THAT(outcomes([&](Machine& machine) { replace(machine), machine.world.run_for(1s); }), ElementsAre("new"));
}

TEST(SimPowerCut, SparesWhatAKilledProcessWroteOnceItsSuccessorListedIt) {
  const auto seen = outcomes([](Machine& machine) {
    machine.start_write(0, "abcd");
    machine.run_until_visible("abcd");
    machine.process.kill();
    machine.world.run_for(1s);
    EXPECT_EQ(machine.drive.durable("d/f"), std::nullopt);
    EXPECT_EQ(machine.computer.spawn("next").disk().list("d").at(0).name, "f");
  });
  EXPECT_THAT(seen, ElementsAre("abcd"));
}

struct SimDisk : testing::Test, Machine {};

TEST_F(SimDisk, WritesFinishOutOfOrder) {
  std::vector<int> order;
  for (int i = 0; i < 20; ++i) process.disk().write("f", i, {Buffer("x")}, [&, i](DiskResult) { order.push_back(i); });
  world.run_for(1s);
  EXPECT_EQ(order.size(), 20);
  EXPECT_FALSE(std::ranges::is_sorted(order));
}

TEST_F(SimDisk, AReadPastTheEndIsShort) {
  write(0, "abc");
  std::map<int, std::string> got;
  for (int at : {1, 9}) process.disk().read("d/f", at, 5, [&, at](const Buffer& bytes) { got[at] = bytes.text(); });
  world.run_for(1s);
  EXPECT_THAT(got, ElementsAre(testing::Pair(1, "bc"), testing::Pair(9, "")));
}

TEST_F(SimDisk, AFullDiskTakesPartOfAWriteAndTheRestOnceThereIsRoom) {
  drive.set_capacity(4);
  EXPECT_EQ(write(0, "abcdef"), DiskResult::full);
  EXPECT_EQ(drive.visible("d/f"), "abcd");
  drive.set_capacity(10);
  EXPECT_EQ(write(0, "abcdef"), DiskResult::ok);
  EXPECT_EQ(process.disk().free_bytes(), 4);
  process.disk().remove("d/f");
  EXPECT_EQ(process.disk().free_bytes(), 10);
}

TEST_F(SimDisk, AFailedSyncEndsTheProcessAndLeavesNothingDurable) {
  drive.fail_next_syncs(1);
  start_write(0, "ab");
  world.run_for(1s);
  EXPECT_FALSE(process.alive());
  EXPECT_EQ(result, std::nullopt);
  EXPECT_EQ(drive.durable("d/f"), std::nullopt);
}

TEST_F(SimDisk, ADiskCanRotTurnOldOrTurnEmpty) {
  write(0, "ab");
  const Drive::Image image = drive.snapshot();
  write(2, "cd");
  drive.flip_bit("d/f", 8);
  EXPECT_EQ(drive.durable("d/f"), "accd");
  drive.restore(image);
  EXPECT_EQ(drive.visible("d/f"), "ab");
  EXPECT_EQ(drive.flip_random_bit(), "d/f");
  EXPECT_NE(drive.visible("d/f"), "ab");
  drive.wipe();
  EXPECT_EQ(after_power_cut(), "missing");
  EXPECT_EQ(drive.used_bytes(), 0);
}

}  // namespace
}  // namespace tidelock::sim
