// Feeds that are pulled from receivers: what is logged, flagged and kept, and for how long a feed stands.
#include "agent/sources/pull.hpp"
#include "client/guest_planner.hpp"
#include "cluster/sample_holders.hpp"
#include "cluster/sky.hpp"
#include "support/small_run.hpp"
#include "upgrades/console.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;

struct Receiving : SmallRun {
  static constexpr Round kRate = 200;
  static constexpr Round kBytesPerS = kRate * kFrameBytes;
  static constexpr std::size_t kPacketBytes = 24;

  std::size_t frame_bytes = kFrameBytes;  // With any other, the log cannot be judged.
  std::optional<Sky> sky;
  Graph graph;
  RunOptions options;
  std::map<std::string, ByteSet> lost_at;  // By machine.

  // A letter for each machine's rack. Feed N is at home on the Nth machine from the last, and m0 coordinates.
  void prepare(std::string_view racks, LogId feeds = 1, double flag_silent_s = 0) {
    for (const char rack : racks) {
      AgentConfig config{.cores = 4};
      config.rack = rack;
      config.host = cluster.machines().size() + 1;
      cluster.add_machines(1, config);
      world.run_for(100ms);
    }
    sky.emplace(cluster);
    std::string text = fmt::format("name = 'array'\nrate = {}\ndefaults = {{ frame = {} }}\n", kRate, frame_bytes);
    text += "[[node]]\nname = 'sum'\nstage = 'mix'\nparams.seed = 2\n[[output]]\nname = 'out'\nfrom = 'sum'\n";
    for (LogId feed = 0; feed < feeds; ++feed) {
      text += fmt::format("[[node]]\nname = 'in{}'\nstage = 'input'\nmachine = 'm{}'\n", feed, racks.size() - 1 - feed);
      text += fmt::format("[[link]]\nfrom = 'in{}'\nto = 'sum'\n", feed);
      options.sources[feed] = {"listen {node}", true, SourceKind::receiver};
    }
    graph = parse_graph(text, "array.toml", cluster.workload().catalog);
    graph.nodes[0].params["flag_silent"] = flag_silent_s;
    options.machines = static_cast<std::uint32_t>(racks.size());
  }
  void submit() { ASSERT_TRUE(cluster.submit(graph, options)); }
  // The antennas begin once the receivers listen, so nothing need be flagged.
  void observe(const Task& set_up = [] {}) {
    submit();
    world.run_for(2s);
    const auto reaches = [this](const SimMachine& to, ByteSpan packet) {
      return !lost_at[to.computer().name()].overlaps(packet);
    };
    const std::size_t scale = frame_bytes / kFrameBytes;
    for (const LogSpec& feed : graph.feeds) {
      sky->add(feed.name, {.bytes_per_s = static_cast<double>(kBytesPerS * scale),
                           .packet_bytes = kPacketBytes * scale,
                           .reaches = reaches});
    }
    set_up();
    world.run_for(15s);
  }
  void begin(std::string_view racks, LogId feeds = 1, double flag_silent_s = 0) {
    prepare(racks, feeds, flag_silent_s);
    observe();
  }

  SimMachine& head() { return member(kFeed, 0); }
  std::vector<MachineId> listeners(LogId feed = kFeed) const {
    std::vector<MachineId> ids;
    for (const auto& [id, listing] : cluster.plan().listed.at(feed)) {
      if (listing == Listing::listening) ids.push_back(id);
    }
    return ids;
  }
  SimMachine& twin() { return machine(listeners()[listeners()[0] == log(kFeed).tail.head() ? 1 : 0]); }
  ByteSpan soon(Duration from, Duration to) const {
    const auto byte = [&](Duration time) {
      return (sky->sent("in0") + static_cast<Round>(to_seconds(time) * kBytesPerS)) / kPacketBytes * kPacketBytes;
    };
    return {byte(from), byte(to)};
  }
  void lose(const SimMachine& at, ByteSpan span) { lost_at[at.computer().name()].add(span); }
  Duration lag(LogId feed = kFeed) {
    const double rounds = static_cast<double>(sky->sent(log(feed).name)) / kFrameBytes;
    return from_seconds((rounds - static_cast<double>(status().logs[feed].committed)) / kRate);
  }
  Duration worst_lag(Duration time, LogId feed = kFeed) {
    Duration worst{};
    for (const Time end = world.now() + time; world.now() < end; world.run_for(50ms))
      worst = std::max(worst, lag(feed));
    return worst;
  }
  // Reads the whole log, under the sky's checks.
  ByteSet flagged(LogId feed = kFeed) {
    const Round end = status().logs[feed].committed;
    const Buffer bytes(read(feed, {0, end}));
    EXPECT_EQ(bytes.size(), end * kFrameBytes);
    for (Round round = 0; round < bytes.size() / kFrameBytes; ++round)
      sky->judge_frame(feed, round, bytes.view().subspan(round * kFrameBytes, kFrameBytes));
    return sky->flagged(log(feed).name);
  }
  void expect_whole(LogId feed = kFeed) {
    EXPECT_LT(lag(feed), 300ms);
    EXPECT_EQ(flagged(feed).to_string(), "");
  }
  static ByteSet held_on(SimMachine& machine) {
    ByteSet bytes;
    for (const StreamId stream : machine.streams().list()) bytes.add(machine.streams().look(stream).held);
    return bytes;
  }
  std::size_t count_running(const std::string& command) {
    std::size_t count = 0;
    for (SimMachine& each : cluster.machines()) count += each.streams().count_running(command);
    return count;
  }
  void change_command(const std::string& command) {
    options.sources[kFeed].command = command;
    submit();
  }
  void cut_power(std::initializer_list<const char*> names) {
    for (const char* name : names) cluster.machine(name).computer().cut_power();
  }
};

TEST_F(Receiving, NoSampleCrossesTheNetworkOrLingersWhileTheHeadHears) {
  begin("abcd");
  const std::uint64_t read_before = twin().streams().bytes_read();
  EXPECT_LT(worst_lag(5s), 150ms);
  EXPECT_EQ(twin().streams().bytes_read(), read_before);
  EXPECT_LT(held_on(twin()).count(), kBytesPerS / 2);
  EXPECT_LT(held_on(head()).count(), kBytesPerS / 2);
  expect_whole();
}

