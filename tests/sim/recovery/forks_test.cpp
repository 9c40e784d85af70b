// Two groups of machines each go on from one snapshot of etcd, and then meet.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Two of five or more machines take no input, until so many of the others are drained that four are left.
void let_a_pair_take_input(Histories& test, const Histories::Group& up) {
  Histories::Group away = test.all();
  if (up.size() > 2 || away.size() < Code::kLeastCoded) return;
  test.resume();
  const Round end = test.status().logs[Histories::kFeed].committed;
  EXPECT_FALSE(test.feed({end, end + 1}, Histories::frames({end, end + 1}, 'x')));
  std::erase_if(away, [&](const std::string& name) { return std::ranges::count(up, name) > 0; });
  test.set_standing({away.begin() + 2, away.end()}, Standing::drained);
}

// A seed decides the size of the cluster, who goes on with what, and in which order they come back.
struct AnyTwoHistories : Histories, testing::WithParamInterface<int> {};

TEST_P(AnyTwoHistories, LoseNoAcknowledgedRoundAndGiveNoWrongOne) {
  Random random(GetParam());
  const auto machines = static_cast<std::uint32_t>(random.between(4, 7));
  const Etcd::Image snapshot = begin(machines);
  Group one = all();
  for (std::size_t i = 0; i < one.size(); ++i) std::swap(one[i], one[random.between(i, one.size() - 1)]);
  const Group other(one.begin() + static_cast<std::ptrdiff_t>(random.between(2, machines - 2)), one.end());
  one.resize(machines - other.size());
  const auto draw_end = [&] { return kCommon + (random.chance(0.3) ? 0 : random.between(1, 500)); };

  leave_on(one);
  let_a_pair_take_input(*this, one);
  const std::string first = go_on(draw_end(), 'a');
  if (random.chance(0.5)) leave_on({one.begin() + (one.size() > 2 ? 1 : 0), one.end()});
  const Etcd::Image later = world.etcd().snapshot();
  restart_with(snapshot, other);
  let_a_pair_take_input(*this, other);
  const std::string second = go_on(draw_end(), 'b');

  const Etcd::Image etcds[] = {{}, snapshot, later, world.etcd().snapshot()};
  Group early = all();
  if (random.chance(0.6)) early = random.chance(0.5) ? one : other;
  restart_with(random.pick(etcds), early);
  if (cluster.map().phase == Phase::suspended) recover(early.size());
  leave_on(all());
  if (cluster.map().phase == Phase::suspended) recover(machines);
  if (!cluster.map().standings.empty()) set_standing(all(), Standing::in_service);
  world.run_for(15s);

  std::multiset<std::string> expected{first, second};
  if (first.starts_with(second) || second.starts_with(first)) expected = {std::max(first, second)};
  const std::vector<std::string> versions = names();
  std::map<std::string, std::string> inputs;
  std::multiset<std::string> found;
  for (const std::string& name : versions) {
    chosen = {name};
    found.insert(inputs[name] = read(kFeed));
  }
  ASSERT_TRUE(found == expected) << testing::PrintToString(versions) << inputs.begin()->second.size() << " "
                                 << first.size() << " " << second.size();
  for (const std::string& name : versions) {
    chosen = {name};
    expect_whole(inputs[name]);
  }
  if (versions.size() > 1) {
    EXPECT_THAT(status().problems, Contains(HasSubstr("the disks disagree on the input of run pair")));
    EXPECT_EQ(status().name, "pair");
    const std::string doomed = random.pick(versions);
    chosen = {doomed};
    const RunId run = client().second.plan().run;
    ASSERT_TRUE(cluster.ask({Verb::stop, run}, 10s));
    ASSERT_TRUE(cluster.ask({Verb::remove, run}, 30s));
  }
  chosen = {names().at(0)};
  expect_to_go_on(inputs[chosen.name]);
  EXPECT_THAT(status().problems, IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(Seeds, AnyTwoHistories, testing::Range(1, 41));

// The first history has been made on the east machines, and the second may be on the west ones.
struct TwoWings : Histories {
  const Group east{"m0", "m1", "m2"};
  const Group west{"m3", "m4", "m5"};
  Etcd::Image snapshot;
  std::string first;

  void feed_the_east() {
    snapshot = begin(6);
    leave_on(east);
    first = go_on(700, 'a');
    order(Verb::stop, "pair");
  }
  void turn_to_the_west() { restart_with(snapshot, west); }
  void meet() {
    leave_on(all());
    if (cluster.map().phase == Phase::suspended) recover(6);
    world.run_for(10s);
  }
  std::string fork_name() { return names().at(1); }
};

TEST_F(TwoWings, EpochsThatWereNeverWrittenToDoNotOutrankOneThatWas) {
  feed_the_east();
  turn_to_the_west();
  go_on(kCommon, 'b');
  for (int restart = 0; restart < 3; ++restart) restart_with(world.etcd().snapshot(), west);
  meet();
  EXPECT_THAT(names(), ElementsAre("pair"));
  expect_whole(first);
}

TEST_F(TwoWings, AForkThatHasTheSameBytesIsDroppedWithoutAnAlarm) {
  feed_the_east();
  turn_to_the_west();
  const std::string resent = go_on(800, 'a');
  meet();
  EXPECT_THAT(names(), ElementsAre("pair"));
  EXPECT_THAT(status().problems, IsEmpty());
  expect_whole(resent);
}

TEST_F(TwoWings, AResumptionOnALateDiskDoesNotSetTheForkGoing) {
  feed_the_east();
  leave_on({"m1", "m2"});
  for (SimMachine& each : cluster.machines()) each.computer().jump_unix_time(1h);
  resume();
  for (SimMachine& each : cluster.machines()) each.computer().jump_unix_time(-1h);
  turn_to_the_west();
  go_on(800, 'b');
  leave_on({"m0", "m3", "m4", "m5"});
  recover(4);
  ASSERT_EQ(names().size(), 2);
  meet();
  EXPECT_EQ(cluster.ask({.run = id_of(fork_name())}, 10s).value().state, RunState::stopped);
}

TEST_F(TwoWings, TheVersionThatWasFedLastGetsTheNameIfItIsHeardBeforeTheRunGoesOn) {
  feed_the_east();
  turn_to_the_west();
  const std::string second = go_on(800, 'b');
  restart_with({}, east);
  recover(3);
  meet();
  EXPECT_EQ(input_of("pair"), second);
  EXPECT_EQ(input_of(fork_name()), first);
}

TEST_F(TwoWings, APinThatBothHistoriesHaveMadeKeepsNoFork) {
  const auto pin = [&] {
    ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .run = cluster.plan().run, .name = "burst", .span = {150, 250}}, 10s));
  };
  feed_the_east();
  pin();
  turn_to_the_west();
  go_on(800, 'a');
  pin();
  meet();
  EXPECT_THAT(names(), ElementsAre("pair"));
}

