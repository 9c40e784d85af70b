// `switch`: when it returns, the next runs have taken over all that the old ones had.
#include <fmt/chrono.h>

#include "client/guest_planner.hpp"
#include "cluster/sky.hpp"
#include "support/small_run.hpp"
#include "upgrades/console.hpp"

namespace tidelock::sim {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct Switching : SmallRun {
  static constexpr Round kRate = 20;
  static constexpr Time kFirstSample = 10s;

  SimSwitchConsole command{cluster};
  std::optional<Sky> sky;
  std::int64_t start_s = (console.unix_time() + kFirstSample) / 1s;

  // An antenna in capitals has no receiver.
  Graph& recording(const std::string& name, std::string_view antennas) {
    std::string text = fmt::format("name = '{}'\nrate = {}\ndefaults = {{ frame = {}, params.start = {} }}\n", name,
                                   kRate, kFrameBytes, start_s);
    for (const char antenna : antennas) {
      text += fmt::format("[[node]]\nname = '{:c}'\nstage = 'input'\n", std::tolower(antenna));
      if (std::islower(antenna) != 0) text += "receiver = 'listen {node}'\nstandby = true\n";
    }
    return command.graphs[name] = parse_graph(text, name + ".toml", built_in_stages());
  }
  Graph& guest(const std::string& name, std::size_t frame_bytes = kFrameBytes) {
    const std::string text = fmt::format(
        "name = '{}'\nrate = {}\ndefaults.frame = {}\n"
        "node = [{{ name = 'a', stage = 'input' }}, {{ name = 'sum', stage = 'mix', params.seed = 2 }}]\n"
        "link = [{{ from = 'a', to = 'sum', delay = 4 }}]\noutput = [{{ name = 'out', from = 'sum' }}]\n",
        name, kRate, frame_bytes);
    return command.graphs[name] = parse_graph(text, name + ".toml", built_in_stages());
  }

  void SetUp() override {
    for (std::uint64_t host = 1; host <= 4; ++host) cluster.add_machines(1, {.cores = 4, .host = host});
    sky.emplace(cluster);
    const Graph& graph = recording("sky", "ab");
    ASSERT_TRUE(cluster.submit(graph, {.clock = {.rate = kRate}, .machines = 4, .sources = graph.sources}));
    world.run_until([] { return false; }, kFirstSample);
    for (const char* name : {"a", "b"}) sky->add(name, {.bytes_per_s = kRate * kFrameBytes, .packet_bytes = 16});
    world.run_for(10s);
  }
  void start_core(Round end = kForever) {
    const SwitchConsole::Run host = command.fetch(command.status_of("sky"));
    const Guest follows = plan_guest(guest("core"), host.plan, host.graph);
    ASSERT_TRUE(cluster.submit(guest("core"), {.rounds = end, .clock = {.rate = kRate}, .guest = follows}));
    world.run_for(5s);
  }