TEST_F(Receiving, OnlyWhatBothMachinesMissedIsFlagged) {
  begin("abcd");
  // A third machine is tried as soon as one is deaf, and would hear what both miss.
  for (SimMachine& each : cluster.machines()) {
    if (&each != &head() && &each != &twin()) lose(each, soon(0s, 2s));
  }
  lose(head(), soon(100ms, 900ms));
  lose(twin(), soon(600ms, 1500ms));
  const ByteSpan both = soon(600ms, 900ms);
  EXPECT_LT(worst_lag(3s), 800ms);
  EXPECT_EQ(flagged().runs(), std::vector{both});
}

TEST_F(Receiving, ADeadHeadIsNotAwaitedIfItsTwinHasEverything) {
  begin("abcde");
  head().computer().cut_power();
  EXPECT_LT(worst_lag(5s), 1500ms);
  expect_whole();
}

TEST_F(Receiving, AFrozenReceiverIsAwaitedForWhatItAloneHeard) {
  begin("abcd");
  for (SimMachine& each : cluster.machines()) {
    if (&each != &twin()) lose(each, soon(100ms, 400ms));
  }
  twin().streams().freeze_receivers(2500ms);
  world.run_for(5s);
  expect_whole();
}

TEST_F(Receiving, AMachineThatStaysAwayIsAwaitedOnceAndWhatItAloneHeardIsKept) {
  begin("abcde");
  SimMachine& away = twin();
  const ByteSpan first = soon(200ms, 300ms);
  const ByteSpan second = soon(12s, 12100ms);
  for (SimMachine& each : cluster.machines()) {
    if (&each != &away) lose(each, first), lose(each, second);
  }
  away.computer().kill_all();  // Its receiver goes on.
  EXPECT_GT(worst_lag(11s), 9s);
  EXPECT_LT(worst_lag(3s), 500ms);
  EXPECT_EQ(flagged().runs(), (std::vector{first, second}));

  away.start();
  world.run_for(10s);
  const ByteSet kept = held_on(away).within(ByteSpan{0, second.end + kBytesPerS});
  EXPECT_TRUE(kept.covers(flagged()));
  EXPECT_LE(kept.count(), first.count() + second.count() + 4 * kFrameBytes);
  const auto names_them = [&](const ReceiverStatus& each) { return each.report.kept_bytes == kept.count(); };
  EXPECT_TRUE(std::ranges::any_of(status().logs[kFeed].receivers, names_them));
}

TEST_F(Receiving, ADrainDoesNotReleaseTheOnlyCopyOfKeptSamples) {
  begin("abcdef");
  SimMachine& away = twin();
  const std::string name = away.computer().name();
  const ByteSpan only_there = soon(200ms, 300ms);
  for (SimMachine& each : cluster.machines()) {
    if (&each != &away) lose(each, only_there);
  }
  away.computer().kill_all();
  world.run_for(14s);
  ASSERT_EQ(flagged().runs(), std::vector{only_there});
  away.start();
  world.run_for(1s);
  ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = Standing::drained}, 10s));
  const MachineId id = cluster.map().find_machine(name);
  for (const Time end = world.now() + 30s; world.now() < end; world.run_for(50ms))
    ASSERT_NE(status().machines[id].needed_for, "");
  EXPECT_THAT(status().machines[id].needed_for, testing::StartsWith("the kept samples of feed in0"));
  EXPECT_TRUE(status().machines[id].may_have_lost_rounds);

  const RunId run = cluster.plan().run;
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 10s));
  world.run_for(5s);
  EXPECT_NE(status().machines[id].needed_for, "");
  ASSERT_TRUE(cluster.ask({.verb = Verb::remove, .run = run, .gives_up_samples = true}, 10s));
  world.run_for(5s);
  EXPECT_EQ(cluster.ask({.verb = Verb::list}, 10s)->machines[id].needed_for, "");
}

TEST_F(Receiving, AMachineWhoseSamplesAreAllLoggedIsReleased) {
  begin("abcdef");
  const std::string name = twin().computer().name();
  ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = name, .standing = Standing::drained}, 10s));
  world.run_for(15s);
  EXPECT_EQ(status().machines[cluster.map().find_machine(name)].needed_for, "");
  expect_whole();
}

TEST_F(Receiving, LogsThatFillTheDisksLeaveTheBridgeItsRoom) {
  constexpr std::uint32_t kBridgeS = 30;
  prepare("abc");
  options.bridge_s = kBridgeS;
  observe();
  for (SimMachine& each : cluster.machines()) {
    Drive& drive = each.computer().drive();
    drive.set_capacity(drive.used_bytes() + 5 * kBridgeS * kBytesPerS);
  }
  ASSERT_TRUE(world.run_until([&] { return held_on(twin()).count() > 2 * kBytesPerS; }, world.now() + 300s));
  for (const MachineId id : listeners()) {
    const std::uint64_t room = machine(id).computer().drive().free_bytes() + held_on(machine(id)).count();
    EXPECT_GE(room, kBridgeS * kBytesPerS + machine(id).streams().room_to_leave());
  }
}

TEST_F(Receiving, ReceiversAreNotToldToLeaveTheirOwnRoom) {
  prepare("abc");
  options.bridge_s = 1'000'000;
  options.retain = 10 * kRate;
  observe();
  EXPECT_GT(twin().streams().room_to_leave(), 0);
  EXPECT_LT(twin().streams().room_to_leave(), *options.bridge_s * kBytesPerS / 10);
}

TEST_F(Receiving, NothingIsFilledFromAStreamThatDiffersInThatRound) {
  begin("abcd");
  world.fabric().tamper = [](Lane lane, Message& message) {
    if (lane == Lane::log && message.type == Pulled::kType)
      message.body = Buffer(std::string(message.body.size(), '\xFF'));
  };
  const Round first = soon(1s, 2s).first / (2 * kPacketBytes) * (2 * kPacketBytes) + kPacketBytes;
  lose(head(), {first, first + 1});  // Its packet is half of one round, and all of the next.
  world.run_for(3s);
  const Round round = first / kFrameBytes;
  EXPECT_EQ(read(kFeed, {round, round + 1}).substr(kFrameBytes / 2), std::string(kFrameBytes / 2, '\x80'));
  EXPECT_TRUE(held_on(twin()).covers(ByteSpan{first, first + kFrameBytes / 2}));
}

