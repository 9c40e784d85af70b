// What each fault costs behind links that hold two seconds: eight feeds and their engines, on twelve machines.
#include <gmock/gmock.h>

#include "client/feed_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kFeeds = 8;
constexpr std::uint32_t kMachines = 12;
constexpr double kRate = 500;
constexpr std::size_t kFrameBytes = 256;

std::string corner_turn() {
  std::string text = "name = 'turn'\ndefaults = { frame = 32, delay = 1024, bound = 2048 }\n";
  constexpr const char* kMix = "stage = 'mix'\nparams.seed = 1";
  text += fmt::format("[[node]]\nname = 'sum'\nmachine = 'm1'\n{}\n", kMix);
  for (std::uint32_t i = 0; i < kFeeds; ++i) {
    text += fmt::format("[[node]]\nname = 'feed{}'\nstage = 'input'\n", i);
    text += fmt::format("[[node]]\nname = 'filter{}'\n{}\n", i, kMix);
    text += fmt::format("[[node]]\nname = 'engine{}'\n{}\n", i, kMix);
    text += fmt::format("[[link]]\nfrom = 'feed{0}'\nto = 'filter{0}'\nframe = {1}\ndelay = 16\nbound = 32\n", i,
                        kFrameBytes);
    text += fmt::format("[[link]]\nfrom = 'engine{}'\nto = 'sum'\nframe = 4\n", i);
    for (std::uint32_t j = 0; j < kFeeds; ++j)
      text += fmt::format("[[link]]\nfrom = 'filter{}'\nto = 'engine{}'\n", i, j);
  }
  return text + "[[output]]\nname = 'out'\nfrom = 'sum'\nframe = 4\n";
}

