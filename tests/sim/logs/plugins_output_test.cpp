// Saved output that follows from a plugin is only ever copied. It has a feed's quorum, and waits as a feed does.
#include "checkpoint/stretch_store.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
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
    observe(9);
    for (const MachineId id : log(kOutput).tail.ensemble.machines()) machine(id).computer().sickness.report_delay = 10s;
    ASSERT_TRUE(feed({2000, 2010}));
    world.run_for(100ms);
    ASSERT_EQ(read(kOutput, {kEnd, kEnd + 10}), std::string(10 * kFrameBytes, '.'));
  }
  void start_all_but(const std::vector<SimMachine*>& absent) {
    for (SimMachine& each : cluster.machines()) {
      each.computer().sickness = {};
      each.computer().drive().hang(Drive::Hang::nothing);
      if (std::ranges::count(absent, &each) == 0) each.start();
    }
    world.run_for(20s);
  }
  void cut_power_and_leave_off(const std::vector<SimMachine*>& absent) {
    cut_all_power();
    start_all_but(absent);
  }
  // They are saved and read unseen while member 3 lags. After a power cut members 1 and 2 have old disks, the members
  // in those places stay off, and the stage would give other bytes.
  void hide_ten_rounds(const std::vector<std::size_t>& absent_places) {
    observe(9);
    world.run_for(2s);
    const std::array old{&member(kOutput, 1).computer().drive(), &member(kOutput, 2).computer().drive()};
    const std::array snapshots{old[0]->snapshot(), old[1]->snapshot()};
    std::vector<SimMachine*> absent;
    for (const std::size_t place : absent_places) absent.push_back(&member(kOutput, place));
    for (const MachineId id : log(kOutput).tail.ensemble.machines()) machine(id).computer().sickness.report_delay = 10s;
    member(kOutput, 3).computer().drive().hang(Drive::Hang::writes);
    ASSERT_TRUE(feed({2000, 2010}));
    world.run_for(100ms);
    ASSERT_EQ(read(kOutput, {kEnd, kEnd + 10}), std::string(10 * kFrameBytes, '.'));
    cut_all_power();
    for (const std::size_t i : {0, 1}) old[i]->restore(snapshots[i]);
    Fickle::letter = [](Round round) { return round < kEnd ? '.' : '#'; };
    start_all_but(absent);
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
  // It agrees with itself from then on, as a stage does whose bytes depend on its machine.
  static void change_the_stage() {
    Fickle::letter = [](Round) { return '#'; };
  }
  void bring_all_back() {
    for (SimMachine& each : cluster.machines()) each.computer().sickness = {};
    start_all();
    world.run_for(20s);
  }
  void accept_loss() {
    ASSERT_TRUE(cluster.ask({.verb = Verb::seal, .log = kOutput, .epoch = log(kOutput).tail.epoch}, 5s));
    world.run_for(10s);
  }
  void expect_closed() {
    EXPECT_TRUE(log(kOutput).tail.is_being_sealed());
    EXPECT_THAT(status().problems, Contains(HasSubstr("output out is closed until")));
  }
  void expect_nothing_replaced() {
    for (const Round first : {Round{0}, Round{1000}, kEnd - 1})
      EXPECT_THAT(read(kOutput, {first, kEnd}), Not(HasSubstr("#")));
  }
  void expect_all_lost() {
    EXPECT_TRUE(log(kOutput).lost.covers({0, kEnd})) << log(kOutput).lost.to_string();
    EXPECT_THAT(status().problems,
                Contains(HasSubstr("`tidelock replay --run pair --from 0 --to 2032 --name pair-to-2032`")));
    expect_nothing_replaced();
  }
};

TEST_F(PluginsOutput, AmongFiveItIsSavedOnFourMachinesOfFiveAndKeptOnFour) {
  observe(5);
  EXPECT_EQ(log(kOutput).tail.ensemble.code, (Code{1, 4, 5}));
  stop();
  world.run_for(10s);
  EXPECT_EQ(log(kOutput).segment_of(0).holders.size(), 4);
}

// So a tail of four copies that an earlier release left is widened, too.
TEST_F(PluginsOutput, ItHasFourCopiesWhileOneOfFiveIsDownAndThenFiveAgain) {
  observe(5);
  member(kOutput, 1).computer().cut_power();
  world.run_for(5s);
  trickle({2000, 2100});
  EXPECT_EQ(log(kOutput).tail.ensemble.code, (Code{1, 3, 4}));
  bring_all_back();
  trickle({2100, 2200});
  EXPECT_EQ(log(kOutput).tail.ensemble.code, (Code{1, 4, 5}));
  EXPECT_TRUE(read(kOutput) == saved + std::string(200 * kFrameBytes, '.'));
}

