// A version of a run goes only if what is left has every round that it must keep, and every order that it was given.
#include "client/control_call.hpp"
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

struct Wings : Histories {
  const Group east{"m0", "m1", "m2"};
  const Group west{"m3", "m4", "m5"};
  Etcd::Image snapshot;

  void use_graph(const char* text) { graph = parse_graph(text, "pair.toml", cluster.workload().catalog); }
  void do_without_a_feed() {
    use_graph(R"(
name = "pair"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "noise", params = { seed = 1 } }]
output = [{ name = "out", from = "dish" }])");
  }
  void turn_to_the_west() { restart_with(snapshot, west); }
  void meet() {
    leave_on(all());
    if (cluster.map().phase == Phase::suspended) recover(cluster.machines().size());
    world.run_for(15s);
  }
  void pin(Rounds span) {
    ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .run = id_of("pair"), .name = "burst", .span = span}, 10s));
  }
  void move_clocks(Duration by) {
    for (SimMachine& each : cluster.machines()) each.computer().jump_unix_time(by);
  }
  void feed_slowly(Rounds rounds, char voice) {
    for (Round first = rounds.first; first < rounds.end; first += 20, world.run_for(100ms))
      ASSERT_TRUE(feed({first, first + 20}, frames({first, first + 20}, voice)));
    world.run_for(3s);
  }
  // What each run gives of those rounds.
  std::vector<std::string> read_each(LogId id, Rounds rounds) {
    std::vector<std::string> found;
    for (const std::string& name : names()) {
      chosen = {name};
      found.push_back(read(id, rounds));
    }
    chosen = {};
    return found;
  }
  Status status_of(const std::string& name) { return cluster.ask({.run = id_of(name)}, 10s).value(); }
};

// The east is given an order that keeps rounds. The west misses it, computes the same rounds, and trims them.
struct AMissedOrder : Wings, testing::WithParamInterface<std::tuple<bool, bool, bool>> {};

TEST_P(AMissedOrder, KeepsItsRoundsThoughTheOtherHistoryHasTrimmedThem) {
  const auto [is_pin, is_fed, is_etcd_emptied] = GetParam();
  constexpr Rounds kSpan{1000, 1100};
  if (!is_fed) do_without_a_feed();
  options = {.clock = {Pacing::greedy, 100}, .retain = 300, .machines = 6, .stride = 100};
  cluster.add_machines(6);
  resume();
  options.machines = 2;
  if (is_fed) {
    ASSERT_TRUE(feed({0, 4000}, frames({0, 4000}, 'c')));
    // So that either wing has all of it.
    for (const Group& wing : {Group{"m0", "m1", "m3", "m4"}, all()}) leave_on(wing);
  }
  snapshot = world.etcd().snapshot();
  const LogId output = is_fed ? kOutput : 0;
  ASSERT_LT(log(output).trimmed, kSpan.first - 100);
  leave_on(east);
  options.retain = kForever;
  is_pin ? pin(kSpan) : resume();
  world.run_for(12s);
  const std::string saved_output = read(output, kSpan);
  ASSERT_EQ(saved_output.size(), kSpan.count() * kFrameBytes);
  turn_to_the_west();
  ASSERT_TRUE(world.run_until([&] { return log(output).trimmed > 2500; }, world.now() + 60s));
  if (is_etcd_emptied) restart_with({}, all());
  meet();
  EXPECT_THAT(read_each(output, kSpan), Contains(saved_output));
  if (!is_fed) return;
  EXPECT_THAT(read_each(kFeed, kSpan), Contains(frames(kSpan, 'c')));
}
INSTANTIATE_TEST_SUITE_P(PinFedAndEmptied, AMissedOrder,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Bool()));