TEST_F(Receiving, OneReceiverCannotHaveTheFutureFlagged) {
  begin("abcd");
  sky->antenna("in0").is_dead = true;
  const Round future = 3600 * kBytesPerS;
  twin().streams().deliver("in0", {future, future + kPacketBytes});
  world.run_for(5s);
  EXPECT_GT(lag(), 4s);
}

TEST_F(Receiving, AnotherWritersFlagsStopAtSamplesThatAreAwaited) {
  begin("abcd");
  for (SimMachine& each : cluster.machines()) {
    if (&each != &twin()) lose(each, soon(0s, 1s));
  }
  twin().streams().freeze_receivers(2500ms);
  world.run_for(1500ms);
  const Round end = status().logs[kFeed].committed;
  EXPECT_FALSE(feed({end, end + 100}, std::string(100 * kFrameBytes, '\x80')));
  expect_whole();
}

TEST_F(Receiving, AFeedThatWaitsLosesNothing) {
  begin("abcde");
  cut_power({"m2", "m3", "m4"});
  world.run_for(100s);
  ASSERT_NE(log(kFeed).tail.state, TailState::open);
  start_all();
  world.run_for(15s);
  EXPECT_LT(lag(), 300ms);
  EXPECT_LT(flagged().count(), 4 * kBytesPerS);  // Until a survivor was made to listen.
}

TEST_F(Receiving, ReceiversGoOnWithoutAgentsOrEtcd) {
  begin("abcd");
  for (SimMachine& each : cluster.machines()) each.computer().kill_all();
  lose_etcd();
  world.run_for(30s);
  start_all();
  world.run_for(5s);
  recover(4);
  world.run_for(10s);
  expect_whole();
}

TEST_F(Receiving, AnOrdinaryStopLeavesNothingBehind) {
  begin("abcd");
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 10s));
  world.run_for(5s);
  for (SimMachine& each : cluster.machines()) EXPECT_THAT(each.streams().list(), IsEmpty());
}

// Bug: 2680
TEST_F(Receiving, AnOrdinaryStopLogsEveryWholeRoundThatWasHeard) {
  begin("abcd");
  for (SimMachine& each : cluster.machines()) each.computer().sickness.disk_step = 20ms;
  world.run_for(1s);
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 10s));
  EXPECT_EQ(cluster.plan().state, RunState::stopped);
  world.run_for(5s);
  EXPECT_EQ(status().logs[kFeed].committed, sky->heard("in0").end() / kFrameBytes);
  EXPECT_THAT(flagged().runs(), IsEmpty());
}

TEST_F(Receiving, AStopKeepsEvenAMomentThatCannotBeLogged) {
  begin("abcde");
  SimMachine& holder = head();
  for (SimMachine& each : cluster.machines()) lose(each, soon(100ms, 200ms));
  const ByteSpan last = soon(200ms, 900ms);
  twin().computer().kill_all();  // The log waits at the gap, since that machine may have it.
  world.run_for(1s);
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 10s));
  world.run_for(30s);
  ASSERT_LT(status().logs[kFeed].committed * kFrameBytes, last.first);
  EXPECT_TRUE(held_on(holder).covers(last));
}

// Both of a feed's machines send only part of what it takes, for far longer than a machine is awaited.
// Bug: 2500
TEST_F(Receiving, TwoSlowMachinesLoseNoSample) {
  frame_bytes = 8 * kKiB;  // So that reports still get through.
  prepare("aabbccddee", 3);
  observe();
  const std::array pair{&head(), &twin()};
  for (SimMachine* each : pair) each->computer().sickness.card_bytes_per_second = frame_bytes * kRate * 7 / 10;
  world.run_for(40s);
  const Round sent = sky->sent("in0") / frame_bytes;
  for (SimMachine* each : pair) each->computer().sickness.card_bytes_per_second = 0;
  world.run_for(15s);
  EXPECT_GT(status().logs[kFeed].committed, sent);
  for (LogId feed = 0; feed < graph.feeds.size(); ++feed) EXPECT_EQ(status().logs[feed].flagged, 0) << feed;
}

// Bug: 2683
TEST_F(Receiving, TheTimeForWhichAReceiverHeldItsSamplesBackDoesNotShortenTheWaitForIt) {
  begin("abcd");
  SimMachine& hearer = twin();
  SimStreams& streams = hearer.streams();
  streams.proof_time = 2s;
  streams.kill_receivers(0s);
  world.run_for(500ms);
  for (SimMachine& each : cluster.machines()) {
    if (&each != &hearer) lose(each, soon(0s, 100ms));
  }
  world.run_for(1400ms);
  world.fabric().isolate(hearer.computer());
  world.run_for(8500ms);
  world.fabric().heal_all();
  world.run_for(5s);
  expect_whole();
}

// Bug: 2681
TEST_F(Receiving, AMachineThatIsDownIsAwaitedWhileItsSuccessorsHoldAllTheirSamplesBack) {
  begin("abcde");
  SimMachine& holder = twin();
  std::vector<SimMachine*> others;
  for (SimMachine& each : cluster.machines()) {
    each.streams().proof_time = 6s;
    if (&each != &holder && &each != &head()) others.push_back(&each);
  }
  const MachineId holder_id = cluster.plan().find_machine(holder.computer().name());
  SimMachine& leader = head();
  lose(leader, soon(0s, 60s));
  for (SimMachine* each : {&holder, &leader, others[2]}) each->computer().kill_all();
  ASSERT_TRUE(world.run_until([&] { return !cluster.plan().machines[holder_id].up; }, world.now() + 30s));
  world.run_for(2s);
  for (SimMachine* each : {&leader, others[2]}) each->start();
  world.run_for(8s);
  holder.start();
  world.run_for(5s);
  expect_whole();
}

// Bug: 2981
TEST_F(Receiving, AReceiverThatIsListedAgainWhileItEndsRelievesNoOther) {
  prepare("abcd");
  options.sources[kFeed] = {"listen --listen 239.0.0.1:7148 {node}", false, SourceKind::receiver};
  observe();
  SimMachine& home = head();
  const std::vector<MachineId> at_home = listeners();
  home.streams().ending_time = 2s;
  const auto set_standing = [&](Standing standing) {
    return cluster.ask({.verb = Verb::set_standing, .machine = home.computer().name(), .standing = standing}, 10s);
  };
  const auto listens_at_home = [&] { return std::ranges::count(listeners(), at_home.front()) > 0; };
  ASSERT_TRUE(set_standing(Standing::drained));
  ASSERT_TRUE(world.run_until([&] { return !listens_at_home(); }, world.now() + 30s));
  world.run_for(100ms);
  ASSERT_TRUE(set_standing(Standing::in_service));
  world.run_for(200ms);
  machine(listeners().front()).streams().freeze_receivers(600ms);
  ASSERT_TRUE(world.run_until(listens_at_home, world.now() + 1500ms));
  world.run_for(15s);
  expect_whole();
}

