// A pledge lets a recovery do without a disk. Each case in which it does has a twin in which old disks hide something.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

struct Pledged : Histories {
  std::string common = frames({0, kCommon}, 'c');

  Drive& drive(const std::string& name) { return cluster.machine(name).computer().drive(); }

  Group members() const {
    Group names;
    for (const MachineId id : log(kFeed).tail.ensemble.machines()) names.push_back(cluster.plan().machines[id].name);
    return names;
  }

  Group all_but(const std::string& name) {
    Group rest = all();
    std::erase(rest, name);
    return rest;
  }

  void record(std::uint32_t machines) {
    start(machines, options);
    ASSERT_TRUE(feed({0, kCommon}, common));
    world.run_for(1s);
  }

  // The power fails while a last batch is on the first few members.
  void cut_power_in_a_batch(std::size_t reached) {
    const Group group = members();
    const auto [process, view] = client();
    auto& feeder = process.emplace<FeedClient>(view, kFeed, kCommon, kMiB);
    feeder.on_acked = [](const Acked&) {};
    world.etcd().set_up(false);
    for (const std::string& name : std::span(group).subspan(reached)) cluster.machine(name).computer().cut_power();
    feeder.push(Buffer(frames({kCommon, kCommon + 50}, 'z')));
    world.run_for(100ms);
    process.kill();
    cut_all_power();
    world.etcd().set_up(true);
  }

  void recover_without(const std::string& name, const Etcd::Image& etcd = {}) {
    restart_with(etcd, all_but(name));
    recover(all().size() - 1);
  }

  void expect_to_wait_and_then_have(const std::string& input) {
    EXPECT_TRUE(status().unproven);
    EXPECT_NE(read(kFeed), common);
    EXPECT_FALSE(feed({kCommon, 400}, frames({kCommon, 400}, 'b')));
    leave_on(all());
    world.run_for(5s);
    EXPECT_EQ(names().size(), 1);
    expect_to_go_on(input);
  }
};