// Each wing pins rounds that the other trims, so one becomes a fork with the same input. Then etcd goes back to when
// that history was the run. The parameters: whether there is a feed, and whether the run is deleted. Bug: 1985
struct AForkOfTrims : Wings, testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(AForkOfTrims, OutlastsAnEtcdFromBeforeItAndNoRoundIsLost) {
  const auto [is_fed, is_deleted] = GetParam();
  const LogId output = is_fed ? kOutput : 0;
  if (!is_fed) do_without_a_feed();
  options = {.clock = {Pacing::greedy, 100}, .retain = 300, .machines = 6, .stride = 100};
  cluster.add_machines(6);
  resume();
  options.machines = 2;
  if (is_fed) {
    ASSERT_TRUE(feed({0, 4000}, frames({0, 4000}, 'c')));
    for (const Group& wing : {Group{"m0", "m1", "m3", "m4"}, all()}) leave_on(wing);
  }
  order(Verb::stop, "pair");
  world.run_for(3s);
  snapshot = world.etcd().snapshot();
  const auto pin_and_trim = [&](Rounds span) {
    pin(span);
    resume();
    EXPECT_TRUE(world.run_until([&] { return log(output).trimmed > 2500; }, world.now() + 60s));
    order(Verb::stop, "pair");
    return read(output, span);
  };
  leave_on(east);
  const std::string of_the_east = pin_and_trim({1400, 1500});
  const Etcd::Image etcd_of_the_east = world.etcd().snapshot();
  turn_to_the_west();
  const std::string of_the_west = pin_and_trim({1900, 2000});
  meet();
  ASSERT_EQ(names().size(), 2U);
  if (is_deleted) {
    ASSERT_TRUE(cluster.ask({.verb = Verb::unpin, .run = id_of("pair"), .name = "burst"}, 10s));
    order(Verb::remove, "pair");
    world.run_for(5s);
  }

  lose_etcd(etcd_of_the_east);
  recover(6);
  world.run_for(30s);
  EXPECT_EQ(names().size(), is_deleted ? 1U : 2U);
  EXPECT_TRUE(std::ranges::count(read_each(output, {1400, 1500}), of_the_east) > 0);
  EXPECT_TRUE(is_deleted || std::ranges::count(read_each(output, {1900, 2000}), of_the_west) > 0);
  for (const std::string& name : names())
    EXPECT_THAT(status_of(name).problems, testing::Each(testing::HasSubstr("the disks disagree"))) << name;
}
INSTANTIATE_TEST_SUITE_P(FedAndDeleted, AForkOfTrims, testing::Combine(testing::Bool(), testing::Bool()));

// The west has trimmed beyond the end of the east's output, which a pin keeps. Bug 1302.
TEST_F(Wings, OutputThatIsMadeAgainAfterAnotherHistoryHasTrimmedItHasTheSameBytes) {
  do_without_a_feed();
  options = {.clock = {Pacing::greedy, 100}, .retain = 300, .machines = 6, .stride = 100};
  cluster.add_machines(6);
  resume();
  snapshot = world.etcd().snapshot();
  leave_on(east);
  constexpr Rounds kSpan{1000, 2400};
  pin(kSpan);
  world.run_for(12s);
  ASSERT_LT(status().logs[0].committed, kSpan.end);
  turn_to_the_west();
  ASSERT_TRUE(world.run_until([&] { return log(0).trimmed > kSpan.end; }, world.now() + 60s));
  meet();
  world.run_for(30s);
  const std::string right = output_for(frames({0, kSpan.end}, 'c')).substr(kSpan.first * kFrameBytes);
  const std::vector<std::string> found = read_each(0, kSpan);
  EXPECT_TRUE(std::ranges::count(found, right) > 0) << testing::PrintToString(names());
}

// The west's retention is longer than the run's first, but would not have kept what the east went on to trim.
TEST_F(Wings, ATrimGivesWayOnlyToALongerRetentionThanItWasMadeUnder) {
  do_without_a_feed();
  cluster.add_machines(6);
  const auto run_to = [&](Round rounds, Round retain) {
    options = {.clock = {Pacing::greedy, 100}, .retain = retain, .stride = 100};
    options.rounds = rounds;
    resume();
    world.run_for(12s);
  };
  run_to(500, 10);
  ASSERT_GT(log(0).trimmed, 0U);
  snapshot = world.etcd().snapshot();
  leave_on(east);
  run_to(1500, 300);
  const Round shown = status().logs[0].trimmed;
  ASSERT_GT(shown, 800U);
  turn_to_the_west();
  run_to(1000, 200);
  order(Verb::stop, "pair");
  Round least = kForever;
  cluster.on_new_plan = [&](const Plan& plan) {
    if (cluster.map().phase == Phase::normal && plan.fenced_at != 0) least = std::min(least, plan.logs[0].trimmed);
  };
  meet();
  cluster.on_new_plan = nullptr;
  EXPECT_EQ(least, shown);
  EXPECT_THAT(names(), ElementsAre("pair"));
}