// Its parameter says whether the samples that wait are on the head's own machine.
struct SlowDisk : Receiving, testing::WithParamInterface<bool> {
  SimMachine& let_samples_wait(Duration time) {
    begin("abcde");
    SimMachine& holder = GetParam() ? head() : twin();
    for (SimMachine& each : cluster.machines()) {
      if (&each != &holder) lose(each, soon(100ms, time));
    }
    holder.streams().read_time = time;
    return holder;
  }
};

// Bugs: 4400, 4406, 4408
TEST_P(SlowDisk, HasNothingFlaggedAndReadsNothingTwice) {
  SimStreams& streams = let_samples_wait(25s).streams();
  const std::uint64_t read_before = streams.bytes_read();
  world.run_for(24s);
  streams.read_time = 0s;
  world.run_for(6s);
  expect_whole();
  EXPECT_LT(streams.bytes_read() - read_before, 31 * kBytesPerS);
}

// Bug: 4702
TEST_P(SlowDisk, IsAwaitedForAsLongAsItsBacklogThoughTheCoordinatorGoesToo) {
  SimMachine& holder = let_samples_wait(40s);
  world.run_for(39s);
  for (SimMachine& each : cluster.machines()) each.computer().kill_all();
  for (SimMachine& each : cluster.machines()) {
    if (&each != &holder) each.start();
  }
  world.run_for(25s);
  holder.streams().read_time = 0s;
  holder.start();
  world.run_for(10s);
  expect_whole();
  EXPECT_THAT(cluster.plan().backlog_s, IsEmpty());
}

TEST_P(SlowDisk, IsNotAwaitedForEverOnceItIsDown) {
  SimMachine& holder = let_samples_wait(40s);
  world.run_for(39s);
  holder.computer().kill_all();
  world.run_for(65s);
  EXPECT_LT(lag(), 300ms);
  EXPECT_GT(flagged().count(), 35 * kBytesPerS);
}
INSTANTIATE_TEST_SUITE_P(OfTheHead, SlowDisk, testing::Bool());

// Bug: 4407
TEST_F(Receiving, AStandbyIsNotAskedForWhatTheHeadIsStillReading) {
  begin("abcd");
  const std::uint64_t read_before = twin().streams().bytes_read();
  head().streams().read_time = 3s;
  world.run_for(12s);
  EXPECT_EQ(twin().streams().bytes_read(), read_before);
  head().streams().read_time = 1h;
  world.run_for(15s);
  expect_whole();
}

// Bugs: 4107, 4402
TEST_F(Receiving, ABacklogWithAGapInEveryBlockIsLoggedAndDeletedAtOnce) {
  begin("abcd");
  for (SimMachine& each : cluster.machines()) each.computer().kill_all();
  sky->antenna("in0").reaches = [](const SimMachine&, ByteSpan packet) { return packet.first / kPacketBytes % 2 == 0; };
  world.run_for(100s);
  start_all();
  world.run_for(15s);
  EXPECT_LT(lag(), 300ms);
  EXPECT_THAT(flagged().within(sky->heard("in0")).runs(), IsEmpty());
  for (SimMachine& each : cluster.machines()) EXPECT_LT(held_on(each).count(), kBytesPerS);
}

// Bug: 4113
TEST_F(Receiving, AGapThatSplitsAPairHasAllOfItFlagged) {
  constexpr Round kOddBytes = 25;
  prepare("abcd");
  observe([&] {
    sky->antenna("in0").packet_bytes = kOddBytes;
    for (SimMachine& each : cluster.machines()) lose(each, {101 * kOddBytes, 103 * kOddBytes});
  });
  EXPECT_EQ(flagged().runs(), (std::vector<ByteSpan>{{101 * kOddBytes - 1, 103 * kOddBytes + 1}}));
  const Status seen = status();
  for (const ReceiverStatus& each : seen.logs[kFeed].receivers) EXPECT_EQ(each.report.kept_bytes, 0);
}

// Bugs: 4105, 4108
TEST_F(Receiving, StandbysThatCannotStartAreNotAwaitedAtAGap) {
  prepare("abcdef");
  for (SimMachine& each : cluster.machines()) each.streams().can_listen = each.computer().name() == "m5";
  observe();
  for (int gap = 0; gap < 10; ++gap) {
    lose(cluster.machine("m5"), soon(100ms, 200ms));
    EXPECT_LT(worst_lag(5s), 1s);
  }
}

// Each antenna sends to the one machine that its node names.
struct Unicast : Receiving {
  void SetUp() override {
    prepare("abcde", 3, 1);
    for (auto& [feed, source] : options.sources) source.standby = false;
  }
  std::vector<std::string> listed(LogId feed) const {
    std::vector<std::string> names;
    if (!cluster.plan().listed.contains(feed)) return names;
    for (const auto& [id, listing] : cluster.plan().listed.at(feed)) names.push_back(cluster.plan().machines[id].name);
    return names;
  }
  void expect_only_m4_to_be_listed(Duration time) {
    for (const Time end = world.now() + time; world.now() < end; world.run_for(50ms))
      ASSERT_THAT(listed(0), Each("m4"));
  }
  void expect_it_to_be_flagged_until_m4_returns() {
    expect_only_m4_to_be_listed(14s);
    EXPECT_LT(lag(), 1s);
    cluster.machine("m4").start();
    world.run_for(5s);
    const Round returned = sky->sent("in0");
    world.run_for(5s);
    EXPECT_LT(lag(), 300ms);
    EXPECT_LT(flagged().end(), returned);
  }
};

// Bugs: 4105, 4106
TEST_F(Unicast, AnAntennaWhoseMachineIsLostIsFlaggedAndTriedNowhereElse) {
  observe();
  cut_power({"m4"});
  expect_it_to_be_flagged_until_m4_returns();
}

