// A backup of everything has been run, and then the original disk of an output's head returns. It has rounds that no
// other disk ever had.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::HasSubstr;

struct ReturnedOutput : Histories {
  static constexpr LogId kOut = 0;
  std::string head;
  Group others;
  Drive::Image original;
  Round of_the_backup = 0;
  Round of_the_original = 0;
  std::size_t record_bytes = 0;

  void SetUp() override {
    graph = parse_graph(R"(
name = "pair"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "noise", params = { seed = 1 } }]
output = [{ name = "out", from = "dish" }])",
                        "pair.toml", cluster.workload().catalog);
    options = {.clock = {.rate = 100}, .machines = 3};
    cluster.add_machines(3);
    resume();
    head = member(kOut, 0).computer().name();
    others = {member(kOut, 1).computer().name(), member(kOut, 2).computer().name()};
    const Etcd::Image snapshot = world.etcd().snapshot();
    std::map<std::string, Drive::Image> backup;
    for (const std::string& name : all()) backup[name] = drive(name).snapshot();
    world.run_for(20s);
    for (const std::string& name : others) cluster.machine(name).computer().cut_power();
    world.run_for(200ms);
    cut_all_power();
    original = drive(head).snapshot();
    record_bytes = RecordFormat(cluster.plan().run, kOut, 0, kFrameBytes).record_bytes();
    of_the_original = original_file().size() / record_bytes;
    for (const auto& [name, disk] : backup) drive(name).restore(disk);
    // So slowly that the backup saves nothing in an epoch of its own.
    const auto usual_cost = std::exchange(cluster.workload().round_cost, [](NodeId) { return 500ms; });
    restart_with(snapshot, all());
    order(Verb::stop, "pair");
    cluster.workload().round_cost = usual_cost;
    world.run_for(2s);
    of_the_backup = shown();
    ASSERT_LT(of_the_backup + 100, of_the_original);
  }

  Drive& drive(const std::string& name) { return cluster.machine(name).computer().drive(); }
  std::string& original_file() {
    return std::ranges::find_if(original, [](const auto& file) { return file.first.ends_with(".log"); })->second;
  }
  Round shown() { return status().logs[kOut].committed; }
  void leave_room(std::uint64_t bytes) {
    for (const std::string& name : others) drive(name).set_capacity(bytes);
  }
  void put_in(const Drive::Image& disk) {
    cluster.machine(head).computer().cut_power();
    drive(head).restore(disk);
    cluster.machine(head).start();
    world.run_for(10s);
  }
  void expect_all_of_it() {
    world.run_for(20s);
    EXPECT_EQ(shown(), of_the_original);
    EXPECT_TRUE(read(kOut) == output_for(frames({0, of_the_original}, 'c')));
    EXPECT_THAT(status().problems, testing::IsEmpty());
  }
};

TEST_F(ReturnedOutput, IsCopiedAndNotComputedAgain) {
  const Generation before = status().generation;
  put_in(original);
  expect_all_of_it();
  EXPECT_EQ(status().generation, before);
}

TEST_F(ReturnedOutput, IsNotSavedWhileOnlyOneDiskHasItAndNoReadEndsShortOfIt) {
  leave_room(0);
  put_in(original);
  EXPECT_EQ(shown(), of_the_backup);
  EXPECT_THAT(read(kOut, {of_the_backup, kForever}).substr(0, 100), HasSubstr("output out may have more"));
  leave_room(Drive::kAmpleBytes);
  expect_all_of_it();
}

TEST_F(ReturnedOutput, IsComputedAgainIfItsDiskGoesBeforeItIsCopied) {
  leave_room(0);
  put_in(original);
  put_in({});
  EXPECT_EQ(shown(), of_the_backup);
  leave_room(Drive::kAmpleBytes);
  expect_all_of_it();
}

TEST_F(ReturnedOutput, IsTakenOnlyUpToADamagedRound) {
  const Round damaged = of_the_original - 3;
  original_file()[damaged * record_bytes] ^= 1;
  cluster.on_new_plan = [&](const Plan&) {
    if (cluster.plan().has_started()) {
      EXPECT_LE(log(kOut).sealed.at(0).rounds.end, damaged);
    }
  };
  put_in(original);
  world.run_for(20s);
  EXPECT_GE(shown(), damaged);
  EXPECT_TRUE(read(kOut) == output_for(frames({0, shown()}, 'c')));
  cluster.on_new_plan = nullptr;
}

}  // namespace
}  // namespace tidelock::sim
