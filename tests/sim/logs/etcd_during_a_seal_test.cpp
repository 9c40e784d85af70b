// A log whose members are all healthy takes a machine in, and something dies at each step of that.
#include "cluster/versions.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct EtcdDuringASeal : SmallRun {
  void lose_etcd_while_a_machine_is_taken_back_in(std::uint32_t machines = 3) {
    start(machines);
    ASSERT_TRUE(feed({0, 100}));
    cluster.machine("m0").computer().cut_power();
    world.run_for(5s);
    ASSERT_EQ(log(kFeed).tail.ensemble.members.size(), machines - 1);
    const auto [process, view] = client();  // One that starts later would need etcd to find the log.
    feeder = &process.emplace<FeedClient>(view, kFeed, 100, kMiB);
    feeder->on_acked = [](const Acked&) {};
    start_all();
    const auto has_heard = [&] {
      const Tail& tail = cluster.machine("m1").map().runs.begin()->second.logs[kFeed].tail;
      return tail.is_being_sealed() || tail.successor;
    };
    ASSERT_TRUE(world.run_until(has_heard, world.now() + 10s));
    world.etcd().set_up(false);
    feeder->push(Buffer(std::string(100 * kFrameBytes, 'x')));
  }
  bool is_acknowledged() {
    return world.run_until([&] { return feeder->settled(); }, world.now() + 10s);
  }

  // Those machines' disks miss the plan that makes the successor the tail. All is then recovered without the head's.
  // Both wait for that, but a coded feed only until it is forgotten.
  void recover_from_between_the_plans(std::initializer_list<const char*> behind, std::uint32_t machines = 6) {
    ASSERT_NO_FATAL_FAILURE(lose_etcd_while_a_machine_is_taken_back_in(machines));
    ASSERT_TRUE(is_acknowledged());
    first_plan = cluster.plan();
    for (const char* name : behind) cluster.machine(name).computer().drive().hang(Drive::Hang::writes);
    world.etcd().set_up(true);
    ASSERT_TRUE(world.run_until([&] { return log(kFeed).tail.predecessor.has_value(); }, world.now() + 5s));
    second_plan = cluster.plan();
    world.run_for(300ms);
    cut_all_power();
    for (const char* name : behind) cluster.machine(name).computer().drive().hang(Drive::Hang::nothing);
    lose_etcd();
    for (SimMachine& each : cluster.machines()) {
      if (each.computer().name() != "m1") each.start();
    }
    world.run_for(2s);
    recover(machines - 1);
    ASSERT_TRUE(cluster.plan().unproven);
    if (machines > 3) {
      ASSERT_TRUE(cluster.ask({.verb = Verb::set_standing, .machine = "m1", .standing = Standing::forgotten}, 10s));
      world.run_for(3s);
    }
    ASSERT_EQ(cluster.plan().unproven, machines == 3);
    ASSERT_TRUE(machines == 3 || log(kFeed).tail.first == 200);
  }
  void expect_the_late_disk_to_end_the_wait() {
    start_all();
    world.run_for(10s);
    EXPECT_EQ(log(kFeed).tail.first, 200U);
    expect_the_late_disk_to_change_nothing();
  }
  void expect_the_late_disk_to_change_nothing() {
    const Sequence fenced_at = cluster.plan().fenced_at;
    start_all();
    world.run_for(10s);
    EXPECT_EQ(cluster.plan().fenced_at, fenced_at);
    EXPECT_FALSE(cluster.plan().unproven);
    EXPECT_EQ(cluster.ask({.verb = Verb::list}, 5s).value().runs.size(), 1U);
    EXPECT_EQ(read(kFeed).size(), 200 * kFrameBytes);
  }

  FeedClient* feeder = nullptr;
  Plan first_plan;
  Plan second_plan;
};

TEST_F(EtcdDuringASeal, TheFeedGoesOnWithoutEtcd) {
  ASSERT_NO_FATAL_FAILURE(lose_etcd_while_a_machine_is_taken_back_in());
  EXPECT_TRUE(is_acknowledged());
}