// Bug: 4110
TEST_F(Unicast, SoIsOneWhoseMachineIsOffAtTheStart) {
  world.run_for(2s);
  cut_power({"m4"});
  world.run_for(5s);
  options.machines = 4;
  observe();
  EXPECT_THAT(status().problems, Contains(testing::HasSubstr("only m4 gets its packets")));
  expect_it_to_be_flagged_until_m4_returns();
}

// Bug: 4106
TEST_F(Unicast, AnAgentThatRestartsOffersAFeedNoOtherFeedsStreamThoughTheirCommandsAreEqual) {
  options.sources[1].command = "listen in0";
  observe();
  cluster.machine("m3").computer().kill_all();
  world.run_for(3s);
  cluster.machine("m3").start();
  for (const Time end = world.now() + 5s; world.now() < end; world.run_for(10ms)) {
    for (const StreamId stream : cluster.machine("m3").streams().list()) {
      for (const Bookmark& mark : cluster.machine("m3").streams().bookmarks(stream)) ASSERT_EQ(mark.feed, 1);
    }
  }
}

// Bug: 5302
TEST_F(Unicast, ABacklogThatWasAwaitedInVainIsNotAwaitedByTheNextHead) {
  observe();
  cluster.machine("m4").streams().read_time = 1h;
  world.run_for(30s);
  cut_power({"m4"});
  EXPECT_GT(worst_lag(60s), 55s);
  ASSERT_LT(lag(), 1s);
  head().computer().cut_power();
  EXPECT_LT(worst_lag(20s), 14s);
}

TEST_F(Unicast, ADrainWaitsUntilTheAntennaIsSilent) {
  observe();
  ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = "m4", .standing = Standing::drained}, 10s));
  expect_only_m4_to_be_listed(20s);
  expect_whole();
  sky->antenna("in0").is_dead = true;
  world.run_for(20s);
  EXPECT_EQ(status().machines[cluster.map().find_machine("m4")].needed_for, "");
  EXPECT_LT(lag(), 1s);
}

TEST_F(Receiving, AStoppedRunsBacklogStaysUntilItIsResumed) {
  begin("abcde");
  SimMachine& holder = twin();
  const ByteSpan backlog = soon(100ms, 5s);
  for (SimMachine& each : cluster.machines()) {
    if (&each != &holder) lose(each, backlog);
  }
  holder.computer().kill_all();
  world.run_for(6s);
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 10s));
  world.run_for(1s);
  holder.start();
  world.run_for(100s);
  EXPECT_EQ(count_running(""), 0);
  EXPECT_TRUE(held_on(holder).covers(backlog));
  submit();
  world.run_for(10s);
  EXPECT_LT(lag(), 300ms);
  EXPECT_FALSE(flagged().overlaps(backlog));
}

TEST_F(Receiving, WhatAStoppedRunKeptIsLoggedToANewOne) {
  begin("abcde");
  SimMachine& holder = twin();
  const ByteSpan backlog = soon(100ms, 5s);
  holder.computer().kill_all();
  world.run_for(3s);
  for (SimMachine& each : cluster.machines()) {
    if (&each != &holder) lose(each, backlog);
  }
  const ByteSpan only_there = soon(100ms, 2s).within(backlog);
  world.run_for(3s);
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 10s));
  world.run_for(1s);
  holder.start();
  world.run_for(20s);
  for (auto& [feed, source] : options.sources) source.standby = false;
  ASSERT_TRUE(cluster.submit(graph, options, 60s, "next"));
  world.run_for(10s);
  const Rounds rounds{only_there.first / kFrameBytes + 1, only_there.end / kFrameBytes};
  const std::string bytes = read(kFeed, rounds);
  EXPECT_EQ(bytes.size(), rounds.count() * kFrameBytes);
  EXPECT_EQ(std::ranges::count(bytes, '\x80'), 0);
}

// Bugs 712, 761 and 793: the old run's feed may never open again.
TEST_F(Receiving, TheSkyOfAFeedThatStaysClosedAfterARecoveryIsLoggedToANewRun) {
  begin("abcde");
  const std::set<const SimMachine*> hearers{&head(), &twin()};
  cut_all_power();
  lose_etcd();
  int left_off = 0;
  for (SimMachine& each : cluster.machines()) {
    if (hearers.contains(&each) || ++left_off > 2) each.start();
  }
  world.run_for(2s);
  const ByteSpan wait = soon(0s, 30s);
  world.run_for(10s);
  recover(3);
  world.run_for(20s);
  ASSERT_LT(status().logs[kFeed].committed * kFrameBytes, wait.first) << "the feed has not waited";
  options.machines = 3;
  ASSERT_TRUE(cluster.submit(graph, options, 60s, "next"));
  world.run_for(40s);
  const Rounds rounds{wait.first / kFrameBytes + 1, wait.end / kFrameBytes};
  const std::string bytes = read(kFeed, rounds);
  EXPECT_EQ(bytes.size(), rounds.count() * kFrameBytes);
  EXPECT_EQ(std::ranges::count(bytes, '\x80'), 0);
}

// Every agent dies, and two stay off. The next recording listens on no machine that hears for the one that waits.
struct GivingUp : Receiving {
  void SetUp() override {
    prepare("abcde");
    const std::string text = fmt::format(
        "name = 'sky'\nrate = {}\ndefaults = {{ frame = {}, params.start = {} }}\n"
        "[[node]]\nname = 'in0'\nstage = 'input'\nreceiver = 'listen {{node}}'\n",
        kRate, kFrameBytes, cluster.machine("m0").computer().unix_time() / 1s + 2);
    graph = command.graphs["sky"] = parse_graph(text, "sky.toml", cluster.workload().catalog);
    observe();
    holder = &twin();
    const std::array off{&head(), &member(kFeed, &member(kFeed, 1) == holder ? 2 : 1)};
    for (SimMachine& each : cluster.machines()) each.computer().kill_all();
    for (SimMachine& each : cluster.machines()) {
      if (std::ranges::count(off, &each) == 0 && &each != holder) each.start();
    }
    world.run_for(3s);
    holder->start();  // Another coordinates by now.
    world.run_for(8s);
    ASSERT_FALSE(status().logs[kFeed].open);
    for (MachineId id = 0; id < cluster.plan().machines.size(); ++id) {
      if (cluster.plan().machines[id].up && !cluster.plan().listing(kFeed, id))
        graph.nodes[0].machine = cluster.plan().machines[id].name;
    }
    ASSERT_NE(graph.nodes[0].machine, "");
    command.graphs["next"] = graph;
  }
  void expect_a_switch_to_log_all_that_waited() {
    const Round first = held_on(*holder).next(0) / kFrameBytes + 1;
    switch_runs(command, {.next = {{"sky", "next", graph}}, .at = "now", .gives_up = true});
    world.run_for(15s);
    EXPECT_LT(lag(), 300ms);
    const Rounds rounds{std::max(first, log(kFeed).trimmed), status().logs[kFeed].committed};
    const std::string bytes = read(kFeed, rounds);
    EXPECT_EQ(bytes.size(), rounds.count() * kFrameBytes);
    EXPECT_EQ(std::ranges::count(bytes, '\x80'), 0) << "from byte " << bytes.find('\x80');
  }

