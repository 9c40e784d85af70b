// Antennas that plain senders supply: when their heads flag them, and when they must not.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

// Each antenna samples 10 rounds every 50 ms. Antenna N has its head on m(N+1), and m0 coordinates.
struct StandIns : SmallRun {
  static constexpr Round kRate = 200;
  static constexpr LogId kAntennas = 4;
  static constexpr LogId kDead = 2;

  struct Sender {
    std::optional<FeedClient> client;
    Round late = 0;
    bool is_on = true;
  };
  std::array<Sender*, kAntennas> senders{};
  ClusterView* view = nullptr;
  Time began{};
  Round sampled = 0;
  Round last = kForever;
  std::size_t frame_bytes = kFrameBytes;
  double graph_rate = 0;

  void begin(double flag_silent_s = 2, Round rounds = kForever, bool takes_samples = true) {
    last = rounds;
    for (int added = 0; added < 6; ++added, world.run_for(100ms)) cluster.add_machines(1);
    std::string text = fmt::format("name = 'array'\nrate = {}\ndefaults = {{ frame = {} }}\n", kRate, frame_bytes);
    text += "[[node]]\nname = 'sum'\nstage = 'mix'\nparams.seed = 2\n[[output]]\nname = 'out'\nfrom = 'sum'\n";
    for (LogId feed = 0; feed < kAntennas; ++feed) {
      text += fmt::format("[[node]]\nname = 'in{}'\nstage = 'input'\nmachine = 'm{}'\n", feed, feed + 1);
      text += fmt::format("[[link]]\nfrom = 'in{}'\nto = 'sum'\n", feed);
    }
    Graph graph = parse_graph(text, "array.toml", cluster.workload().catalog);
    graph.nodes[0].params["flag_silent"] = flag_silent_s;
    if (takes_samples) graph.nodes[0].params["real"] = false;
    ASSERT_TRUE(cluster.submit(graph, {.rounds = rounds, .clock = {.rate = graph_rate}, .machines = 6}));
    world.run_for(1s);
    const auto [process, its_view] = client();
    view = &its_view;
    for (LogId feed = 0; feed < kAntennas; ++feed) {
      senders[feed] = &process.emplace<Sender>();
      send_from(feed, 0);
    }
    began = world.now();
    pass(1s);
  }
  void send_from(LogId feed, Round round) {
    senders[feed]->is_on = true;
    FeedClient& feeder = senders[feed]->client.emplace(*view, feed, round, kMiB);
    feeder.on_acked = [](const Acked&) {};
    feeder.on_refused = [](const Refused& refused) { ADD_FAILURE() << "refused at round " << refused.round; };
  }
  void pass(Duration time) {
    for (; time > 0s; time -= 50ms, world.run_for(50ms)) {
      sampled = (world.now() - began) / 50ms * 10 + 10;
      for (Sender* sender : senders) {
        const Round due = Rounds{sender->client->end(), std::min(sampled - sender->late, last)}.count();
        const Round count = std::min(due, sender->client->room());
        if (sender->is_on && count > 0) sender->client->push(Buffer(std::string(count * frame_bytes, 'd')));
      }
    }
  }
  Round end(LogId feed) { return status().logs[feed].committed; }
  Round flagged(LogId feed) { return std::ranges::count(read(feed, {0, end(feed)}), '\x80') / kFrameBytes; }
  void expect_whole() {
    for (Sender* sender : senders) sender->is_on = true;
    pass(15s);
    for (LogId feed = 0; feed < kAntennas; ++feed) {
      EXPECT_GT(end(feed), sampled - kRate) << feed;
      EXPECT_EQ(flagged(feed), 0U) << feed;
    }
  }
};

TEST_F(StandIns, FlagNothingUnlessTheGraphAsksForIt) {
  begin(0);
  senders[kDead]->is_on = false;
  pass(20s);
  expect_whole();
}

TEST_F(StandIns, FlagNoInputThatIsNotAnAntenna) {
  begin(2, kForever, false);
  senders[kDead]->is_on = false;
  pass(20s);
  expect_whole();
}

TEST_F(StandIns, FlagASilentAntennaAfterTheLimitAndTakeItBack) {
  begin();
  senders[kDead]->is_on = false;
  pass(1800ms);
  EXPECT_FALSE(status().logs[kDead].is_silent);
  pass(900ms);
  EXPECT_TRUE(status().logs[kDead].is_silent) << "its sender is warned";
  pass(1s);
  EXPECT_EQ(end(kDead), kRate);
  pass(3s);
  const LogStatus dead = status().logs[kDead];
  EXPECT_GT(dead.committed, sampled - 5 * kRate / 2);
  EXPECT_LT(dead.committed, sampled - 19 * kRate / 10);
  EXPECT_EQ(dead.flagged, dead.committed - kRate);

  // It returns a second behind the others, and sends flags for what it missed.
  senders[kDead]->late = kRate;
  send_from(kDead, kRate);
  const Round missed = sampled - 2 * kRate;
  senders[kDead]->client->push(Buffer(std::string(missed * kFrameBytes, '\x80')));
  pass(8s);
  EXPECT_EQ(flagged(kDead), missed);
  EXPECT_GT(end(kDead), sampled - 3 * kRate / 2);
  EXPECT_FALSE(status().logs[kDead].is_silent);
}