// The east has all the copies, and trims them. Others, which do not know, are then told to keep everything.
struct ALateRetention : Wings {
  static bool begins_at(const std::string& path, Round round) {
    const auto file = LogFileName::parse(path.substr(path.rfind('/') + 1));
    return file && file->log == kFeed && file->first == round;
  }
  void give_it_to(const Group& group) {
    cluster.add_machines(6);
    for (const Group& each : {all(), east}) leave_on(each);
    for (const Rounds rounds : {Rounds{0, kCommon}, Rounds{kCommon, 900}}) {
      resume();
      feed_slowly(rounds, 'c');
      order(Verb::stop, "pair");
    }
    Drive::Image first_files = cluster.machine("m0").computer().drive().snapshot();
    std::erase_if(first_files, [&](const auto& file) { return !begins_at(file.first, 0); });
    resume();
    snapshot = world.etcd().snapshot();
    options.retain = 100;
    resume();
    feed_slowly({900, 1200}, 'c');
    ASSERT_GT(log(kFeed).trimmed, 900U);
    restart_with(snapshot, group);
    for (const std::string& name : east) {  // Of their removals, this is the one that outlasts the power cut.
      Drive& drive = cluster.machine(name).computer().drive();
      Drive::Image disk = drive.snapshot();
      disk.insert(first_files.begin(), first_files.end());
      std::erase_if(disk, [&](const auto& file) { return begins_at(file.first, kCommon); });
      drive.restore(disk);
    }
    options.retain = kForever;
    cluster.submit(graph, options, 3s, "pair");  // One machine carries it out, but cannot confirm it.
  }
};

TEST_F(ALateRetention, KeepsWhatIsLeftAndCallsTheRestTrimmed) {
  give_it_to({"m3"});
  meet();
  EXPECT_THAT(names(), ElementsAre("pair"));
  EXPECT_EQ(read(kFeed, {0, kCommon}), frames({0, kCommon}, 'c'));
  EXPECT_THAT(read(kFeed, {kCommon, kCommon + 1}), testing::HasSubstr("trimmed"));
  feed_slowly({1200, 1300}, 'c');
  EXPECT_EQ(read(kFeed), frames({900, 1300}, 'c'));
  EXPECT_EQ(status().logs[kOutput].committed, 1300 + kDelay);
  EXPECT_THAT(status().problems, IsEmpty());
}

TEST_F(ALateRetention, HidesNoLaterLossOfRoundsThatWereFound) {
  give_it_to({"m3"});
  meet();
  cut_all_power();
  for (SimMachine& each : cluster.machines()) {
    Drive::Image disk = each.computer().drive().snapshot();
    std::erase_if(disk, [](const auto& file) { return begins_at(file.first, 900); });
    each.computer().drive().restore(disk);
  }
  meet();
  EXPECT_THAT(read(kFeed, {900, 901}), testing::HasSubstr("lost every copy"));
}

// Bug 1301.
TEST_F(ALateRetention, HidesNoLaterLossOfRoundsThatWereFoundBeforeAGap) {
  give_it_to({"m3"});
  meet();
  world.run_for(30s);
  ASSERT_EQ(read(kFeed, {0, kCommon}), frames({0, kCommon}, 'c'));
  cut_all_power();
  for (SimMachine& each : cluster.machines()) {
    Drive::Image disk = each.computer().drive().snapshot();
    std::erase_if(disk, [](const auto& file) { return begins_at(file.first, 0); });
    each.computer().drive().restore(disk);
  }
  meet();
  EXPECT_THAT(read(kFeed, {0, 1}), testing::HasSubstr("lost every copy"));
}

TEST_F(ALateRetention, HidesNoLossOfPinnedRounds) {
  give_it_to({"m3"});
  cluster.ask({Verb::stop, cluster.plan().run}, 3s);
  leave_on(west);
  pin({700, 800});
  meet();
  ASSERT_EQ(status().pins.size(), 1U);
  EXPECT_THAT(read(kFeed, {700, 800}), testing::HasSubstr("lost every copy"));
}

// The west has abandoned the output that the east went on with, and could make it again only from deleted input.
TEST_F(ALateRetention, CostsNoSavedOutputAndLetsTheRunGoOn) {
  give_it_to(west);
  meet();
  chosen = {"pair"};
  feed_slowly({1200, 1300}, 'c');
  EXPECT_EQ(read(kOutput, {1200, 1300}), output_for(frames({0, 1300}, 'c')).substr(1200 * kFrameBytes));
}