  SimSwitchConsole command{cluster};
  SimMachine* holder = nullptr;  // Only it has the first of the samples that wait.
};

// Bug: 2985
TEST_F(GivingUp, TheOldReceiversSupplyWhatComesWhileTheNewOnesStart) {
  command.before_order = [this, orders = 0]() mutable {
    if (orders++ == 0) lose(cluster.machine(graph.nodes[0].machine), soon(0s, 1s));
  };
  expect_a_switch_to_log_all_that_waited();
}

// Bug: 4308
TEST_F(GivingUp, TheOldReceiversSupplyItHoweverLongTheNewOnesTake) {
  command.before_order = [this, orders = 0]() mutable {
    if (orders++ == 0) lose(cluster.machine(graph.nodes[0].machine), soon(0s, 7s));
  };
  expect_a_switch_to_log_all_that_waited();
}

// Bug: 2985
TEST_F(GivingUp, AMachineThatStandsStillWhileTheNextRunStartsIsAwaited) {
  command.before_order = [this, orders = 0]() mutable {
    if (orders++ > 0) return;
    holder->computer().pause_all();
    world.after(3s, [this] { holder->computer().resume_all(); });
  };
  expect_a_switch_to_log_all_that_waited();
}

TEST_F(Receiving, ADeletedRunKeepsNoSamples) {
  begin("abcde");
  SimMachine& holder = twin();
  holder.computer().kill_all();
  world.run_for(6s);
  const RunId run = cluster.plan().run;
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 10s));
  world.run_for(5s);
  ASSERT_TRUE(cluster.ask({.verb = Verb::remove, .run = run, .gives_up_samples = true}, 10s));
  world.run_for(30s);
  holder.start();
  world.run_for(30s);
  for (SimMachine& each : cluster.machines()) EXPECT_THAT(each.streams().list(), IsEmpty());
}

struct SamplesLeft : Receiving {
  // Its receiver goes on, and is the only one to hear those bytes.
  SimMachine& send_a_twin_away(ByteSpan only_there) {
    SimMachine& away = twin();
    for (SimMachine& each : cluster.machines()) {
      if (&each != &away) lose(each, only_there);
    }
    away.computer().kill_all();
    return away;
  }
  std::string refusal_to_delete() {
    try {
      return cluster.ask({.verb = Verb::remove}, 20s) ? "" : "no answer";
    } catch (const BadInput& refusal) {
      return refusal.what();
    }
  }
  std::uint64_t kept_bytes() {
    std::uint64_t bytes = 0;
    const Status now = status();
    for (const ReceiverStatus& each : now.logs[kFeed].receivers) bytes += each.report.kept_bytes;
    return bytes;
  }
};

// The parameter is the seconds until the stop. After ten, the rounds that wait are flagged, and their samples kept.
struct SamplesLeftAtAStop : SamplesLeft, testing::WithParamInterface<int> {};

// Bugs: 4700, 4701, 4708
TEST_P(SamplesLeftAtAStop, BarADeletionWhetherTheirMachineIsUpOrDown) {
  begin("abcde");
  const ByteSpan only_there = soon(200ms, 3s);
  SimMachine& holder = send_a_twin_away(only_there);
  const std::string whose = "feed in0 on " + holder.computer().name();
  world.run_for(GetParam() * 1s);
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 10s));
  ASSERT_THAT(refusal_to_delete(), testing::HasSubstr(whose + " (down)"));
  holder.start();
  world.run_for(10s);
  ASSERT_THAT(refusal_to_delete(), testing::HasSubstr(whose));
  EXPECT_THAT(samples_left_out(cluster.plan()), testing::HasSubstr(whose));

  cut_all_power();
  for (SimMachine& each : cluster.machines()) {
    if (&each != &holder) each.start();
  }
  world.run_for(20s);
  ASSERT_THAT(refusal_to_delete(), testing::HasSubstr(whose + " (down)"));
  holder.start();
  world.run_for(10s);
  EXPECT_TRUE(held_on(holder).covers(only_there));
}
INSTANTIATE_TEST_SUITE_P(WaitingOrKept, SamplesLeftAtAStop, testing::Values(5, 20));

TEST_F(SamplesLeft, AreNoneAfterAnOrdinaryStop) {
  begin("abcde");
  EXPECT_EQ(samples_left_out(cluster.plan()), "");
  ASSERT_TRUE(cluster.ask({.verb = Verb::stop}, 10s));
  const Time began = world.now();
  EXPECT_EQ(refusal_to_delete(), "");
  EXPECT_LT(world.now() - began, 2s);
}

// Bug: 4104
TEST_F(SamplesLeft, StayThoughTheirFlagsHaveBeenTrimmedButNotThoseThatWereLoggedSince) {
  prepare("abcde");
  options.retain = 5 * kRate;
  observe();
  const ByteSpan only_there = soon(200ms, 300ms);
  SimMachine& holder = send_a_twin_away(only_there);
  world.run_for(60s);
  ASSERT_GT(log(kFeed).trimmed * kFrameBytes, only_there.end + 40 * kBytesPerS);
  holder.start();
  world.run_for(10s);
  EXPECT_TRUE(held_on(holder).covers(only_there));
  EXPECT_GE(kept_bytes(), only_there.count());
  EXPECT_LT(kept_bytes(), 15 * kBytesPerS);  // The log took so long to get over its wait.
}