TEST_F(StandIns, FlagTwoThatDieTogetherUpToTheEndOfTheRun) {
  begin(2, kRate + 100);
  senders[2]->is_on = senders[3]->is_on = false;
  pass(6s);
  EXPECT_EQ(flagged(2), 100U);
  EXPECT_EQ(flagged(3), 100U);
  EXPECT_EQ(flagged(0) + flagged(1), 0U);
}

TEST_F(StandIns, NeverFlagWhenMostOfTheArrayIsCutOffAtOnce) {
  begin();
  senders[0]->is_on = false;
  pass(300ms);
  senders[1]->is_on = senders[2]->is_on = false;
  pass(30s);
  expect_whole();
}

TEST_F(StandIns, NeverFlagAnAntennaWhoseHeadIsLost) {
  begin();
  member(kDead, 0).computer().cut_power();
  pass(20s);
  expect_whole();
}

TEST_F(StandIns, NeverFlagAnAntennaWhoseHeadsDiskHangs) {
  begin();
  Drive& drive = member(kDead, 0).computer().drive();
  drive.hang(Drive::Hang::writes);
  pass(20s);
  drive.hang(Drive::Hang::nothing);
  expect_whole();
}

TEST_F(StandIns, CountNoTimeInWhichTheyWereThemselvesHeldUp) {
  begin();
  senders[kDead]->is_on = false;
  pass(1s);
  for (SimMachine& each : cluster.machines()) each.computer().pause_all();
  pass(10s);
  for (SimMachine& each : cluster.machines()) each.computer().resume_all();
  pass(1500ms);
  expect_whole();
}

// The pause is too short for the array to count as unheard, and ends after the limit.
TEST_F(StandIns, WaitAgainAfterAShortPauseOfTheirOwn) {
  begin(6);
  senders[kDead]->is_on = false;
  pass(5s);
  for (SimMachine& each : cluster.machines()) each.computer().pause_all();
  pass(1500ms);
  for (SimMachine& each : cluster.machines()) each.computer().resume_all();
  pass(4s);
  EXPECT_FALSE(status().logs[kDead].is_silent) << "its head has given it up";
  expect_whole();
}

// The disks fill up while the graph is far behind, so each feed must wait where it is.
TEST_F(StandIns, NeverFlagAnAntennaThatIsHeldBackBehindTheOthers) {
  frame_bytes = 16 * kKiB;
  graph_rate = 1;
  begin(2, 8 * kRate);
  senders[kDead]->late = kRate;
  pass(3s);
  for (SimMachine& each : cluster.machines()) {
    Drive& drive = each.computer().drive();
    drive.set_capacity(drive.used_bytes() + 8 * kMiB);
  }
  pass(1s);
  const Round held_at = end(kDead);
  for (int seconds = 0; seconds < 10; ++seconds, pass(1s)) ASSERT_FALSE(status().logs[kDead].is_silent);
  ASSERT_EQ(end(kDead), held_at);
  ASSERT_GT(end(0), held_at + kRate / 2);
  for (SimMachine& each : cluster.machines()) each.computer().drive().set_capacity(Drive::kAmpleBytes);
  pass(5s);
  EXPECT_EQ(end(kDead), last);
  EXPECT_EQ(flagged(kDead), 0U);
}

// Its antenna may have returned meanwhile.
TEST_F(StandIns, WaitAgainAfterAFailureOfAFlaggedAntennasHead) {
  begin();
  senders[kDead]->is_on = false;
  pass(7s);
  const Epoch epoch = log(kDead).tail.epoch;
  member(kDead, 0).computer().cut_power();
  while (log(kDead).tail.epoch == epoch && sampled < 60 * kRate) pass(50ms);
  const Round first = log(kDead).tail.first;
  pass(3s);
  EXPECT_EQ(end(kDead), first);
  pass(6s);
  EXPECT_GT(end(kDead), sampled - 3 * kRate);
}

TEST_F(StandIns, RememberThoseThatDiedOneByOneThroughAPowerCut) {
  begin();
  for (const LogId feed : {1, 2, 3}) {
    senders[feed]->is_on = false;
    pass(7s);
  }
  cut_all_power();
  pass(1s);
  start_all();
  pass(30s);
  for (const LogId feed : {1, 2, 3}) EXPECT_GT(end(feed), sampled - 3 * kRate) << feed;
  EXPECT_EQ(flagged(0), 0U);
}

}  // namespace
}  // namespace tidelock::sim