// The parameter is what the west is fed: the east's bytes again, or others.
struct OrdersOfAFork : Wings, testing::WithParamInterface<char> {
  void give_the_east(const std::function<void()>& an_order) {
    options.retain = 1000;
    begin(6);
    resume();
    snapshot = world.etcd().snapshot();
    leave_on(east);
    feed_slowly({kCommon, 500}, 'a');
    an_order();
    turn_to_the_west();
    set_standing(east, Standing::forgotten);  // Three restarted members of six cannot show where the feed ends.
    feed_slowly({kCommon, 700}, GetParam());
    meet();
    EXPECT_EQ(names().size(), GetParam() == 'a' ? 1U : 2U);
  }
};

TEST_P(OrdersOfAFork, StopTheRun) {
  give_the_east([&] { order(Verb::stop, "pair"); });
  EXPECT_EQ(status_of("pair").state, RunState::stopped);
}

TEST_P(OrdersOfAFork, LengthenTheRunsRetention) {
  give_the_east([&] { options.retain = kForever, resume(); });
  EXPECT_EQ(status_of("pair").options.retain, kForever);
}

TEST_P(OrdersOfAFork, ShortenItOnlyOnceTheInputIsKnownToBeTheSame) {
  give_the_east([&] { options.retain = 900, resume(); });
  EXPECT_EQ(status_of("pair").options.retain, GetParam() == 'a' ? 900U : 1000U);
}
INSTANTIATE_TEST_SUITE_P(Voices, OrdersOfAFork, testing::Values('a', 'b'));

TEST_F(Wings, AForkIsKeptFromDeletionByAPinOfItsOwnButNotByOneThatItInherited) {
  begin(6);
  resume();
  pin({100, 200});
  snapshot = world.etcd().snapshot();
  leave_on(east);
  feed_slowly({kCommon, 500}, 'a');
  ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .run = id_of("pair"), .name = "own", .span = {400, 450}}, 10s));
  turn_to_the_west();
  set_standing(east, Standing::forgotten);
  feed_slowly({kCommon, 700}, 'b');
  meet();
  ASSERT_EQ(names().size(), 2);
  const std::string fork = names().back();
  EXPECT_ANY_THROW(order(Verb::remove, fork));
  EXPECT_EQ(status_of(fork).pins.size(), 2);
  ASSERT_TRUE(cluster.ask({.verb = Verb::unpin, .run = id_of(fork), .name = "own"}, 10s));
  order(Verb::remove, fork);
  EXPECT_THAT(names(), ElementsAre("pair"));
  EXPECT_EQ(status_of("pair").pins.size(), 2);
}

// The parameter says whether etcd is emptied before the wings meet.
struct ADeletion : Wings, testing::WithParamInterface<bool> {
  void delete_in_the_east() {
    leave_on(east);
    order(Verb::remove, "pair");
    world.run_for(10s);
  }
  void meet_again() {
    if (GetParam()) restart_with({}, all());
    meet();
  }
};

TEST_P(ADeletion, SparesInputThatItDidNotKnowOfWhateverTheClocksSay) {
  snapshot = begin(6);
  move_clocks(1h);
  delete_in_the_east();
  move_clocks(-1h);
  turn_to_the_west();
  go_on(800, 'b');
  meet_again();
  EXPECT_THAT(read_each(kFeed, {kCommon, 800}), ElementsAre(frames({kCommon, 800}, 'b')));
}

TEST_P(ADeletion, SparesOutputThatItDidNotKnowOf) {
  do_without_a_feed();
  cluster.add_machines(6);
  options.rounds = 100;
  resume();
  world.run_for(3s);
  snapshot = world.etcd().snapshot();
  delete_in_the_east();
  turn_to_the_west();
  options.rounds = kForever;
  options.clock.rate = 100;
  resume();
  world.run_for(5s);
  const std::string saved_later = read(0, {100, 200});
  ASSERT_EQ(saved_later.size(), 100 * kFrameBytes);
  meet_again();
  EXPECT_THAT(read_each(0, {100, 200}), ElementsAre(saved_later));
}