// Bug: 5300
TEST_F(SamplesLeft, AreNoneWhenAHeadOrCoordinatorReturnsAfterTheRetention) {
  prepare("abcde");
  options.retain = 5 * kRate;
  observe();
  SimMachine& away = head();
  away.computer().kill_all();
  world.run_for(10s);
  cluster.machine("m0").computer().kill_all();
  world.run_for(1s);
  cluster.machine("m0").start();
  world.run_for(20s);
  ASSERT_GT(log(kFeed).trimmed, 30 * kRate);
  away.start();
  world.run_for(10s);
  ASSERT_EQ(status().logs[kFeed].flagged, 0);
  EXPECT_EQ(kept_bytes(), 0);
}

// Bug: 4703
TEST_F(Receiving, AnotherRunsMistakeClosesNoReceiverOfAFeedThatWaits) {
  prepare("abcde");
  options.sources[kFeed].standby = false;
  observe();
  cut_all_power();
  lose_etcd();
  for (const char* name : {"m0", "m1", "m4"}) cluster.machine(name).start();
  world.run_for(10s);
  recover(3);
  const RunId waiting = cluster.plan().run;
  ASSERT_EQ(count_running("listen "), 1);
  options.sources[kFeed].command = "broken {node}";
  options.machines = 3;
  ASSERT_TRUE(cluster.submit(graph, options, 60s, "trial"));
  world.run_for(10s);
  ASSERT_EQ(log(kFeed).tail.state, TailState::open);
  ASSERT_NE(cluster.map().runs.at(waiting).logs[kFeed].tail.state, TailState::open);
  EXPECT_EQ(count_running("listen "), 1);
}

// Bug: 5105
TEST_F(Receiving, AnotherRunLeavesTheBridgeWithTheMarginThatReceiversKeep) {
  constexpr std::uint64_t kMarginBytes = 256 * kMiB;  // As in linux/streams/shelver.cpp.
  prepare("abc");
  options.bridge_s = 30;
  options.retain = 10 * kRate;
  observe();
  SimMachine& listener = twin();
  const std::uint64_t least_bytes = listener.streams().room_to_leave() + kMarginBytes + 30 * kBytesPerS;
  for (SimMachine& each : cluster.machines()) {
    Drive& drive = each.computer().drive();
    drive.set_size(drive.used_bytes() + least_bytes + 16 * kMiB);
  }
  world.run_for(1s);
  const Graph filler = parse_graph("node = [{ name = 'wide', stage = 'input', frame = 65536 }]", "filler.toml",
                                   cluster.workload().catalog);
  ASSERT_TRUE(cluster.submit(filler, {.clock = {.rate = 50}, .synthetic = 1, .machines = 3}, 60s, "filler"));
  world.run_for(20s);
  EXPECT_GT(status().logs[kFeed].committed, 0U);
  EXPECT_GE(listener.computer().drive().free_bytes() + kMiB, least_bytes);
}

// The guest needs 0.4 of a core, for a second node that its host has not.
struct AGuestAfterAWait : Receiving {
  static constexpr Round kRetained = 10 * kRate;
  RunId host = 0;
  RunId guest = 0;

  void wait_a_minute() {
    prepare("abc");
    const Graph follower = graph;
    graph = parse_graph(fmt::format("name = 'sky'\nrate = {}\nnode = [{{ name = 'in0', stage = 'input', frame = {} }}]",
                                    kRate, kFrameBytes),
                        "sky.toml", cluster.workload().catalog);
    options.retain = kRetained;
    observe([&] {
      host = cluster.plan().run;
      RunOptions following;
      following.guest = plan_guest(follower, cluster.plan(), graph);
      cluster.workload().round_cost = [](NodeId node) { return node == 1 ? 2ms : 0ms; };
      guest = cluster.submit(follower, following, 60s, "guest").value().run;
    });
    for (SimMachine& each : cluster.machines()) each.computer().kill_all();
    world.run_for(60s);
    start_all();
  }
  Status status_of(RunId run) { return cluster.ask({.run = run}, 10s).value(); }
  Round sampled() const { return sky->sent("in0") / kFrameBytes; }
};

// Bug: 4404
TEST_F(AGuestAfterAWait, KeepsItsInputWhileItGains) {
  wait_a_minute();
  world.run_for(90s);
  const Status status = status_of(guest);
  EXPECT_EQ(status.state, RunState::running) << status.failure;
  EXPECT_GT(status.logs[kOutput].committed + kRate, sampled());
  EXPECT_GT(status_of(host).logs[kFeed].trimmed + kRetained + 5 * kRate, sampled());
}

TEST_F(AGuestAfterAWait, LosesItsInputIfItCannotKeepRealTime) {
  wait_a_minute();
  cluster.workload().round_cost = [](NodeId node) { return node == 1 ? 20ms : 0ms; };
  world.run_for(90s);
  EXPECT_THAT(status_of(guest).failure, testing::HasSubstr("fallen out of the retention"));
  EXPECT_GT(status_of(host).logs[kFeed].trimmed + kRetained + 5 * kRate, sampled());
}

struct ChangedCommand : Receiving, testing::WithParamInterface<const char*> {};

TEST_P(ChangedCommand, ReplacesTheOldReceiverOnlyOnceItHears) {
  begin("abcd");
  change_command(GetParam());
  world.run_for(120s);
  EXPECT_GE(count_running("listen "), 2);
  change_command("hear {node}");
  world.run_for(45s);
  EXPECT_EQ(count_running("hear "), 2);
  EXPECT_EQ(count_running(""), 2);
  expect_whole();
}
INSTANTIATE_TEST_SUITE_P(Mistyped, ChangedCommand, testing::Values("deaf {node}", "broken {node}"));

// The parameter is the time in ms from when a third machine is listed to try the first change, until the second.
struct ChangedTwice : Receiving, testing::WithParamInterface<int> {};

TEST_P(ChangedTwice, TakesEffectOnAPortThatCannotBeShared) {
  prepare("abcde");
  options.sources[kFeed].command = "alone first {node}";
  observe();
  change_command("alone second {node}");
  for (int look = 0; look < 2000 && listeners().size() < 3; ++look) world.run_for(10ms);
  ASSERT_EQ(listeners().size(), 3);
  world.run_for(GetParam() * 1ms);
  change_command("alone third {node}");
  world.run_for(45s);
  EXPECT_EQ(count_running("alone third "), 2);
  EXPECT_EQ(count_running(""), 2);
  expect_whole();
}
INSTANTIATE_TEST_SUITE_P(During, ChangedTwice, testing::Values(0, 20, 50, 100, 200, 400, 1000));

