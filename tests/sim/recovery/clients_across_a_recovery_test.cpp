// Clients that outlive etcd. They go on if the run still has all that they were told, and only then.
#include "cluster/versions.hpp"
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct ClientsAcrossARecovery : Histories {
  struct Client {
    ClusterView* view = nullptr;
    ReadClient* reader = nullptr;
    FeedClient* feeder = nullptr;
    std::string got;
    std::string failure;

    void read_on() {
      reader->next([this](const std::optional<Frames>& frames) {
        if (!frames) return;
        for (Round round = frames->first; round < frames->end(); ++round)
          got += Buffer::copy_of(frames->at(round)).text();
        read_on();
      });
    }
  };

  Process& connect(Client& it) {
    const auto [process, view] = client();
    it.view = &view;
    process.on_failure = [&it](const std::string& message) { it.failure = message; };
    return process;
  }
  void follow(Client& it, LogId id) {
    Process& process = connect(it);
    it.reader = &process.emplace<ReadClient>(*it.view, id, Rounds{0, kForever}, true);
    it.read_on();
  }
  void write(Rounds rounds) {
    Process& process = connect(antenna);
    antenna.feeder = &process.emplace<FeedClient>(*antenna.view, kFeed, rounds.first, kMiB);
    antenna.feeder->on_acked = [](const Acked&) {};
    antenna.feeder->on_refused = [this](const Refused& refused) { antenna.failure = explain(refused); };
    antenna.feeder->push(Buffer(frames(rounds, 'c')));
  }
  void hang_disks(Drive::Hang what) {
    for (SimMachine& each : cluster.machines()) each.computer().drive().hang(what);
  }
  void lose_all_that_no_disk_has(std::uint32_t machines) {
    cut_all_power();
    hang_disks(Drive::Hang::nothing);
    restart_with({}, all());
    recover(machines);
  }

  Client antenna;
  Client of_feed;
  Client of_output;
};

TEST_F(ClientsAcrossARecovery, GoOnIfAnEpochIsLostInWhichTheyWereToldNothing) {
  begin(3);
  hang_disks(Drive::Hang::writes);
  write({kCommon, 400});
  const auto [process, view] = client();
  process.on_failure = [this](const std::string& message) { of_output.failure = message; };
  // It has heard of all the output, which runs ahead of the input by the link's delay.
  process.emplace<ReadClient>(view, kOutput, Rounds{0, kForever}, false);
  world.run_for(3s);
  ASSERT_EQ(view.plan().logs[kFeed].tail.state, TailState::open);
  ASSERT_EQ(view.plan().logs[kOutput].tail.first, kCommon + kDelay);

  lose_all_that_no_disk_has(3);
  ASSERT_EQ(antenna.failure, "");
  ASSERT_EQ(of_output.failure, "");
  EXPECT_TRUE(antenna.feeder->settled());
  EXPECT_EQ(view.plan().fenced_at, cluster.plan().fenced_at);
  EXPECT_THAT(names(), ElementsAre("pair"));
}

TEST_F(ClientsAcrossARecovery, GoOnIfTheNextRecoveryChoosesALowerEpochThanOneThatNoDiskHeardOf) {
  begin(3);
  restart_with({}, all());
  hang_disks(Drive::Hang::writes);
  ASSERT_TRUE(cluster.ask({.verb = Verb::recover, .options = {.machines = 3}}, 2s));
  write({kCommon, kCommon + 1});
  ASSERT_TRUE(world.run_until([&] { return antenna.feeder->connected(); }, world.now() + 2s));
  const Epoch first = log(kFeed).tail.epoch;
  const auto follower = log(kFeed).tail.ensemble.members[1].machine;
  machine(follower).computer().cut_power();
  const auto is_in_a_later_epoch = [&] {
    return antenna.view->plan().logs[kFeed].tail.epoch > first && antenna.feeder->connected();
  };
  ASSERT_TRUE(world.run_until(is_in_a_later_epoch, world.now() + 2s));
  world.run_for(100ms);
  const Epoch lost = log(kFeed).tail.epoch;

  lose_all_that_no_disk_has(3);
  ASSERT_LT(log(kFeed).tail.epoch, lost);
  ASSERT_EQ(antenna.failure, "");
  EXPECT_TRUE(antenna.feeder->settled());
}

TEST_F(ClientsAcrossARecovery, GoOnWithoutRecordsThatOnlyAnEarlierRecoveryHadSeen) {
  begin(3);
  resume();
  follow(of_feed, kFeed);
  SimMachine& head = member(kFeed, 0);
  const auto hang_the_others = [&] {
    hang_disks(Drive::Hang::writes);
    head.computer().drive().hang(Drive::Hang::nothing);
  };
  hang_the_others();
  const auto [writer, view] = client();
  auto& feeder = writer.emplace<FeedClient>(view, kFeed, kCommon, kMiB);
  feeder.on_acked = [](const Acked&) {};
  feeder.push(Buffer(frames({kCommon, 400}, 'c')));
  world.run_for(100ms);
  writer.kill();
  cut_all_power();
  hang_disks(Drive::Hang::nothing);
  restart_with({}, all());
  hang_the_others();
  ASSERT_TRUE(cluster.ask({.verb = Verb::recover, .options = {.machines = 3}}, 2s));
  world.run_for(500ms);
  ASSERT_EQ(of_feed.view->plan().logs[kFeed].tail.seen_end, 400U);

  cut_all_power();
  hang_disks(Drive::Hang::nothing);
  head.computer().drive().wipe();
  restart_with({}, all());
  recover(3);
  ASSERT_TRUE(feed({kCommon, 400}, frames({kCommon, 400}, 'b')));
  world.run_for(1s);
  EXPECT_EQ(of_feed.failure, "");
  EXPECT_EQ(of_feed.got.size(), 400 * kFrameBytes);
}