TEST_F(TwoWings, ADeletionSparesWhatAnotherHistoryHasBeenFedSince) {
  feed_the_east();
  order(Verb::remove, "pair");
  turn_to_the_west();
  const std::string second = go_on(800, 'b');
  meet();
  EXPECT_THAT(names(), ElementsAre("pair"));
  EXPECT_EQ(input_of("pair"), second);
}

TEST_F(TwoWings, OneHistorysRetentionTakesNoRoundOfTheOther) {
  feed_the_east();
  turn_to_the_west();
  options.retain = 50;
  resume();
  for (Rounds some{kCommon, kCommon + 10}; some.end < 1500; some = {some.end, some.end + 10}) {
    ASSERT_TRUE(feed(some, frames(some, 'b')));
    world.run_for(50ms);
  }
  world.run_for(5s);
  ASSERT_GT(log(kFeed).trimmed, 700);
  meet();
  EXPECT_EQ(input_of(fork_name()), first);
}

TEST_F(TwoWings, TheSubmissionThatWasGivenLastStandsThoughTheOtherHistoryHasMoreChanges) {
  snapshot = begin(6);
  leave_on(east);
  options.retain = 100'000;
  for (int again = 0; again < 20; ++again) resume();
  turn_to_the_west();
  options.retain = kForever;
  resume();
  meet();
  EXPECT_EQ(status().options.retain, kForever);
}

// Or a record that was never acknowledged, on a disk that the seal did without, could take the name from the run.
TEST_F(Histories, AnEpochIsLaterThanAnEmptyOneBeforeItThoughTheClocksHaveGoneBack) {
  start(3);
  const auto reopen_after_a_jump = [&](Duration by) {
    for (SimMachine& each : cluster.machines()) each.computer().jump_unix_time(by);
    restart_with(world.etcd().snapshot(), all());
    return log(kFeed).tail.opened.at;
  };
  const std::uint64_t empty_at = reopen_after_a_jump(1h);
  EXPECT_GT(reopen_after_a_jump(-1h), empty_at);
}