struct PledgedInABatch : Pledged, testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(PledgedInABatch, ARunGoesOnAfterAPowerCutThatTakesEtcdAndAnyOneMachine) {
  const auto [reached, absent] = GetParam();
  record(16);
  const std::string name = members()[absent];
  cut_power_in_a_batch(reached);
  recover_without(name);
  EXPECT_FALSE(status().unproven);
  expect_to_go_on(common);
  const std::string input = read(kFeed);
  leave_on(all());
  world.run_for(20s);
  EXPECT_EQ(names().size(), 1);
  expect_whole(input);
  EXPECT_THAT(status().problems, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, PledgedInABatch, testing::Combine(testing::Range(5, 11), testing::Values(0, 9)));

TEST_F(Pledged, ARunGoesOnFromAnOldEtcdWithoutOneOfThem) {
  record(16);
  const Etcd::Image etcd = world.etcd().snapshot();
  leave_on(all_but("m1"));
  leave_on(all());
  ASSERT_TRUE(feed({kCommon, 600}, frames({kCommon, 600}, 'a')));
  recover_without("m2", etcd);
  const std::string input = common + frames({kCommon, 600}, 'a');
  EXPECT_EQ(read(kFeed), input);
  EXPECT_EQ(read(kOutput).size(), (600 + kDelay) * kFrameBytes);
  expect_to_go_on(input);
}

TEST_F(Pledged, ARunGoesOnAfterASecondPowerCutWhileTheMachineIsStillOff) {
  record(16);
  recover_without("m1");
  cut_power_in_a_batch(7);
  recover_without("m1");
  expect_to_go_on(common);
}

TEST_F(Pledged, ThreeMachinesMayResumeARunThatWasStopped) {
  begin(16);
  leave_on({"m0", "m1", "m2"});
  resume();
  EXPECT_TRUE(feed({kCommon, 600}, frames({kCommon, 600}, 'a')));
}

TEST_F(Pledged, APowerCutMayReachOneMachineASecondEarly) {
  record(16);
  cluster.machine("m1").computer().cut_power();
  world.run_for(1s);
  recover_without("m1");
  expect_to_go_on(common);
}

TEST_F(Pledged, ThreeMachinesThatAreSuddenlyAloneWaitForAFourthWhichThenTellsARecovery) {
  record(16);
  const std::array snapshots{drive("m1").snapshot(), drive("m2").snapshot()};
  leave_on({"m0", "m1", "m2"});
  EXPECT_FALSE(feed({kCommon, 600}, frames({kCommon, 600}, 'a')));
  EXPECT_THAT(status().problems, Contains(HasSubstr("the feeds wait for a fourth machine")));
  leave_on({"m0", "m1", "m2", "m3"});
  leave_on({"m0", "m1", "m2"});
  ASSERT_TRUE(feed({kCommon, 600}, frames({kCommon, 600}, 'a')));
  cut_all_power();
  drive("m1").restore(snapshots[0]);
  drive("m2").restore(snapshots[1]);
  recover_without("m0");
  expect_to_wait_and_then_have(common + frames({kCommon, 600}, 'a'));
}

TEST_F(Pledged, ToForgetTheOthersDoesNotStandInForAFourthDisk) {
  record(16);
  leave_on({"m0", "m1", "m2"});
  const Group names = all();
  set_standing({names.begin() + 3, names.end()}, Standing::forgotten);
  EXPECT_FALSE(feed({kCommon, 600}, frames({kCommon, 600}, 'a')));
  cluster.add_machines(1);
  EXPECT_TRUE(feed({kCommon, 600}, frames({kCommon, 600}, 'a')));
}

TEST_F(Pledged, ThreeMachinesGoOnIfTheyAreWhatIsLeftOfSix) {
  record(16);
  leave_on({"m0", "m1", "m2", "m3", "m4", "m5"});
  leave_on({"m0", "m1", "m2"});
  EXPECT_TRUE(feed({kCommon, 600}, frames({kCommon, 600}, 'a')));
}

TEST_F(Pledged, AnOldEtcdDoesNotBringBackAPledgeThatWasWithdrawn) {
  record(16);
  const Etcd::Image etcd = world.etcd().snapshot();
  const std::array snapshots{drive("m1").snapshot(), drive("m2").snapshot()};
  leave_on({"m0", "m1", "m2", "m3"});
  world.run_for(10s);
  leave_on({"m0", "m1", "m2"});
  const std::string input = go_on(600, 'a');
  cut_all_power();
  drive("m1").restore(snapshots[0]);
  drive("m2").restore(snapshots[1]);
  recover_without("m0", etcd);
  expect_to_wait_and_then_have(input);
}

// Six members have a batch that no mark covers, and a seal takes it in. No disk hears how that seal ends.
TEST_F(Pledged, RoundsThatALostSealTookInAreNotDeniedForWantOfAMark) {
  record(16);
  const Group group = members();
  ASSERT_NE(group.front(), "m0");
  Group others(group.begin() + 1, group.end());
  std::erase(others, "m0");
  const Etcd::Image etcd = world.etcd().snapshot();
  const std::array snapshots{drive(others[0]).snapshot(), drive(others[1]).snapshot()};
  const auto [process, view] = client();
  auto& feeder = process.emplace<FeedClient>(view, kFeed, kCommon, kMiB);
  feeder.on_acked = [](const Acked&) {};
  const auto log_bytes = [&](const std::string& name) {
    std::size_t bytes = 0;
    for (const std::string& path : drive(name).paths(LogFileName::folder(cluster.plan().run)))
      bytes += drive(name).durable(path).value_or("").size();
    return bytes;
  };
  std::map<std::string, std::size_t> before;
  for (const std::string& name : std::span(group).subspan(1)) before[name] = log_bytes(name);
  drive(group.front()).hang(Drive::Hang::writes);
  feeder.push(Buffer(frames({kCommon, 400}, 'a')));
  const auto has_grown = [&](const auto& each) { return log_bytes(each.first) > each.second; };
  ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(before, has_grown); }, world.now() + 1s));
  process.kill();
  cluster.machine(group.front()).computer().cut_power();
  drive(group.front()).hang(Drive::Hang::nothing);
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).tail.first == 400; }, world.now() + 5s));
  cut_all_power();
  for (const std::size_t i : {0, 1}) drive(others[i]).restore(snapshots[i]);
  recover_without(others[2], etcd);
  expect_to_wait_and_then_have(common + frames({kCommon, 400}, 'a'));
}