TEST_F(ClientsAcrossARecovery, AreNotHeldToTheEndOfAnEpochThatAnOrdinarySealChose) {
  start(3, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  const Plan lagging = cluster.plan();
  restart_with(world.etcd().snapshot(), all());
  ASSERT_TRUE(log(kFeed).epoch_ends.contains(lagging.logs[kFeed].tail.epoch));
  ASSERT_TRUE(feed({kCommon, 400}, frames({kCommon, 400}, 'c')));
  lose_all_that_no_disk_has(3);
  EXPECT_THAT(common_input_told(lagging, cluster.plan()), ElementsAre(400));
}

TEST_F(ClientsAcrossARecovery, GiveUpIfOldDisksEndAnEpochShortOfWhatTheyWereTold) {
  start(3, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  world.run_for(1s);
  std::map<std::string, Drive::Image> old;
  for (const std::string& name : all()) old[name] = cluster.machine(name).computer().drive().snapshot();
  follow(of_feed, kFeed);
  follow(of_output, kOutput);
  write({kCommon, 700});
  world.run_for(1s);
  ASSERT_EQ(of_output.got.size(), (700 + kDelay) * kFrameBytes);

  cut_all_power();
  for (const auto& [name, image] : old) cluster.machine(name).computer().drive().restore(image);
  restart_with({}, {"m0", "m2"});
  recover(2);
  ASSERT_FALSE(feed({kCommon, 800}, frames({kCommon, 800}, 'b')));
  leave_on(all());
  ASSERT_TRUE(feed({kCommon, 800}, frames({kCommon, 800}, 'b')));
  world.run_for(5s);
  EXPECT_EQ(of_feed.got.size(), 700 * kFrameBytes);
  EXPECT_EQ(of_output.got.size(), (700 + kDelay) * kFrameBytes);
  for (const Client* each : {&antenna, &of_feed, &of_output})
    EXPECT_THAT(each->failure, HasSubstr("the disks disagree"));
}

// The two snapshots number their machines differently.
TEST_F(ClientsAcrossARecovery, TakeNoRestoreBetweenTwoOfTheirReadsForDamage) {
  begin(3);
  resume("later");
  world.run_for(15s);
  const Etcd::Image before = world.etcd().snapshot();
  restart_with({}, {"m2"});
  leave_on(all());
  recover(3);
  world.run_for(15s);
  const Etcd::Image after = world.etcd().snapshot();
  cut_all_power();
  for (Duration delay = 0us; delay < 6ms; delay += 200us) {
    cluster.restore_etcd(after);
    Process& process = console.spawn("client");
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store(), RunChoice{"pair"});
    world.run_for(delay);
    cluster.restore_etcd(before);
    for (int look = 0; look < 500; ++look, world.run_for(1ms)) ASSERT_NO_THROW(view.check_run_exists());
    process.kill();
  }
}

// Only one disk hears of a resumption, in which nothing is saved. There is input for more output than there is.
// The parameter is the number of machines. Among fewer than five, the output has no end until that one is forgotten.
struct ALateDisk : ClientsAcrossARecovery, testing::WithParamInterface<std::uint32_t> {};

TEST_P(ALateDisk, WithNoLaterRoundsLeavesAnOutputWhereItEnded) {
  begin(GetParam());
  ASSERT_TRUE(feed({kCommon, 600}, frames({kCommon, 600}, 'c')));
  world.run_for(10s);
  hang_disks(Drive::Hang::writes);
  std::string late;
  for (SimMachine& each : cluster.machines()) {
    if (!log(kOutput).tail.ensemble.includes(cluster.plan().find_machine(each.computer().name())))
      late = each.computer().name();
  }
  cluster.machine(late).computer().drive().hang(Drive::Hang::nothing);
  cluster.submit(graph, options, 500ms, "pair");
  ASSERT_EQ(log(kOutput).tail.state, TailState::open);
  ASSERT_FALSE(log(kOutput).tail.ensemble.includes(cluster.plan().find_machine(late)));
  const std::string head = member(kOutput, 0).computer().name();
  cut_all_power();
  hang_disks(Drive::Hang::nothing);
  Group group = all();
  std::erase(group, late);
  restart_with({}, group);
  recover(GetParam() - 1);
  order(Verb::stop, "pair");
  set_standing({late}, Standing::forgotten);
  const std::string whole = read(kOutput);
  ASSERT_EQ(whole.size(), (kCommon + kDelay) * kFrameBytes);

  std::ranges::replace(group, head, late);
  leave_on(group);
  world.run_for(20s);
  EXPECT_EQ(read(kOutput).size(), whole.size());
  leave_on(all());
  world.run_for(10s);
  EXPECT_EQ(read(kOutput).size(), whole.size());
}

INSTANTIATE_TEST_SUITE_P(Machines, ALateDisk, testing::Values(4, 5));

}  // namespace
}  // namespace tidelock::sim