// No other history has opened a log. Two members only went on in the first epoch, and sealed it.
TEST_P(ADeletion, SparesLaterRoundsOfAnEpochThatItKnew) {
  do_without_a_feed();
  cluster.add_machines(4);
  options.clock.rate = 100;
  options.machines = 4;
  resume();
  const Group ahead{member(0, 0).computer().name(), member(0, 1).computer().name()};
  Group behind = all();
  std::erase_if(behind, [&](const std::string& name) { return std::ranges::count(ahead, name) > 0; });
  for (const std::string& name : behind) cluster.machine(name).computer().drive().hang(Drive::Hang::writes);
  world.run_for(300ms);
  order(Verb::stop, "pair");
  ASSERT_EQ(log(0).sealed.size(), 1U);
  const Rounds last{log(0).tail.first - 10, log(0).tail.first};
  const std::string saved_last = read(0, last);
  ASSERT_EQ(saved_last.size(), last.count() * kFrameBytes);
  cut_all_power();
  for (const std::string& name : behind) cluster.machine(name).computer().drive().hang(Drive::Hang::nothing);
  restart_with({}, behind);
  recover(2);
  order(Verb::stop, "pair");
  order(Verb::remove, "pair");
  world.run_for(10s);
  meet_again();
  EXPECT_THAT(read_each(0, last), ElementsAre(saved_last));
}