TEST_F(Histories, AGraphThatEtcdLosesJustAfterARecoveryHasUploadedItIsUploadedAgain) {
  begin(3);
  const BlobName graph = cluster.plan().graph;
  restart_with({}, all());
  const auto has_graph = [&] { return world.etcd().peek(first_key_of(graph)).revision != kAbsent; };
  world.weather().etcd = {10ms, 1ms};
  Etcd::Image before;
  bool is_done = false;
  Process& watcher = cluster.machine("m0").computer().spawn("watcher");
  watcher.emplace<Ticker>(watcher.loop(), 1ms, [&] {
    if (!has_graph()) return void(before = world.etcd().snapshot());
    if (!std::exchange(is_done, true)) cluster.restore_etcd(before);
  });
  recover(3);
  world.run_for(2s);
  EXPECT_TRUE(has_graph());
}

// The parameter says whether the west has seen the run start.
struct UnfedWings : TwoWings, testing::WithParamInterface<bool> {
  UnfedWings() {
    graph = parse_graph(R"(
name = "pair"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "noise", params = { seed = 1 } }]
output = [{ name = "out", from = "dish" }])",
                        "lone.toml", cluster.workload().catalog);
    cluster.add_machines(6);
    options.rounds = 100;
  }
};

TEST_P(UnfedWings, AnOutputHasNoEndWhileUnheardDisksMayKnowOfALongerSubmission) {
  options.machines = GetParam() ? 6 : 7;
  resume();
  leave_on(east);
  options.rounds = 200;
  options.machines = 2;
  resume();
  world.run_for(5s);
  const std::string all_saved = read(0);
  ASSERT_EQ(all_saved.size(), 200 * kFrameBytes);
  restart_with({}, west);
  recover(3);
  options.rounds = 100;
  resume();
  world.run_for(5s);
  EXPECT_TRUE(read(0).find("may have more") != std::string::npos);
  meet();
  EXPECT_TRUE(read(0) == all_saved);
}