TEST_F(EtcdDuringASeal, TheFeedGoesOnOnceEtcdIsBackAndHasLostNothing) {
  ASSERT_NO_FATAL_FAILURE(lose_etcd_while_a_machine_is_taken_back_in());
  world.run_for(10s);
  world.etcd().set_up(true);
  const auto is_widened = [&] { return feeder->settled() && log(kFeed).tail.ensemble.members.size() == 3; };
  EXPECT_TRUE(world.run_until(is_widened, world.now() + 10s));
  EXPECT_EQ(read(kFeed).size(), 200 * kFrameBytes);
  EXPECT_EQ(log(kFeed).tail.ensemble.members.size(), 3U);
}

// A recovery that finds only the first plan would end the log where the old ensemble does.
TEST_F(EtcdDuringASeal, TheSuccessorAloneIsNotEnoughUntilDisksSayThatItIsTheTail) {
  ASSERT_NO_FATAL_FAILURE(lose_etcd_while_a_machine_is_taken_back_in());
  ASSERT_TRUE(is_acknowledged());
  cluster.machine("m2").computer().drive().hang(Drive::Hang::writes);
  feeder->push(Buffer(std::string(100 * kFrameBytes, 'y')));
  world.run_for(100ms);
  world.etcd().set_up(true);
  ASSERT_TRUE(world.run_until([&] { return log(kFeed).tail.predecessor.has_value(); }, world.now() + 5s));
  for (const char* name : {"m0", "m1"}) cluster.machine(name).computer().drive().hang(Drive::Hang::writes);
  world.run_for(300ms);
  EXPECT_EQ(feeder->acked(), 200U);
  for (SimMachine& each : cluster.machines()) each.computer().drive().hang(Drive::Hang::nothing);
  EXPECT_TRUE(is_acknowledged());
}

TEST_F(EtcdDuringASeal, ALateDiskThatAloneHasTheSuccessorAsItsTailIsNoFork) {
  ASSERT_NO_FATAL_FAILURE(recover_from_between_the_plans({"m0", "m2", "m3", "m4", "m5"}));
  Round& seen_end = second_plan.logs[kFeed].tail.seen_end;
  seen_end = 200;
  EXPECT_FALSE(has_input_beyond(second_plan, cluster.plan()));
  seen_end = 201;
  EXPECT_TRUE(has_input_beyond(second_plan, cluster.plan()));
  expect_the_late_disk_to_change_nothing();
}

TEST_F(EtcdDuringASeal, ALateDiskThatOnlyNamesTheSuccessorIsHeardIfItHasMore) {
  ASSERT_NO_FATAL_FAILURE(recover_from_between_the_plans({"m1"}));
  Round& seen_end = first_plan.logs[kFeed].tail.successor.value().seen_end;
  seen_end = 200;
  EXPECT_FALSE(has_input_beyond(first_plan, cluster.plan()));
  seen_end = 201;
  EXPECT_TRUE(has_input_beyond(first_plan, cluster.plan()));
  expect_the_late_disk_to_change_nothing();
}

TEST_F(EtcdDuringASeal, AMirrorWaitsForALateDiskThatAloneHasTheSuccessorAsItsTail) {
  ASSERT_NO_FATAL_FAILURE(recover_from_between_the_plans({"m0", "m2"}, 3));
  expect_the_late_disk_to_end_the_wait();
}

TEST_F(EtcdDuringASeal, AMirrorWaitsForALateDiskThatOnlyNamesTheSuccessor) {
  ASSERT_NO_FATAL_FAILURE(recover_from_between_the_plans({"m1"}, 3));
  expect_the_late_disk_to_end_the_wait();
}

// The machines: the third makes a pair a mirror of three, the fifth makes a mirror coded, and the sixth widens a code.
// Then the moment: so many microseconds after etcd has taken the first write, or the second.
struct Widening : SmallRun, testing::WithParamInterface<std::tuple<std::uint32_t, int, int>> {
  // A client that follows a log.
  struct Audience {
    ReadClient* reader = nullptr;
    Round end = 0;

    void go_on() {
      reader->next([this](const std::optional<Frames>& frames) {
        if (frames) end = frames->end(), go_on();
      });
    }
  };