TEST_P(ADeletion, StandsAgainstMachinesThatHaveOnlyServedAnOldSnapshot) {
  snapshot = begin(6);
  delete_in_the_east();
  turn_to_the_west();
  world.run_for(10s);
  meet_again();
  EXPECT_THAT(names(), IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(Emptied, ADeletion, testing::Bool());

struct ForkLeftovers : Wings {
  // The east is fed up to round 700, and the west, from an old etcd, up to 800.
  std::string feed_both(char western_voice, const std::function<void()>& in_the_east) {
    snapshot = begin(6);
    leave_on(east);
    const std::string first = go_on(700, 'a');
    order(Verb::stop, "pair");
    in_the_east();
    turn_to_the_west();
    go_on(800, western_voice);
    leave_on(all());
    recover(6);
    world.run_for(10s);
    return first;
  }
};

// It has the run's bytes, and stays for the sake of its pin. Then it is given rounds of its own.
TEST_F(ForkLeftovers, AForkThatWasFedAfterItWasComparedIsNotDeleted) {
  std::string input = feed_both('a', [&] { pin({400, 500}); });
  ASSERT_EQ(names().size(), 2);
  const std::string fork = names().at(1);
  chosen = {fork};
  ASSERT_EQ(read(kFeed, {0, kForever}), input);
  world.run_for(1s);
  ASSERT_TRUE(feed({700, 750}, frames({700, 750}, 'f')));
  input += frames({700, 750}, 'f');
  ASSERT_EQ(read(kFeed, {0, kForever}), input);
  ASSERT_TRUE(cluster.ask({.verb = Verb::unpin, .run = id_of(fork), .name = "burst"}, 10s));
  world.run_for(10s);
  ASSERT_THAT(names(), Contains(fork));
  EXPECT_EQ(input_of(fork), input);
}

TEST_F(ForkLeftovers, ARunThatWasDeletedWithItsForkStaysDeleted) {
  feed_both('b', [] {});
  ASSERT_EQ(names().size(), 2);
  const std::string fork = names().at(1);
  leave_on({"m0", "m1", "m2", "m3", "m4"});
  world.run_for(10s);
  order(Verb::stop, "pair");
  order(Verb::remove, "pair");
  order(Verb::remove, fork);
  world.run_for(10s);
  restart_with({}, all());
  recover(6);
  EXPECT_THAT(names(), IsEmpty());
}

// etcd and every disk are put back and run. Then the original disks return. The parameter is how many there are.
struct ABackup : Wings, testing::WithParamInterface<std::uint32_t> {
  std::map<std::string, Drive::Image> originals;
  const std::string input = frames({0, 200}, 'c') + frames({200, 500}, 'a');

  std::map<std::string, Drive::Image> copy_disks() {
    std::map<std::string, Drive::Image> disks;
    for (const std::string& name : all()) disks[name] = cluster.machine(name).computer().drive().snapshot();
    return disks;
  }
  void hold_a_drill() {
    start(GetParam(), options);
    feed_slowly({0, 200}, 'c');
    snapshot = world.etcd().snapshot();
    const auto backup = copy_disks();
    feed_slowly({200, 500}, 'a');
    cut_all_power();
    originals = copy_disks();
    for (const auto& [name, disk] : backup) cluster.machine(name).computer().drive().restore(disk);
    restart_with(snapshot, all());
    world.run_for(5s);
    ASSERT_EQ(log(kFeed).tail.first, 200U);
  }
  void put_back(const Group& group) {
    for (const std::string& name : group) {
      cluster.machine(name).computer().cut_power();
      cluster.machine(name).computer().drive().restore(originals.at(name));
    }
    meet();
  }
};

TEST_P(ABackup, GivesWayToTheOriginalDisks) {
  hold_a_drill();
  put_back(all());
  EXPECT_THAT(names(), ElementsAre("pair"));
  expect_whole(input);
  expect_to_go_on(input);
}

TEST_P(ABackup, ThatWasStoppedGivesWayToo) {
  hold_a_drill();
  order(Verb::stop, "pair");
  put_back(all());
  expect_whole(input);
}

TEST_P(ABackup, ThatWasFedLeavesTheOriginalsRoundsToAFork) {
  hold_a_drill();
  feed_slowly({200, 300}, 'b');
  put_back(all());
  EXPECT_THAT(read_each(kFeed, {0, kForever}), Contains(input));
}

TEST_P(ABackup, GivesWayToOriginalsThatReturnOneByOne) {
  hold_a_drill();
  for (const std::string& name : all()) put_back({name});
  EXPECT_THAT(read_each(kFeed, {0, kForever}), Contains(input));
}
INSTANTIATE_TEST_SUITE_P(Machines, ABackup, testing::Values(3, 6));

// One feed is closed while the other goes on, and its end is guessed. The parameter is how far it had really got.
struct AGuessedEnd : Wings, testing::WithParamInterface<Round> {
  bool feed_one(LogId id, Rounds rounds) {
    const auto [process, view] = client();
    auto& feeder = process.emplace<FeedClient>(view, id, rounds.first, kMiB);
    feeder.on_acked = [](const Acked&) {};
    feeder.on_refused = [](const Refused&) {};
    feeder.push(Buffer(frames(rounds, 'c')));
    const bool acknowledged = world.run_until([&] { return feeder.settled(); }, world.now() + 5s);
    process.kill();
    return acknowledged;
  }
};

TEST_P(AGuessedEnd, IsShownByTheDisksThatComeBackThoughAnotherFeedHasGoneOn) {
  constexpr LogId kFar = 1;
  use_graph(R"(
name = "pair"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "input", machine = "m0" }, { name = "far", stage = "input", machine = "m3" },
        { name = "sum", stage = "mix", params = { seed = 2 } }]
link = [{ from = "dish", to = "sum" }, { from = "far", to = "sum" }]
output = [{ name = "out", from = "sum" }])");
  cluster.add_machines(4);
  options.machines = 4;
  resume();
  ASSERT_TRUE(feed_one(kFeed, {0, 100}) && feed_one(kFar, {0, 100}));
  world.run_for(1s);
  Group away;
  for (const MachineId id : log(kFar).tail.ensemble.machines()) {
    if (away.size() < 2 && cluster.plan().machines[id].name != "m0") away.push_back(cluster.plan().machines[id].name);
  }
  Group rest = all();
  std::erase_if(rest, [&](const std::string& name) { return std::ranges::count(away, name) > 0; });
  ASSERT_TRUE(GetParam() == 100 || feed_one(kFar, {100, GetParam()}));
  leave_on(rest);
  ASSERT_TRUE(feed_one(kFeed, {100, 200}));
  world.run_for(1s);
  cut_all_power();
  // The third member was behind.
  for (const std::string& name : rest) {
    Drive& drive = cluster.machine(name).computer().drive();
    Drive::Image disk = drive.snapshot();
    for (auto& [path, bytes] : disk) {
      const auto file = LogFileName::parse(path.substr(path.rfind('/') + 1));
      if (file && file->log == kFar) bytes.resize(bytes.size() / GetParam() * 100);
    }
    drive.restore(disk);
  }
  restart_with({}, rest);
  recover(2);
  set_standing(away, Standing::forgotten);
  ASSERT_TRUE(cluster.ask({.verb = Verb::seal, .run = id_of("pair"), .log = kFar, .epoch = log(kFar).tail.epoch}, 10s));
  world.run_for(3s);
  ASSERT_TRUE(log(kFar).end_is_guessed);
  meet();
  EXPECT_THAT(names(), ElementsAre("pair"));
  EXPECT_EQ(read(kFar), frames({0, GetParam()}, 'c'));
  EXPECT_EQ(read(kFeed), frames({0, 200}, 'c'));
  EXPECT_TRUE(feed_one(kFar, {GetParam(), 300}));
}
INSTANTIATE_TEST_SUITE_P(Ends, AGuessedEnd, testing::Values(100, 150));