TEST_F(PluginsOutput, ItOutlastsAnyTwoDisksAmongFive) {
  observe(5);
  for (const std::size_t place : {0, 1}) {
    member(kOutput, place).computer().cut_power();
    member(kOutput, place).computer().drive().restore({});
  }
  world.run_for(10s);
  trickle({2000, 2100});
  bring_all_back();
  EXPECT_TRUE(read(kOutput) == saved + std::string(100 * kFrameBytes, '.'));
  EXPECT_THAT(status().problems, IsEmpty());
}

TEST_F(PluginsOutput, ItGoesOnAfterAPowerCut) {
  observe(7);
  cut_all_power();
  bring_all_back();
  trickle({2000, 2100});
  EXPECT_TRUE(read(kOutput) == saved + std::string(100 * kFrameBytes, '.'));
}

struct AmongSoMany : PluginsOutput, testing::WithParamInterface<std::tuple<std::uint32_t, std::size_t>> {};

TEST_P(AmongSoMany, AfterAPowerCutItGoesOnThoughAHolderStaysOff) {
  const auto [machines, place] = GetParam();
  observe(machines);
  cut_power_and_leave_off({&member(kOutput, place)});
  Fickle::letter = [](Round round) { return round < kEnd ? '.' : '#'; };
  trickle({2000, 2100});
  EXPECT_TRUE(read(kOutput) == saved + std::string(100 * kFrameBytes, '#'));
  EXPECT_THAT(status().problems, Not(Contains(HasSubstr("is closed"))));
}

INSTANTIATE_TEST_SUITE_P(PluginsOutput, AmongSoMany, testing::Combine(testing::Values(5, 6), testing::Values(0, 2)));

TEST_F(PluginsOutput, AfterAPowerCutItGoesOnOnceOneOfTwoAbsentHoldersIsForgottenAsStatusAdvises) {
  observe(9);
  const std::string absent = member(kOutput, 2).computer().name();
  cut_power_and_leave_off({&member(kOutput, 2), &member(kOutput, 3)});
  expect_closed();
  EXPECT_THAT(status().problems, Contains(HasSubstr("waits for " + absent + " and ")));
  EXPECT_THAT(status().problems, Contains(HasSubstr("; `tidelock forget`")));
  Fickle::letter = [](Round round) { return round < kEnd ? '.' : '#'; };
  ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = absent, .standing = Standing::forgotten}, 10s));
  world.run_for(10s);
  trickle({2000, 2100});
  EXPECT_TRUE(read(kOutput) == saved + std::string(100 * kFrameBytes, '#'));
}

TEST_F(PluginsOutput, FourCopiesGoOnAfterAPowerCutOnceAnAbsentHolderIsForgotten) {
  observe(5);
  member(kOutput, 1).computer().cut_power();
  world.run_for(5s);
  ASSERT_EQ(log(kOutput).tail.ensemble.code, (Code{1, 3, 4}));
  SimMachine& absent = member(kOutput, 2);
  cut_power_and_leave_off({&absent});
  expect_closed();
  const std::string name = absent.computer().name();
  EXPECT_THAT(status().problems, Contains(HasSubstr("waits for " + name + "; `tidelock forget`")));
  Fickle::letter = [](Round round) { return round < kEnd ? '.' : '#'; };
  ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = Standing::forgotten}, 10s));
  world.run_for(10s);
  trickle({2000, 2100});
  EXPECT_TRUE(read(kOutput) == saved + std::string(100 * kFrameBytes, '#'));
}

// The one other member that has the rounds is enough to have them taken in.
TEST_F(PluginsOutput, TwoOldDisksAndALaggardDoNotHideWhatAnAbsentHolderSaved) {
  hide_ten_rounds({0});
  EXPECT_EQ(log(kOutput).tail.state, TailState::open);
  EXPECT_EQ(read(kOutput, {kEnd, kEnd + 10}), std::string(10 * kFrameBytes, '.'));
}

// Why it must wait: the three that are heard have just what a mere power cut at kEnd would have left them.
TEST_F(PluginsOutput, TwoOldDisksAndALaggardDoNotReplaceWhatTwoAbsentHoldersHave) {
  hide_ten_rounds({0, 4});
  expect_closed();
  EXPECT_THAT(read(kOutput, {kEnd, kEnd + 10}), Not(HasSubstr("#")));
  Fickle::letter = [](Round) { return '.'; };
  bring_all_back();
  EXPECT_TRUE(read(kOutput, {0, kEnd + 10}) == std::string((kEnd + 10) * kFrameBytes, '.'));
}