  static std::string frames(Rounds rounds) {
    std::string bytes;
    for (Round round = rounds.first; round < rounds.end; ++round) bytes += fmt::format("{:16}", round);
    return bytes;
  }
  std::uint32_t machines() const { return std::get<0>(GetParam()); }

  void SetUp() override {
    const auto [count, writes, microseconds] = GetParam();
    start(count);
    cluster.machine("m0").computer().cut_power();
    world.run_for(5s);
    ASSERT_LT(log(kFeed).tail.ensemble.members.size(), count);
    for (const LogId id : {kFeed, kOutput}) {
      const auto [process, view] = client();
      audiences[id].reader = &process.emplace<ReadClient>(view, id, Rounds{0, kForever}, true);
      audiences[id].go_on();
    }
    const auto [process, view] = client();
    writer = &process;
    feeder = &process.emplace<FeedClient>(view, kFeed, 0, kMiB);
    feeder->on_acked = [this](const Acked& ack) { acked = ack.end; };
    feeder->on_refused = [](const Refused&) { ADD_FAILURE() << "the feed has lost what it acknowledged"; };
    process.emplace<Ticker>(process.loop(), 3ms, [this] {
      if (is_feeding && feeder->room() > 0) feeder->push(Buffer(frames({feeder->end(), feeder->end() + 1})));
    });
    world.run_for(200ms);

    start_all();
    const Epoch narrow = log(kFeed).tail.epoch;
    const auto is_written = [&, writes = writes] {
      const Tail& tail = log(kFeed).tail;
      return tail.epoch != narrow || (writes == 1 && (tail.successor || tail.is_being_sealed()));
    };
    ASSERT_TRUE(world.run_until(is_written, world.now() + 10s));
    world.run_for(std::chrono::microseconds(microseconds));
  }

  bool all_goes_on() {
    const Round goal = feeder->end() + 300;
    const auto is_there = [&] {
      return std::min({feeder->acked(), audiences[kFeed].end, audiences[kOutput].end}) >= goal;
    };
    return world.run_until(is_there, world.now() + 10s);
  }
  void expect_all_to_be_there() {
    EXPECT_TRUE(all_goes_on());
    is_feeding = false;
    world.run_for(5s);
    EXPECT_EQ(read(kFeed), frames({0, feeder->end()}));
    EXPECT_EQ(log(kFeed).tail.ensemble.members.size(), machines());
  }
  void lose_for_a_while(SimMachine& victim) {
    victim.computer().cut_power();
    world.run_for(2s);
    start_all();
    expect_all_to_be_there();
  }

  FeedClient* feeder = nullptr;
  Process* writer = nullptr;
  Round acked = 0;
  bool is_feeding = true;
  std::array<Audience, 2> audiences;
};

TEST_P(Widening, WritersTheGraphAndReadersGoOnWithoutEtcd) {
  world.etcd().set_up(false);
  world.run_for(1s);
  EXPECT_TRUE(all_goes_on());
  world.etcd().set_up(true);
  expect_all_to_be_there();
}

TEST_P(Widening, NothingIsLostWithTheHead) { lose_for_a_while(member(kFeed, 0)); }
TEST_P(Widening, NothingIsLostWithAMember) { lose_for_a_while(member(kFeed, 1)); }
TEST_P(Widening, NothingIsLostWithTheNewcomer) { lose_for_a_while(cluster.machine("m0")); }

TEST_P(Widening, ARecoveryFindsAllThatWasAcknowledged) {
  cut_all_power();
  writer->kill();  // Or it would send again what had been lost.
  const Round acknowledged = std::max(acked, audiences[kFeed].end);
  lose_etcd();
  start_all();
  world.run_for(2s);
  ASSERT_NO_FATAL_FAILURE(recover(machines()));
  EXPECT_EQ(read(kFeed, {0, acknowledged}), frames({0, acknowledged}));
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, Widening,
                         testing::Combine(testing::Values(3U, 5U, 6U), testing::Values(1, 2),
                                          testing::Values(0, 500, 2'000, 8'000, 20'000)));

}  // namespace
}  // namespace tidelock::sim
