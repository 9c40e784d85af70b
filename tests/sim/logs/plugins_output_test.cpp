// Output that follows from a plugin, and has lost every copy, comes back with the same bytes or not at all.
#include "checkpoint/stretch_store.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// Writes dots, but for the rounds in which the test has it write something else.
struct Fickle : Stage {
  static inline std::function<char(Round)> letter;
  explicit Fickle(const Setup& /*setup*/) {}
  void step(const Step& step) override {
    for (const PortFrame& port : step.ports) std::memset(port.data, letter(step.round), port.size);
  }
};

struct PluginsOutput : SmallRun {
  static constexpr Round kEnd = 2000 + kDelay;
  std::string saved;

  void observe(std::uint32_t machines) {
    Fickle::letter = [](Round) { return '.'; };
    cluster.workload().catalog.add({{.name = "fickle", .make = make<Fickle>}}, true);
    std::string text = kGraph;
    const std::string_view mixer = R"("mix", params = { seed = 2 })";
    text.replace(text.find(mixer), mixer.size(), R"("fickle")");
    for (std::uint32_t added = 0; added < machines; ++added, world.run_for(100ms)) cluster.add_machines(1);
    ASSERT_TRUE(cluster.submit(parse_graph(text, "pair.toml", cluster.workload().catalog),
                               {.machines = machines, .stride = 256}));
    world.run_for(500ms);
    trickle({0, 2000});
    saved = read(kOutput);
    ASSERT_EQ(saved.size(), kEnd * kFrameBytes);
  }
  // Ten more rounds are saved and read, and the coordinator does not hear of that.
  void save_unseen() {
    observe(7);
    for (const std::size_t place : {0, 1, 2}) member(kOutput, place).computer().sickness.report_delay = 10s;
    ASSERT_TRUE(feed({2000, 2010}));
    world.run_for(100ms);
    ASSERT_EQ(read(kOutput, {kEnd, kEnd + 10}), std::string(10 * kFrameBytes, '.'));
  }
  // In the middle of a stretch.
  void move_the_node() {
    SimMachine& home = machine(cluster.plan().placement[kMixer]);
    home.computer().cut_power();
    world.run_for(10s);
    trickle({2000, 3000});
    home.start();
    world.run_for(20s);
    saved = read(kOutput);
    ASSERT_EQ(saved.size(), (kEnd + 1000) * kFrameBytes);
  }
  void stop() {
    cluster.ask({.verb = Verb::stop}, 1s);
    world.run_for(3s);
  }
  void erase_output(bool with_records) {
    const RunId run = cluster.plan().run;
    cut_all_power();
    for (SimMachine& each : cluster.machines()) {
      Drive::Image image = each.computer().drive().snapshot();
      image.erase(LogFileName{kOutput, 0, 0}.path(run));
      std::erase_if(
          image, [&](const auto& file) { return with_records && file.first.starts_with(StretchStore::folder(run)); });
      each.computer().drive().restore(image);
    }
    start_all();
    world.run_for(15s);
  }
  void switch_holders_off() {
    for (const Holder& holder : Segment(log(kOutput).segment_of(0)).holders)
      machine(holder.machine).computer().cut_power();
    world.run_for(15s);
  }
  static void differ_in(Round odd) {
    Fickle::letter = [odd](Round round) { return round == odd ? '#' : '.'; };
  }
  // First in one way, and then in another.
  static void keep_differing_in(Round odd) {
    Fickle::letter = [odd, times = 0](Round round) mutable { return round != odd ? '.' : ++times == 1 ? '#' : '$'; };
  }
  void expect_caught(Round round) {
    EXPECT_EQ(read(kOutput).find_first_of("#$"), std::string::npos);
    EXPECT_THAT(cluster.plan().failure, HasSubstr("node sum is not deterministic"));
    EXPECT_THAT(cluster.plan().failure, HasSubstr(fmt::format("round {}", round)));
  }
  void expect_mended() {
    EXPECT_TRUE(read(kOutput) == saved);
    EXPECT_THAT(cluster.plan().failure, IsEmpty());
  }
};

struct OneOddRound : PluginsOutput, testing::WithParamInterface<Round> {};

TEST_P(OneOddRound, IsCaughtByItsRecord) {
  observe(3);
  stop();
  differ_in(GetParam());
  erase_output(false);
  expect_caught(GetParam());
  EXPECT_TRUE(log(kOutput).lost.covers({GetParam(), kEnd}));
}

INSTANTIATE_TEST_SUITE_P(PluginsOutput, OneOddRound, testing::Values(0, 1000, PluginsOutput::kEnd - 1));

TEST_F(PluginsOutput, WithNoRecordItMustComeOutTheSameTwice) {
  observe(3);
  stop();
  keep_differing_in(1900);
  erase_output(true);
  expect_caught(1900);
}

TEST_F(PluginsOutput, ATrialEndsWhereItsInputIsLost) {
  observe(3);
  const RunId run = cluster.plan().run;
  cut_all_power();
  for (SimMachine& each : cluster.machines()) {
    Drive::Image image = each.computer().drive().snapshot();
    image.at(LogFileName{kFeed, 0, 0}.path(run))[300 * RecordFormat(run, kFeed, 0, kFrameBytes).record_bytes()] ^= 1;
    std::erase_if(image, [&](const auto& file) { return file.first.starts_with(StretchStore::folder(run) + "/1-"); });
    each.computer().drive().restore(image);
  }
  erase_output(false);
  EXPECT_TRUE(read(kOutput, {0, 300}) == saved.substr(0, 300 * kFrameBytes));
  EXPECT_TRUE(read(kOutput, {600, kEnd}) == saved.substr(600 * kFrameBytes))
      << testing::PrintToString(status().problems);
}