struct Policy : testing::TestWithParam<std::uint64_t> {
  World world{GetParam(), Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Round made = 0;
  Time made_at{};
  Duration longest_gap{};
  std::set<LogId> paused;  // Logs that have been closed.
  LogId feed = 0;          // One whose machine neither coordinates nor has the output.
  MachineId victim = 0;
  Duration senders_late_by{};
  std::uint32_t machines = kMachines;
  enum class Antennas { at_heads, at_next_heads, outside } antennas = Antennas::at_heads;
  std::vector<Process*> senders;  // By feed,
  std::vector<Round> backlogs;    // as of their last frames.
  Round longest_backlog = 0;

  // m0 starts first, and so coordinates. With `is_sent`, each feed has a sender on its head's machine.
  void start(bool is_sent = false, double rate = kRate) {
    cluster.workload().round_cost = [](NodeId) { return 400us; };
    cluster.workload().on_turn = [this](NodeId node, const Assignment&, Round round) {
      if (node != 0 || round <= made) return;
      made = round;
      longest_gap = std::max(longest_gap, world.now() - std::exchange(made_at, world.now()));
    };
    for (HostId host = 1; host <= machines; ++host) {
      cluster.add_machines(1, {.cores = 4, .log_tuning = {.backlog_bytes = 700 * kFrameBytes}, .host = host});
      if (host == 1) world.run_for(100ms);
    }
    RunOptions options{.clock = {.rate = rate}, .machines = machines};
    if (!is_sent) options.synthetic = 1;
    options.fixed_heads = antennas == Antennas::at_next_heads;
    ASSERT_TRUE(cluster.submit(parse_graph(corner_turn(), "turn.toml", cluster.workload().catalog), options));
    if (is_sent) run_for(senders_late_by);
    for (LogId each = 0; is_sent && each < kFeeds; ++each) send(each);
    run_for(8s);
    // The first head that is in four logs, or among many machines, in the most.
    const auto worth = [&](LogId log) {
      const std::string& name = plan().machines[head(log)].name;
      return name == "m0" || name == "m1" ? 0 : std::min<std::ptrdiff_t>(logs_on(head(log)), 4);
    };
    for (LogId other = feed; other < kFeeds; ++other) feed = worth(other) > worth(feed) ? other : feed;
    victim = head(feed);
    longest_gap = {};
    paused.clear();
  }
  void send(LogId log) {
    const bool is_remote = antennas == Antennas::at_next_heads;
    const auto host = [&] { return head(is_remote ? (log + 1) % kFeeds : log); };
    if (is_remote) world.run_until([&] { return !plan().logs.empty(); }, world.now() + 1s);
    Process& process = (is_remote ? computer(host()) : world.add_computer(fmt::format("antenna{}", log))).spawn("feed");
    senders.push_back(&process);
    backlogs.push_back(0);
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
    world.run_until([&] { return !view.plan().logs.empty(); }, world.now() + 1s);
    if (antennas != Antennas::outside) view.send_as(log, {.host = plan().machines[host()].host});
    auto& client = process.emplace<FeedClient>(view, log, 0);
    client.on_acked = [](const Acked&) {};
    process.emplace<Ticker>(process.loop(), 20ms, [this, log, &client] {
      client.push(Buffer(std::string(10 * kFrameBytes, 'x')));
      longest_backlog = std::max(longest_backlog, backlogs[log] = client.end() - client.acked());
    });
  }
  void start_with(Antennas where) {
    antennas = where;
    start(true);
  }
  void throttle_path(double share) {
    senders[feed]->computer().sickness.path_bytes_per_second[computer(victim).index()] = of_a_feed(share);
  }
  static std::uint64_t of_a_feed(double share) { return static_cast<std::uint64_t>(share * kRate * kFrameBytes); }
  double longest_wait_s() const { return static_cast<double>(longest_backlog) / kRate; }
  void run_for(Duration time) {
    for (const Time end = world.now() + time; world.now() < end;) {
      world.run_for(2ms);
      for (LogId log = 0; log < plan().logs.size(); ++log) {
        if (plan().logs[log].tail.is_being_sealed()) paused.insert(log);
      }
    }
  }
  const Plan& plan() const { return cluster.plan(); }
  MachineId head(LogId log) const { return plan().logs[log].tail.head(); }
  Computer& computer(MachineId id) { return cluster.machine(plan().machines[id].name).computer(); }
  std::ptrdiff_t nodes_on(MachineId id) const { return std::ranges::count(plan().placement, id); }
  std::ptrdiff_t logs_on(MachineId id) const {
    return std::ranges::count_if(plan().logs, [&](const LogLayout& log) { return log.tail.ensemble.includes(id); });
  }
  void freeze(MachineId id, Duration time) {
    computer(id).pause_all();
    run_for(time);
    computer(id).resume_all();
  }
  void expect_on_schedule() {
    const Status now = cluster.status().value();
    EXPECT_GT(now.progress() + kRate / 2, now.scheduled) << to_text(now);
  }
  void expect_one_hidden_move() {
    EXPECT_EQ(plan().generation, 2U);
    EXPECT_EQ(nodes_on(victim), 0);
    EXPECT_LT(longest_gap / 1ms, 250);
  }
};

TEST_P(Policy, StumblesThatTheLinksHideCostNothing) {
  start();
  for (int stumbles = 0; stumbles < 4; ++stumbles, run_for(1300ms)) freeze(victim, 700ms);
  computer(victim).sickness.slowdown = 10;
  run_for(1200ms);
  computer(victim).sickness.slowdown = 1;
  run_for(5s);
  EXPECT_EQ(plan().generation, 1U);
  EXPECT_THAT(cluster.map().stragglers, IsEmpty());
  EXPECT_THAT(paused, IsEmpty());
  expect_on_schedule();
}

TEST_P(Policy, ASlowDiskLosesItsShardsWithNoPauseAndKeepsItsHeadAndNodes) {
  start();
  ASSERT_GT(logs_on(victim), 3);
  computer(victim).sickness.disk_step = 20ms;
  run_for(10s);
  EXPECT_EQ(logs_on(victim), 1);
  EXPECT_EQ(head(feed), victim);
  EXPECT_EQ(plan().generation, 1U);
  EXPECT_THAT(paused, IsEmpty());
  EXPECT_THAT(cluster.status().value().problems, Contains(HasSubstr("is left out of other machines' logs")));
  expect_on_schedule();
}

TEST_P(Policy, AHeadThatOutrunsItsOwnDiskGoesOnWithNoSeal) {
  start();
  const Epoch before = plan().logs[feed].tail.epoch;
  computer(victim).drive().hang(Drive::Hang::writes);
  run_for(1750ms);  // The backlog is full after 1.4 s, and is waited for 0.2 s.
  computer(victim).drive().hang(Drive::Hang::nothing);
  run_for(5s);
  EXPECT_GT(plan().logs[feed].tail.epoch, before);
  EXPECT_EQ(head(feed), victim);
  EXPECT_FALSE(paused.contains(feed));
  expect_on_schedule();
}

TEST_P(Policy, AVerySlowDiskLosesItsHeadTooAndStillNoNode) {
  start();
  computer(victim).sickness.disk_step = 400ms;
  run_for(10s);
  EXPECT_EQ(logs_on(victim), 0);
  EXPECT_EQ(plan().generation, 1U);
  EXPECT_LT(longest_gap / 1ms, 250);
  expect_on_schedule();
}

TEST_P(Policy, ASlowCardCostsOneMove) {
  start();
  computer(victim).sickness.card_bytes_per_second = 150'000;
  run_for(12s);
  expect_one_hidden_move();
  expect_on_schedule();
}

TEST_P(Policy, LossCostsOneMove) {
  start();
  computer(victim).sickness.loss = 0.05;
  run_for(15s);
  expect_one_hidden_move();
  expect_on_schedule();
}

TEST_P(Policy, SlowCoresCostOneMove) {
  start();
  computer(victim).sickness.slowdown = 15;
  run_for(12s);
  expect_one_hidden_move();
  expect_on_schedule();
}

TEST_P(Policy, CoresThatAreOnlyALittleTooSlowAreFoundInTheEnd) {
  start();
  computer(victim).sickness.slowdown = 5.4;
  run_for(30s);
  EXPECT_GT(plan().generation, 1U);
  expect_on_schedule();
}

TEST_P(Policy, AFrozenMachinePausesOnlyTheLogThatItLeads) {
  start();
  freeze(victim, 3s);
  run_for(5s);
  EXPECT_THAT(paused, testing::ElementsAre(feed));
  expect_one_hidden_move();
}

TEST_P(Policy, AFeedIsNotDrawnBackToItsSenderWhileTheRunKeepsUp) {
  start(true);
  freeze(victim, 3s);
  run_for(25s);
  expect_one_hidden_move();
}

TEST_P(Policy, WithNoScheduleAMachineThatHasUsedUpItsSlackLosesItsFeedForGood) {
  start(true, 0);
  computer(victim).sickness.card_bytes_per_second = 380'000;
  run_for(6s);
  EXPECT_EQ(plan().generation, 2U);
  run_for(44s);
  EXPECT_EQ(plan().generation, 2U);
  EXPECT_EQ(nodes_on(victim), 0);
  const Round before = made;
  run_for(4s);
  EXPECT_GT(made - before, 0.95 * 4 * kRate);
}

TEST_P(Policy, InARunThatCannotKeepUpAFeedOnASpareIsNotDrawnBackEither) {
  start(true, 1.5 * kRate);
  freeze(victim, 3s);
  run_for(25s);
  EXPECT_EQ(plan().generation, 2U);
}

TEST_P(Policy, AFeedWaitsLittleLongerThanAStumbleForAFrozenHead) {
  start_with(Antennas::outside);
  freeze(victim, 3s);
  run_for(5s);
  expect_one_hidden_move();
  EXPECT_LT(longest_wait_s(), 1);
}

TEST_P(Policy, AHeadAtTheEndOfASlowPathIsMovedBeforeItsFeedHasWaitedLong) {
  start_with(Antennas::outside);
  throttle_path(0.7);
  run_for(15s);
  expect_one_hidden_move();
  expect_on_schedule();
  EXPECT_LT(longest_wait_s(), 1.2);
}

TEST_P(Policy, SoIsOneThatAnotherMachineSendsTo) {
  start_with(Antennas::at_next_heads);
  throttle_path(0.3);
  run_for(15s);
  expect_one_hidden_move();
  expect_on_schedule();
  EXPECT_LT(longest_wait_s(), 1.2);
}

TEST_P(Policy, ASenderThatIsSlowToEveryHeadCostsOnlyOneMove) {
  start_with(Antennas::outside);
  senders[feed]->computer().sickness.card_bytes_per_second = of_a_feed(0.7);
  run_for(80s);
  EXPECT_EQ(plan().generation, 2U);
}

TEST_P(Policy, ASendersOwnMachineLosesItsWorkIfItsCardIsTheSlowOne) {
  start_with(Antennas::at_next_heads);
  const LogId sent = (feed + kFeeds - 1) % kFeeds;
  const MachineId its_head = head(sent);
  computer(victim).sickness.card_bytes_per_second = of_a_feed(3);
  run_for(30s);
  EXPECT_EQ(plan().generation, 2U);
  EXPECT_EQ(nodes_on(victim), 0);
  EXPECT_EQ(head(sent), its_head);
  EXPECT_LT(backlogs[sent], kRate / 10);
}

TEST_P(Policy, ASlowSenderWithNoNodesLosesItsShardsUntilItHasCaughtUp) {
  start_with(Antennas::at_next_heads);
  const MachineId sender = head((feed + 1) % kFeeds);
  freeze(sender, 3s);
  run_for(8s);
  ASSERT_TRUE(plan().machines[sender].up);
  ASSERT_EQ(nodes_on(sender), 0);
  throttle_path(0.7);
  run_for(5s);
  const auto may_work = [&] { return cluster.map().percent_kept(sender) > 0; };
  EXPECT_FALSE(world.run_until(may_work, world.now() + 70s));
  EXPECT_TRUE(plan().machines[sender].up);
  EXPECT_EQ(logs_on(sender), 0);
  EXPECT_EQ(plan().generation, 2U);
  throttle_path(100);
  EXPECT_TRUE(world.run_until(may_work, world.now() + 120s));
}

TEST_P(Policy, AmongManyASlowMachineIsFoundThoughOthersKeepRecovering) {
  machines = 20;
  start_with(Antennas::outside);
  const NodeId crasher = 1 + 3 * ((feed + 1) % kFeeds);
  for (int crashes = 0; crashes < 4; ++crashes, run_for(2500ms)) {
    cluster.node_process(crasher)->kill();
    throttle_path(0.7);
  }
  EXPECT_EQ(nodes_on(victim), 0);
  EXPECT_LT(longest_wait_s(), 1.2);
}

// Among hundreds, some disk always lags.
TEST_P(Policy, AHeadThatIsSlowToReachItsQuorumIsMovedThoughADiskLagsElsewhere) {
  start(true);
  for (MachineId id = 0; id < machines; ++id) {
    if (id != victim && plan().machines[id].name != "m0")
      computer(victim).sickness.path_bytes_per_second[computer(id).index()] = of_a_feed(0.07);
  }
  computer(head((feed + 1) % kFeeds)).sickness.disk_step = 20ms;
  run_for(12s);
  EXPECT_EQ(nodes_on(victim), 0);
  EXPECT_LT(longest_wait_s(), 1.5);
}

TEST_P(Policy, AMachineThatIsSlowOnlyAsTheRunBeginsIsNoLaggard) {
  senders_late_by = 4s;
  const auto slow_down = [&](double times) { computer(plan().placement.back()).sickness.slowdown = times; };
  world.at(260ms, [&] { slow_down(100); });
  world.at(3900ms, [&] { slow_down(1); });
  start(true, 0);
  EXPECT_EQ(plan().generation, 1U);
}

TEST_P(Policy, NeitherStumblesNorALateAntennaAreASlowPath) {
  start_with(Antennas::outside);
  for (int stumbles = 0; stumbles < 4; ++stumbles, run_for(600ms)) freeze(victim, 700ms);
  for (int pauses = 0; pauses < 4; ++pauses, run_for(5s)) {
    senders[feed]->computer().pause_all();
    run_for(2s);
    senders[feed]->computer().resume_all();
  }
  EXPECT_EQ(plan().generation, 1U);
  EXPECT_THAT(paused, IsEmpty());
}

TEST_P(Policy, ManySlowPathsAreOverload) {
  start_with(Antennas::outside);
  for (Process* sender : senders) sender->computer().sickness.card_bytes_per_second = of_a_feed(0.7);
  run_for(15s);
  EXPECT_EQ(plan().generation, 1U);
}

TEST_P(Policy, ANewCoordinatorSendsNobodyHome) {
  start();
  freeze(victim, 3s);
  run_for(8s);
  const std::vector<MachineId> before = plan().placement;
  const MachineId coordinator = plan().find_machine(cluster.map().coordinator.name);
  computer(coordinator).kill_all();
  run_for(10s);
  for (NodeId node = 0; node < before.size(); ++node)
    EXPECT_TRUE(before[node] == coordinator || plan().placement[node] == before[node]) << node;
}

TEST_P(Policy, ANewCoordinatorDoesNotLetTheOutputRunAheadOfLateFeeds) {
  senders_late_by = 2s;
  start(true);
  cluster.machine("m0").computer().kill_all();
  Round most = 0;
  for (int look = 0; look < 8; ++look) {
    const Round before = made;
    run_for(250ms);
    most = std::max(most, made - before);
  }
  EXPECT_NE(cluster.map().coordinator.name, "m0");
  EXPECT_LT(most, 1.5 * kRate / 4);
}

TEST_P(Policy, ManySlowMachinesAreOverload) {
  start();
  for (MachineId id = 0; id < kMachines; id += 2) computer(id).sickness.slowdown = 10;
  run_for(12s);
  EXPECT_EQ(plan().generation, 1U);
}

TEST_P(Policy, OnlyTheCoordinatorIsDialledWhileNothingFails) {
  start();
  std::set<Address> dialled;
  const Time first_records_are_copied =
      world.now() + 10s;  // Some go to a machine that has had no snapshot from theirs.
  world.fabric().route = [&](const Address& address, Lane lane) {
    if (lane != Lane::checkpoint || world.now() > first_records_are_copied) dialled.insert(address);
    return address;
  };
  run_for(24s);
  world.fabric().route = nullptr;
  EXPECT_THAT(dialled, testing::ElementsAre(cluster.map().coordinator.address));
}

TEST_P(Policy, AMachineThatAcceptsNoNewConnectionsIsFoundOnceOneIsNeeded) {
  start();
  world.fabric().deafen(computer(victim));
  cluster.node_process(1 + 3 * ((feed + 1) % kFeeds))->kill();
  run_for(7s);
  EXPECT_FALSE(plan().machines[victim].up);
  run_for(5s);
  expect_on_schedule();
}

INSTANTIATE_TEST_SUITE_P(DeepLinks, Policy, testing::Values(1));

}  // namespace
}  // namespace tidelock::sim