// Three of five recover without the rest, and seal the feed. The other two do likewise, but must guess its end.
TEST_F(Wings, AnEndThatWasGuessedIsShownByAHistoryThatHasSealedIt) {
  start(5, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  world.run_for(1s);
  const auto recover_alone = [&](const Group& group, const Group& rest) {
    restart_with({}, group);
    recover(group.size());
    set_standing(rest, Standing::forgotten);
  };
  recover_alone(east, {"m3", "m4"});
  ASSERT_TRUE(log(kFeed).tail.is_final() && !log(kFeed).end_is_guessed);
  recover_alone({"m3", "m4"}, east);
  accept_loss();
  ASSERT_TRUE(log(kFeed).end_is_guessed);
  meet();
  EXPECT_THAT(names(), ElementsAre("pair"));
  expect_to_go_on(frames({0, kCommon}, 'c'));
}

// No disk is left whose plan has the tail that was guessed, and yet all of its members are back.
TEST_F(Wings, AnEndThatWasGuessedTwiceIsShownOnceEveryDiskIsBack) {
  start(3, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  world.run_for(1s);
  for (const Group& group : {Group{"m0", "m1"}, Group{"m1", "m2"}}) {
    restart_with({}, group);
    recover(2);
    accept_loss();
    ASSERT_TRUE(log(kFeed).end_is_guessed);
  }
  meet();
  EXPECT_THAT(names(), ElementsAre("pair"));
  expect_to_go_on(frames({0, kCommon}, 'c'));
}

// The east saves more, and trims what the west is then told to keep. The west cannot seal the feed, so it cannot stand
// in for the east either. Both are kept, and the west has the name.
TEST_F(Wings, ARunDoesNotEndShortOfWhatItsForkHasSavedFromTheSameInput) {
  options.clock.rate = 20;
  options.retain = 200;
  start(6, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  world.run_for(2s);
  snapshot = world.etcd().snapshot();
  const bool is_headed_in_the_east = std::ranges::count(east, member(kFeed, 0).computer().name()) > 0;
  leave_on(is_headed_in_the_east ? east : west);
  options.retain = 2;
  resume();
  world.run_for(20s);
  const Round end = status().logs[kOutput].committed;
  const std::string last = read(kOutput, {end - 1, end});
  ASSERT_EQ(last.size(), kFrameBytes);
  restart_with(snapshot, is_headed_in_the_east ? west : east);
  options.retain = kForever;
  resume();
  order(Verb::stop, "pair");
  bool has_forked = false;  // The fork goes by itself once the run has caught up with it.
  cluster.on_new_plan = [&](const Plan&) {
    has_forked |= std::ranges::any_of(cluster.map().runs, [](const auto& run) { return run.second.forked_from != 0; });
  };
  meet();
  cluster.on_new_plan = nullptr;
  ASSERT_TRUE(has_forked);
  chosen = {"pair"};
  EXPECT_EQ(read(kOutput, {end - 1, kForever}), last);
}

TEST_F(Wings, ABlankMachineThatIsAloneOnAnEmptiedEtcdConfirmsNoResumption) {
  cluster.add_machines(1);
  Process& client = console.spawn("upload");
  BlobName blob;
  client.emplace<BlobUpload>(client.loop(), client.store(), to_blob(graph), [&](const BlobName& name) { blob = name; });
  world.run_for(2s);
  // Its client began under records that are lost, so others may have carried it out.
  Request first{Verb::submit, 0, 1, "pair", blob, meaning_of(graph), options};
  first.term = cluster.map().history.now().term + 1;
  ASSERT_TRUE(cluster.ask(first, 10s));
  EXPECT_FALSE(cluster.submit(graph, options, 10s, "pair"));
  cluster.add_machines(2);
  EXPECT_TRUE(cluster.submit(graph, options, 10s, "pair"));
}

TEST_F(Wings, AMachineThatIsAloneConfirmsNoOrder) {
  cluster.add_machines(1);
  const RunId run = cluster.submit(graph, options, 10s, "pair").value().run;
  const auto is_confirmed = [&](Verb verb) {
    const auto asker = client();
    std::optional<Answer> answer;
    const ControlCall call(asker.second, {verb, run}, [&](const Answer& given) { answer = given; });
    world.run_until([&] { return answer.has_value(); }, world.now() + 30s);
    return answer && answer->failure.empty() && answer->refusal.empty();
  };
  EXPECT_FALSE(is_confirmed(Verb::stop));
  EXPECT_FALSE(is_confirmed(Verb::remove));
  cluster.add_machines(1);
  EXPECT_TRUE(is_confirmed(Verb::remove));
}

// The east has resumed the run by a clock that was ahead, and returns while the west's stop waits for a second disk.
TEST_F(Wings, AStopThatIsOverruledBeforeItIsConfirmedIsCarriedOutAgain) {
  begin(6);
  move_clocks(1h);
  leave_on(east);
  resume();
  move_clocks(-1h);
  restart_with({}, {"m3", "m4"});
  recover(2);
  const RunId run = id_of("pair");
  const auto asker = client();
  cluster.machine("m4").computer().drive().hang(Drive::Hang::writes);
  std::optional<Answer> answer;
  const ControlCall call(asker.second, {Verb::stop, run}, [&](const Answer& given) { answer = given; });
  world.run_for(200ms);
  ASSERT_FALSE(answer);
  start_all();
  ASSERT_TRUE(world.run_until([&] { return cluster.plan().under_way(); }, world.now() + 2s));
  cluster.machine("m4").computer().drive().hang(Drive::Hang::nothing);
  ASSERT_TRUE(world.run_until([&] { return answer.has_value(); }, world.now() + 30s));
  EXPECT_EQ(answer->failure + answer->refusal, "");
  world.run_for(10s);
  EXPECT_EQ(status_of("pair").state, RunState::stopped);
}

TEST_F(Wings, AMemberThatHadSavedNoPlanIsNoStrangerForHavingRunAlone) {
  cluster.add_machines(3);
  world.run_for(1s);
  Drive& drive = cluster.machine("m2").computer().drive();
  drive.set_capacity(drive.used_bytes());
  resume();
  ASSERT_THAT(drive.paths(PlanFileName::kFolder), IsEmpty());
  cut_all_power();
  drive.set_capacity(Drive::kAmpleBytes);
  restart_with({}, {"m2"});
  resume("lone");
  cluster.machine("m2").on_failure = [](const std::string& message) { ADD_FAILURE() << message; };
  restart_with({}, {"m0"});
  meet();
  EXPECT_THAT(names(), testing::UnorderedElementsAre("pair", "lone"));
}

// It has heard that the output is being made again, but not yet of the seal, when the first new round is saved.
TEST_F(Wings, AFollowerTakesNoRoundFromBeyondAShortSealThatItHasYetToHearOf) {
  start(3, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  world.run_for(2s);
  leave_on({"m1", "m2"});
  const auto antenna = client();
  const auto [process, view] = client();
  std::string failure;
  process.on_failure = [&](const std::string& message) { failure = message; };
  auto& reader = process.emplace<ReadClient>(view, kOutput, Rounds{0, kForever}, true);
  Round given = 0;
  std::function<void(std::optional<Frames>)> take = [&](const std::optional<Frames>& batch) {
    given = batch.value().end();
    reader.next(take);
  };
  reader.next(take);
  world.run_for(3s);
  world.etcd().set_up(false);
  ASSERT_TRUE(feed(antenna, {kCommon, 500}, frames({kCommon, 500}, 'a')));
  world.run_for(1s);
  ASSERT_EQ(given, 500 + kDelay);
  cut_all_power();
  world.etcd().set_up(true);
  cluster.add_machines(1);
  leave_on({"m0", "m3"});
  world.run_for(10s);
  ASSERT_TRUE(view.plan().logs[kOutput].catching_up());

  process.pause();
  ASSERT_TRUE(
      cluster.ask({.verb = Verb::seal, .run = cluster.plan().run, .log = kFeed, .epoch = log(kFeed).tail.epoch}, 10s));
  ASSERT_TRUE(feed({kCommon, 600}, frames({kCommon, 600}, 'b')));
  world.run_for(100ms);
  process.resume();
  world.run_for(5s);
  EXPECT_EQ(given, 500 + kDelay);
  EXPECT_THAT(failure, testing::HasSubstr("the disks disagree"));
  process.kill();
}

}  // namespace
}  // namespace tidelock::sim