TEST_F(Receiving, AMistypedCommandOnAUnicastPortLosesNothingThatWasKept) {
  prepare("abcde");
  options.sources[kFeed].standby = false;
  observe();
  cut_power({"m1", "m2", "m3"});
  world.run_for(20s);
  const Round kept_end = sky->sent("in0") - kBytesPerS;
  change_command("broken {node}");
  world.run_for(5s);
  EXPECT_EQ(count_running("listen "), 0);
  start_all();
  world.run_for(20s);
  EXPECT_GE(status().logs[kFeed].committed * kFrameBytes, kept_end);
  EXPECT_THAT(flagged().runs(), IsEmpty());
}

TEST_F(Receiving, ListenersAreSpreadAgainWhenMachinesComeBack) {
  begin("aaaaaa", 6);
  const auto streams = [&] {
    std::vector<int> counts(cluster.machines().size());
    for (LogId feed = 0; feed < graph.feeds.size(); ++feed) {
      for (const MachineId id : listeners(feed)) ++counts[id];
    }
    return counts;
  };
  world.run_for(25s);
  EXPECT_THAT(streams(), Each(2));
  cut_power({"m3", "m4", "m5"});
  world.run_for(10s);
  EXPECT_THAT(streams(), Contains(testing::Ge(4)));
  start_all();
  world.run_for(120s);
  EXPECT_THAT(streams(), Each(2));
}

TEST_F(Receiving, ListenersLeaveOneRackAsSoonAsAnotherIsUp) {
  const std::string racks = "aaaabbcc";
  begin(racks, 8);
  cut_power({"m4", "m5", "m6", "m7"});
  world.run_for(10s);
  EXPECT_THAT(status().problems, testing::Not(IsEmpty()));
  start_all();
  world.run_for(120s);
  for (LogId feed = 0; feed < racks.size(); ++feed) {
    const std::vector<MachineId> ids = listeners(feed);
    ASSERT_EQ(ids.size(), 2);
    EXPECT_NE(cluster.plan().machines[ids[0]].rack, cluster.plan().machines[ids[1]].rack);
  }
  EXPECT_THAT(status().problems, IsEmpty());
}

struct SilentAntenna : Receiving {
  Sky::Antenna& antenna(LogId feed) { return sky->antenna(log(feed).name); }
  Round committed(LogId feed) { return status().logs[feed].committed; }
};

TEST_F(SilentAntenna, HoldsTheGraphUpForLessThanASecondAndReturnsWithoutLoss) {
  begin("abcd", 3, 1);
  antenna(0).is_dead = true;
  EXPECT_LT(worst_lag(20s), 900ms);
  antenna(0).is_dead = false;
  world.run_for(2s);
  EXPECT_LT(lag(), 300ms);
  EXPECT_THAT(flagged().within(sky->heard("in0")).runs(), IsEmpty());
}

TEST_F(SilentAntenna, IsNeverFlaggedIfTheGraphSaysSo) {
  begin("abcd", 3, 0);
  antenna(0).is_dead = true;
  EXPECT_GT(worst_lag(30s), 29s);
}

TEST_F(SilentAntenna, IsFlaggedToTheRunsLastRound) {
  options.rounds = 20 * kRate;
  begin("abcd", 3, 1);
  antenna(0).is_dead = true;
  world.run_for(10s);
  EXPECT_EQ(cluster.plan().state, RunState::done);
}

TEST_F(SilentAntenna, ThatNeverBeganIsGivenTenSeconds) {
  prepare("abcd", 3, 1);
  observe([&] { antenna(0).is_dead = true, antenna(1).lateness = 8s; });
  world.run_for(5s);
  EXPECT_LT(lag(), 900ms);
  expect_whole(1);
}

// Bug: 2722
TEST_F(SilentAntenna, IsFlaggedAfterALongLimitThoughOtherMachinesAreTriedMeanwhile) {
  prepare("abcde", 3, 15);
  observe([&] { antenna(0).is_dead = true; });
  world.run_for(10s);
  EXPECT_LT(lag(), 3s);
}

TEST_F(SilentAntenna, ThatWasLateReturnsAsLateWithoutLoss) {
  prepare("abcd", 3, 1);
  observe([&] { antenna(0).lateness = 3s; });
  antenna(0).is_dead = true;
  EXPECT_LT(worst_lag(10s), 1s);
  antenna(0).is_dead = false;
  world.run_for(5s);
  EXPECT_THAT(flagged().within(sky->heard("in0")).runs(), IsEmpty());
}

TEST_F(SilentAntenna, IsNotOneThatSendsInBursts) {
  prepare("abcd", 3, 1);
  observe([&] { antenna(0).burst_period = 3s; });
  world.run_for(30s);
  head().computer().cut_power();
  world.run_for(30s);
  EXPECT_LT(lag(), 300ms);
  EXPECT_THAT(flagged().runs(), IsEmpty());
}

TEST_F(SilentAntenna, IsNotOneWhoseReceiversAreFrozen) {
  begin("abcd", 3, 1);
  for (SimMachine& each : cluster.machines()) {
    if (&each == &head() || &each == &twin()) each.streams().freeze_receivers(2500ms);
  }
  world.run_for(6s);
  expect_whole();
}

TEST_F(SilentAntenna, IsNotOneWhoseOnlyHearerIsCutOff) {
  begin("abcde", 3, 1);
  SimMachine& hearer = twin();
  for (SimMachine& each : cluster.machines()) {
    if (&each != &hearer) lose(each, soon(0s, 6s));
  }
  world.fabric().isolate(hearer.computer());
  world.run_for(5s);
  world.fabric().heal_all();
  world.run_for(8s);
  expect_whole();
}

TEST_F(SilentAntenna, IsNotMostOfTheArray) {
  begin("abcd", 3, 1);
  antenna(0).lateness = antenna(1).lateness = 30s;
  world.run_for(35s);
  expect_whole(0);
  expect_whole(1);
}

TEST_F(SilentAntenna, ThoseThatDiedOneByOneAreStillFlaggedAfterARestartOfAll) {
  begin("abcd", 3, 1);
  for (const LogId feed : {0, 1}) {
    antenna(feed).is_dead = true;
    world.run_for(3s);
  }
  cut_all_power();
  start_all();
  world.run_for(20s);
  for (const LogId feed : {0, 1, 2}) EXPECT_LT(lag(feed), 900ms);
}

}  // namespace
}  // namespace tidelock::sim