TEST_F(UnfedWings, NoDoubtIsLeftOnceTheUnheardDisksHaveBroughtNothing) {
  options.machines = 6;
  resume();
  world.run_for(5s);
  restart_with({}, west);
  recover(3);
  options = {.clock = {Pacing::greedy, 100}, .stride = 100};
  resume();
  world.run_for(5s);
  ASSERT_TRUE(log(0).catching_up());
  order(Verb::stop, "pair");
  meet();
  EXPECT_THAT(status().problems, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Started, UnfedWings, testing::Bool());

TEST_F(TwoWings, AFollowerIsNeverGivenRoundsOfBoth) {
  feed_the_east();
  const auto [process, view] = client();
  std::string failure;
  process.on_failure = [&](const std::string& message) { failure = message; };
  process.emplace<ReadClient>(view, kFeed, Rounds{700, kForever}, true);
  console.pause_all();
  turn_to_the_west();
  Computer& elsewhere = world.add_computer("antenna");
  resume();
  Process& antenna = elsewhere.spawn("feed");
  auto& its_view = antenna.emplace<ClusterView>(antenna.loop(), antenna.network(), antenna.store());
  world.run_for(1s);
  ASSERT_TRUE(feed({antenna, its_view}, {kCommon, 800}, frames({kCommon, 800}, 'b')));
  meet();
  console.resume_all();
  world.run_for(5s);
  EXPECT_THAT(failure, HasSubstr("the disks disagree"));
}

TEST_F(TwoWings, AFollowerTakesNoRoundFromMachinesThatServeAnOldSnapshot) {
  snapshot = begin(6);
  leave_on(east);
  go_on(700, 'a');
  const auto [process, view] = client();
  auto& reader = process.emplace<ReadClient>(view, kFeed, Rounds{700, kForever}, true);
  reader.next([](const std::optional<Frames>&) {});
  world.run_for(1s);
  turn_to_the_west();
  for (int restart = 0; restart < 5; ++restart) resume(), order(Verb::stop, "pair");
  go_on(800, 'b');
  ASSERT_GE(cluster.plan().version.sequence, view.plan().version.sequence);
  world.run_for(5s);
  EXPECT_EQ(reader.position(), 700U);
}

TEST_F(TwoWings, AVersionThatWasDeletedIsNotBroughtBackByADiskThatWasAway) {
  feed_the_east();
  turn_to_the_west();
  const std::string second = go_on(800, 'b');
  leave_on({"m0", "m1", "m3", "m4", "m5"});
  recover(5);
  set_standing({"m2"}, Standing::forgotten);
  ASSERT_EQ(input_of(fork_name()), first);
  order(Verb::remove, fork_name());
  chosen = {};
  restart_with({}, all());
  meet();
  EXPECT_THAT(names(), ElementsAre("pair"));
  expect_to_go_on(second);
}

TEST_F(TwoWings, DisksThatComeLateAddToTheVersionThatWasKeptAfterTheOtherWasDeleted) {
  feed_the_east();
  leave_on({"m1", "m2"});
  let_a_pair_take_input(*this, {"m1", "m2"});
  resume();
  first += frames({700, 900}, 'a');
  ASSERT_TRUE(feed({700, 900}, frames({700, 900}, 'a')));
  turn_to_the_west();
  go_on(800, 'b');
  leave_on({"m0", "m3", "m4", "m5"});
  recover(4);
  set_standing({"m1", "m2"}, Standing::forgotten);
  const std::string kept = fork_name();
  order(Verb::stop, "pair");
  order(Verb::remove, "pair");
  meet();
  EXPECT_THAT(names(), ElementsAre(kept));
  EXPECT_EQ(input_of(kept), first);
}

// The disks have given the east's files to a fork. Then etcd goes back to when that history was the run.
// A recovery hears of runs in the order of their ids, which the parameter varies.
struct EtcdFromBeforeTheFork : TwoWings, testing::WithParamInterface<int> {
  Etcd::Image of_the_fork;

  void SetUp() override {
    for (int draws = 0; draws < GetParam(); ++draws) world.random().next();
    feed_the_east();
    of_the_fork = world.etcd().snapshot();
    turn_to_the_west();
  }
  void put_it_back_and_expect(std::multiset<std::string> inputs) {
    world.run_for(5s);
    lose_etcd(of_the_fork);
    recover(6);
    world.run_for(20s);
    for (const std::string& name : names()) {
      const std::string input = input_of(name);
      EXPECT_EQ(inputs.erase(input), 1U) << name << " ends with " << input.substr(std::max(input.size(), 80UL) - 80);
    }
    EXPECT_EQ(inputs.size(), 0U);
  }
};

TEST_P(EtcdFromBeforeTheFork, BringsNoThirdVersion) {
  const std::string second = go_on(800, 'b');
  meet();
  put_it_back_and_expect({first, second});
}

TEST_P(EtcdFromBeforeTheFork, LosesNothingThatADeletionHadSpared) {
  order(Verb::remove, "pair");
  meet();
  ASSERT_EQ(input_of("pair"), first);
  put_it_back_and_expect({first});
}

TEST_P(EtcdFromBeforeTheFork, LosesNothingOfAForkThatWasKeptInPlaceOfItsRun) {
  go_on(800, 'b');
  meet();
  order(Verb::stop, "pair");
  order(Verb::remove, "pair");
  put_it_back_and_expect({first});
}

TEST_P(EtcdFromBeforeTheFork, DoesNotBringADeletedForkBack) {
  const std::string second = go_on(800, 'b');
  meet();
  order(Verb::remove, fork_name());
  put_it_back_and_expect({second});
}

TEST_P(EtcdFromBeforeTheFork, BringsNothingBackIfBothWereDeleted) {
  order(Verb::remove, "pair");
  meet();
  order(Verb::remove, "pair");
  put_it_back_and_expect({});
}
INSTANTIATE_TEST_SUITE_P(Ids, EtcdFromBeforeTheFork, testing::Range(0, 4));

TEST_F(TwoWings, ARecoveryEndsHoweverManyRunsHaveForked) {
  constexpr int kRuns = 24;
  cluster.add_machines(6);
  world.run_for(1s);
  const auto feed_each = [&](Rounds rounds, char voice) {
    for (int run = 0; run < kRuns; ++run) {
      chosen = {fmt::format("night{}", run)};
      resume(chosen.name);
      ASSERT_TRUE(feed(rounds, frames(rounds, voice)));
      order(Verb::stop, chosen.name);
    }
  };
  feed_each({0, 10}, 'c');
  snapshot = world.etcd().snapshot();
  leave_on(east);
  feed_each({10, 20}, 'a');
  turn_to_the_west();
  feed_each({10, 20}, 'b');
  meet();
  EXPECT_EQ(names().size(), 2 * kRuns);
}

}  // namespace
}  // namespace tidelock::sim