struct SoundPlugin : PluginsOutput, testing::WithParamInterface<bool> {};

TEST_P(SoundPlugin, ErasedOutputComesBack) {
  observe(3);
  if (GetParam()) stop();
  erase_output(false);
  expect_mended();
}

TEST_P(SoundPlugin, ErasedOutputComesBackWithoutRecords) {
  observe(3);
  if (GetParam()) stop();
  erase_output(true);
  expect_mended();
}

TEST_P(SoundPlugin, OutputDoesNotWaitForHoldersThatAreAway) {
  observe(7);
  if (GetParam()) stop();
  switch_holders_off();
  expect_mended();
}

TEST_P(SoundPlugin, NorDoesItIfItsNodeHasMoved) {
  observe(7);
  move_the_node();
  if (GetParam()) stop();
  switch_holders_off();
  expect_mended();
}

INSTANTIATE_TEST_SUITE_P(PluginsOutputStopped, SoundPlugin, testing::Bool());

TEST_F(PluginsOutput, HoldersThatReturnStillHaveWhatWasSaved) {
  observe(7);
  stop();
  differ_in(1000);
  switch_holders_off();
  expect_caught(1000);
  start_all();
  world.run_for(10s);
  EXPECT_TRUE(read(kOutput).starts_with(saved));
}

TEST_F(PluginsOutput, ItWaitsForHoldersIfTheRecordsAreAwayToo) {
  observe(9);
  stop();
  differ_in(1000);
  for (SimMachine& each : cluster.machines()) {
    if (log(kOutput).is_held_by(cluster.plan().find_machine(each.computer().name()))) continue;
    each.computer().drive().fail_reads(".rec");
    each.computer().cut_power();
    each.start();
  }
  switch_holders_off();
  EXPECT_THAT(read(kOutput), Not(HasSubstr("#")));
  start_all();
  world.run_for(10s);
  expect_mended();
}

// The stage agrees with itself from then on, as one does whose bytes depend on its machine.
struct OddRoundOfTheLastStretch : OneOddRound {};

TEST_P(OddRoundOfTheLastStretch, IsCaughtThoughItsNodeAndHoldersAreWiped) {
  observe(7);
  differ_in(GetParam());
  for (const Holder& holder : Segment(log(kOutput).segment_of(0)).holders) {
    machine(holder.machine).computer().cut_power();
    machine(holder.machine).computer().drive().restore({});
  }
  start_all();
  world.run_for(15s);
  expect_caught(GetParam());
}

TEST_P(OddRoundOfTheLastStretch, IsCaughtThoughItsNodeHasMoved) {
  observe(7);
  move_the_node();
  stop();
  differ_in(GetParam());
  erase_output(false);
  expect_caught(GetParam());
}

INSTANTIATE_TEST_SUITE_P(PluginsOutput, OddRoundOfTheLastStretch, testing::Values(1850, PluginsOutput::kEnd - 1));

TEST_F(PluginsOutput, RoundsSavedUnseenAreComparedWithTheFirstTime) {
  save_unseen();
  differ_in(kEnd + 5);
  switch_holders_off();
  EXPECT_THAT(read(kOutput, {kEnd, kEnd + 10}), Not(HasSubstr("#")));
  expect_caught(kEnd + 5);
}

// The run goes on, and passes those rounds on its way. What it makes of them then must not vouch for a later replay.
TEST_F(PluginsOutput, OnlyRoundsWithNoFingerprintWaitForTheirHolders) {
  observe(9);
  const std::vector<Holder> holders = log(kOutput).segment_of(0).holders;
  differ_in(kEnd - 1);
  cut_all_power();
  start_all();
  for (const Holder& holder : holders) machine(holder.machine).computer().cut_power();
  world.run_for(20s);
  trickle({2000, 3000});
  SimMachine& other = member(kOutput, 2);
  other.computer().cut_power();
  world.run_for(2s);
  other.start();
  world.run_for(20s);
  EXPECT_TRUE(read(kOutput, {0, 1824}) == saved.substr(0, 1824 * kFrameBytes));
  EXPECT_THAT(read(kOutput, {kEnd - 1, kEnd}), Not(HasSubstr("#")));
  const Generation generation = cluster.plan().generation;
  world.run_for(20s);
  EXPECT_EQ(cluster.plan().generation, generation);
  start_all();
  world.run_for(10s);
  EXPECT_TRUE(read(kOutput).starts_with(saved));
}

TEST_F(PluginsOutput, TheLastRoundsOfAnAbandonedTailAreCheckedToo) {
  save_unseen();
  keep_differing_in(kEnd + 5);
  switch_holders_off();
  EXPECT_THAT(read(kOutput, {kEnd, kEnd + 10}), Not(HasSubstr("#")));
  expect_caught(kEnd + 5);
}

TEST_F(PluginsOutput, WhatAnAbandonedTailHadSavedReturnsWithItsDisks) {
  save_unseen();
  keep_differing_in(kEnd);
  switch_holders_off();
  expect_caught(kEnd);
  for (SimMachine& each : cluster.machines()) each.computer().sickness = {};
  start_all();
  world.run_for(10s);
  EXPECT_EQ(read(kOutput, {0, kEnd + 10}), std::string((kEnd + 10) * kFrameBytes, '.'));
}

}  // namespace
}  // namespace tidelock::sim