struct WithRecordsOrNot : PluginsOutput, testing::WithParamInterface<bool> {};

TEST_P(WithRecordsOrNot, ErasedOutputIsNamedWithTheReplayThatMakesIt) {
  observe(3);
  stop();
  change_the_stage();
  erase_output(GetParam());
  expect_all_lost();
}

TEST_P(WithRecordsOrNot, ErasedOutputOfALiveRunWaitsForTheOperator) {
  observe(3);
  ASSERT_EQ(status().logs[kOutput].committed, kEnd);
  change_the_stage();
  erase_output(GetParam());
  expect_closed();
  expect_nothing_replaced();
  accept_loss();
  expect_all_lost();
  trickle({2000, 2100});
  EXPECT_EQ(read(kOutput, {kEnd, kEnd + 100}), std::string(100 * kFrameBytes, '#'));
}

INSTANTIATE_TEST_SUITE_P(PluginsOutput, WithRecordsOrNot, testing::Bool());

struct StoppedOrNot : WithRecordsOrNot {};

TEST_P(StoppedOrNot, ItWaitsForHoldersThatAreAway) {
  observe(9);
  if (GetParam()) stop();
  change_the_stage();
  switch_holders_off();
  expect_nothing_replaced();
  EXPECT_THAT(status().problems, Contains(HasSubstr("output out has no copy of rounds 0 to 2031 on any machine")));
  const Generation generation = cluster.plan().generation;
  world.run_for(20s);
  EXPECT_EQ(cluster.plan().generation, generation);
  bring_all_back();
  EXPECT_TRUE(read(kOutput, {0, kEnd}) == saved);
}

INSTANTIATE_TEST_SUITE_P(PluginsOutput, StoppedOrNot, testing::Bool());

TEST_F(PluginsOutput, TheFeedIsLoggedWhileItWaits) {
  observe(9);
  switch_holders_off();
  expect_closed();
  trickle({2000, 2100});
  bring_all_back();
  EXPECT_TRUE(read(kOutput) == saved + std::string(100 * kFrameBytes, '.'));
}

TEST_F(PluginsOutput, RoundsThatWereSavedUnseenReturnWithTheirDisks) {
  save_unseen();
  change_the_stage();
  switch_holders_off();
  EXPECT_THAT(read(kOutput, {kEnd, kEnd + 10}), Not(HasSubstr("#")));
  bring_all_back();
  EXPECT_TRUE(read(kOutput, {0, kEnd + 10}) == std::string((kEnd + 10) * kFrameBytes, '.'));
}

TEST_F(PluginsOutput, EmptyDisksDoNotReplaceWhatAnAbsentHolderHas) {
  observe(3);
  change_the_stage();
  cut_all_power();
  for (const std::size_t place : {0, 1}) {
    member(kOutput, place).computer().drive().restore({});
    member(kOutput, place).start();
  }
  world.run_for(20s);
  expect_nothing_replaced();
  bring_all_back();
  EXPECT_TRUE(read(kOutput, {0, kEnd}) == saved);
}

TEST_F(PluginsOutput, RecordsThatAnEarlierReleaseLeftOfPartsOfStretchesAreRemoved) {
  observe(3);
  const RunId run = cluster.plan().run;
  cut_all_power();
  Computer& computer = member(kOutput, 0).computer();
  const auto records = [&] {
    return std::ranges::count_if(computer.drive().paths(),
                                 [](const std::string& path) { return path.ends_with(".rec"); });
  };
  const auto before = records();
  computer.power_on();
  Process& writer = computer.spawn("an earlier release");
  auto& store = writer.emplace<StretchStore>(writer.loop(), writer.disk(), run, [] {});
  world.run_for(1s);
  const std::vector<std::uint32_t> fingerprints(100);
  store.add({make_record(kEndOfRecords + (StretchId{7} << 20) + 5, kMixer, begin_record({1800, 1900}, fingerprints))});
  world.run_for(1s);
  computer.cut_power();
  ASSERT_EQ(records(), before + 1);
  bring_all_back();
  EXPECT_TRUE(read(kOutput) == saved);
  EXPECT_THAT(status().problems, IsEmpty());
  EXPECT_EQ(records(), before);
}

}  // namespace
}  // namespace tidelock::sim