  std::string utc_in(Duration time) const {
    return fmt::format("{:%FT%T}", fmt::gmtime(start_s + (world.now() - kFirstSample + time) / 1s));
  }
  void go_over(std::vector<NextRun> next, std::string at = "now") {
    switch_runs(command, {.next = std::move(next), .at = std::move(at), .patience = 30s});
  }
  void go_over_to(std::string_view antennas, std::string at = "now") {
    go_over({{"sky", "sky2", recording("sky2", antennas)}}, std::move(at));
  }
  void mute(const std::string& antenna, Duration from, Duration to) {
    world.after(from, [=, this] { sky->antenna(antenna).is_dead = true; });
    world.after(to, [=, this] { sky->antenna(antenna).is_dead = false; });
  }
  bool goes_on(const std::string& run) { return is_under_way(command.status_of(run).state); }
  std::size_t runs() { return command.ask({Verb::list}).runs.size(); }
};

// Bug: 4303
TEST_F(Switching, TheOldRecordingGoesOnIfTheNextHasNoSourceForAnAntenna) {
  EXPECT_THAT([&] { go_over_to("aB"); }, ThrowsMessage<Failure>(HasSubstr("has not heard b")));
  EXPECT_TRUE(goes_on("sky"));
}

// Bug: 4207
TEST_F(Switching, ADropoutDoesNotExcuseAnAntenna) {
  mute("b", 1s, 1000s);
  EXPECT_THAT([&] { go_over_to("aB", utc_in(25s)); }, ThrowsMessage<Failure>(HasSubstr("has not heard b")));
  EXPECT_TRUE(goes_on("sky"));
}

// Bug: 4207
TEST_F(Switching, AnAntennaThatComesBackBeforeTheSeamMustBeHeard) {
  mute("b", 0s, 40s);
  world.run_for(20s);
  EXPECT_THAT([&] { go_over_to("aB", utc_in(40s)); }, ThrowsMessage<Failure>(HasSubstr("no sample of b")));
  EXPECT_TRUE(goes_on("sky"));
}

TEST_F(Switching, ADeadAntennaHoldsNothingUp) {
  mute("b", 0s, 1000s);
  world.run_for(20s);
  go_over_to("ab");
  EXPECT_FALSE(goes_on("sky"));
}

// Bug: 4403
TEST_F(Switching, TheOldRecordingGetsAFeedThatIsBehindUpToTheSeam) {
  sky->antenna("b").lateness = 3s;
  world.run_for(10s);
  go_over_to("ab");
  const Round seam = command.round_at(command.printed_time, command.fetch(command.status_of("sky")));
  for (const LogStatus& log : command.status_of("sky").logs) EXPECT_GE(log.committed, seam) << log.name;
}

TEST_F(Switching, ItGivesUpOnceNothingHasMovedForItsPatience) {
  mute("a", 5s, 1000s);
  mute("b", 5s, 1000s);
  EXPECT_THAT([&] { go_over_to("ab"); }, ThrowsMessage<Failure>(HasSubstr("run sky goes on")));
}

// Bug: 4201
TEST_F(Switching, GivingUpIsRefusedForALaterTime) {
  for (SimMachine& each : cluster.machines()) each.computer().kill_all();
  for (const char* name : {"m0", "m1"}) cluster.machine(name).start();
  world.run_for(10s);
  ASSERT_FALSE(std::ranges::all_of(command.status_of("sky").logs, &LogStatus::open));
  const SwitchOrder order{.next = {{"sky", "sky2", recording("sky2", "ab")}}, .at = utc_in(45s), .gives_up = true};
  EXPECT_THAT([&] { switch_runs(command, order); }, ThrowsMessage<BadInput>(HasSubstr("give --at now")));
  EXPECT_TRUE(goes_on("sky"));
}

// Two of the three machines of one feed's log stay off. Its standby has the samples.
TEST_F(Switching, GivingUpOneFeedLosesNothingOfEither) {
  constexpr LogId kWaiting = 1;
  const RunId old = command.status_of("sky").run;
  for (SimMachine* each : {&member(kWaiting, 0), &member(kWaiting, 1)}) each->computer().kill_all();
  world.run_for(20s);
  const Status before = command.status_of("sky");
  ASSERT_TRUE(before.logs[0].open);
  ASSERT_FALSE(before.logs[kWaiting].open);

  switch_runs(command, {.next = {{"sky", "sky2", recording("sky2", "ab")}}, .at = "now", .gives_up = true});
  world.run_for(20s);
  const Round seam = command.round_at(command.printed_time, command.fetch(before));
  EXPECT_GE(command.ask({.run = old}).logs[0].committed, seam);
  const Round first = before.logs[kWaiting].committed + kRate;
  const std::string waited = read(kWaiting, {first, seam});
  EXPECT_EQ(waited.size(), (seam - first) * kFrameBytes);
  EXPECT_EQ(waited.find('\x80'), std::string::npos);
}

// Bug: 4211
TEST_F(Switching, APinOnRoundsToComeGoesToTheNextRun) {
  const RunId old = command.status_of("sky").run;
  command.ask({.verb = Verb::pin, .run = old, .name = "past", .span = {10, 20}});
  command.ask({.verb = Verb::pin, .run = old, .name = "transit", .span = {5000, 5100}});
  command.ask({.verb = Verb::pin, .run = old, .name = "follow-0-0", .span = {0, kForever}});
  go_over_to("ab");
  const auto pins = command.status_of("sky2").pins;
  ASSERT_THAT(pins, testing::ElementsAre(testing::Key("transit")));
  EXPECT_EQ(pins.at("transit").span, (Rounds{5000, 5100}));
}

// Bug: 4212
TEST_F(Switching, NoRoundIsInBothGuests) {
  start_core();
  EXPECT_THAT(([&] {
                go_over({{"core", "core2", guest("core2")}}, utc_in(-2s));
              }),
              ThrowsMessage<BadInput>(HasSubstr("has results beyond")));
  command.before_order = [this] { world.run_for(1s); };
  go_over({{"core", "core2", guest("core2")}});
  world.run_for(20s);
  EXPECT_EQ(command.status_of("core").progress(), command.status_of("core2").options.first_round());
  EXPECT_EQ(cluster.plan().name, "core2");
}

// Bug: 4212
TEST_F(Switching, ACommandThatWasHeldUpPastItsTimeStartsNoGuest) {
  start_core();
  const std::vector<NextRun> next{{"sky", "sky2", recording("sky2", "ab")}, {"core", "core2", guest("core2")}};
  command.before_request = [this, is_held_up = false](const Request&) mutable {
    if (cluster.plan().name == "sky2" && !std::exchange(is_held_up, true)) world.run_for(20s);
  };
  EXPECT_THAT([&] { go_over(next); }, ThrowsMessage<Failure>(HasSubstr("has results beyond")));
  EXPECT_THAT([&] { go_over(next, command.printed_time); }, ThrowsMessage<BadInput>(HasSubstr("has results beyond")));
  go_over(next);
  EXPECT_EQ(command.status_of("core").progress(), command.status_of("core2").options.first_round());
}

// Bug: 4204
TEST_F(Switching, TheNextGuestHasTheOldOnesEnd) {
  start_core(9000);
  go_over({{"core", "core2", guest("core2")}});
  EXPECT_EQ(command.status_of("core2").options.rounds, 9000U);
}

// Bug: 4204
TEST_F(Switching, AGuestThatDoesNotFitIsRefusedBeforeAnythingStarts) {
  start_core();
  EXPECT_THAT(([&] {
                go_over({{"sky", "sky2", recording("sky2", "ab")}, {"core", "core2", guest("core2", 32)}});
              }),
              ThrowsMessage<BadInput>(HasSubstr("frames of 16 bytes")));
  EXPECT_EQ(runs(), 2U);
}

// Bug: 4307
TEST_F(Switching, AnotherRunMayBeDeletedMeanwhile) {
  const RunId other = cluster.submit(guest("other"), {}).value().run;
  command.before_request = [&, is_there = true](const Request& request) mutable {
    if (request.run != other || !std::exchange(is_there, false)) return;
    ASSERT_TRUE(cluster.ask({Verb::stop, other}, 30s));
    ASSERT_TRUE(cluster.ask({Verb::remove, other}, 30s));
  };
  go_over_to("ab");
  EXPECT_FALSE(goes_on("sky"));
}

}  // namespace
}  // namespace tidelock::sim