TEST_F(Pledged, TwoAgentsThatOnlyCoordinatedAreNotWaitedForUnlessAWorkerMayBeOld) {
  record(3);
  cluster.add_machines(2, {.cores = 0});
  world.run_for(5s);
  leave_on({"m0", "m1", "m2"});
  lose_etcd();
  recover(3);
  EXPECT_FALSE(status().unproven);

  restart_with({}, {"m0", "m1", "m2"});
  recover(3);
  EXPECT_TRUE(status().unproven);
  set_standing({"m3", "m4"}, Standing::forgotten);
  expect_to_go_on(common);
}

// A seed decides which machines are up when, and to when two disks and etcd go back.
struct PledgedThroughShifts : Pledged, testing::WithParamInterface<int> {};

TEST_P(PledgedThroughShifts, NoRecoveryEndsAFeedShort) {
  Random random(GetParam());
  record(static_cast<std::uint32_t>(random.between(16, 18)));
  Group order = all();
  for (std::size_t i = 0; i < order.size(); ++i) std::swap(order[i], order[random.between(i, order.size() - 1)]);
  std::array snapshots{drive(order[1]).snapshot(), drive(order[2]).snapshot()};
  Etcd::Image etcd;
  const auto [process, view] = client();
  auto& feeder = process.emplace<FeedClient>(view, kFeed, kCommon, kMiB);
  Round acked = kCommon;
  Round sent = kCommon;
  feeder.on_acked = [&](const Acked& news) { acked = news.end; };
  for (auto shifts = random.between(1, 5); shifts > 0; --shifts) {
    const std::size_t up = random.chance(0.4) ? random.between(3, 4) : random.between(5, order.size());
    for (std::size_t i = 0; i < order.size(); ++i)
      i < up ? cluster.machine(order[i]).start() : cluster.machine(order[i]).computer().cut_power();
    const Duration step = random.any_scale(1ms, 600ms);
    for (int steps = 0; steps < 10; ++steps, sent += 5, world.run_for(step)) {
      feeder.push(Buffer(frames({sent, sent + 5}, 'c')));
      for (const std::size_t i : {0, 1}) {
        if (random.chance(0.02)) snapshots[i] = drive(order[i + 1]).snapshot();
      }
      if (random.chance(0.02)) etcd = world.etcd().snapshot();
    }
  }
  process.kill();
  cut_all_power();
  for (const std::size_t i : {0, 1}) drive(order[i + 1]).restore(snapshots[i]);
  const Position last = cluster.map().history.now();
  recover_without(order[0], etcd);
  if (cluster.map().history.has_lost(last)) GTEST_SKIP() << "no machine that is up knows that etcd is old";
  EXPECT_FALSE(feed({acked - 1, acked}, frames({acked - 1, acked}, 'b')));
  if (log(kFeed).tail.state == TailState::open) {
    EXPECT_GE(log(kFeed).tail.first, acked);
  }
  leave_on(all());
  recover(order.size());
  EXPECT_EQ(names().size(), 1);
  EXPECT_TRUE(read(kFeed, {0, acked}) == frames({0, acked}, 'c'));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PledgedThroughShifts, testing::Range(1, 17));

using Marks = Pledged;

TEST_F(Marks, OneDamagedFileOfThemDoesNotHoldACodedFeedUp) {
  record(5);
  const Group group = members();
  cut_power_in_a_batch(2);
  drive(group[1]).flip_bit(run_folder(cluster.plan().run) + "/witnessed", 7);
  drive(group[2]).flip_bit(run_folder(cluster.plan().run) + "/also-witnessed", 7);
  leave_on(all_but(group[0]));
  expect_to_go_on(common);
}

}  // namespace
}  // namespace tidelock::sim
