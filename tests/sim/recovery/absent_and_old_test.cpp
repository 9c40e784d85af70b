// Among five machines any two disks may be lost, however many other machines are merely away.
#include "client/control_call.hpp"
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

struct AbsentAndOld : Histories {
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

  // The last member misses rounds that leave no trace in etcd or the graph. The second and the third then forget them,
  // and the head stays off after a power cut.
  void lose_two_beside_a_laggard(const std::function<void(Drive&)>& hurt_the_fourth = [](Drive&) {}) {
    const Group group = members();
    const std::string input = frames({0, kCommon}, 'c') + frames({kCommon, 600}, 'a');
    ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
    world.run_for(2s);
    const std::array snapshots{drive(group[1]).snapshot(), drive(group[2]).snapshot()};
    const auto antenna = client();
    world.etcd().set_up(false);
    cluster.machine(group.back()).computer().cut_power();
    if (Process* node = cluster.node_process(kMixer)) node->kill();
    ASSERT_TRUE(feed(antenna, {kCommon, 600}, frames({kCommon, 600}, 'a')));
    cut_all_power();
    for (const std::size_t i : {0, 1}) drive(group[i + 1]).restore(snapshots[i]);
    hurt_the_fourth(drive(group[3]));
    world.etcd().set_up(true);
    leave_on(all_but(group[0]));
    EXPECT_FALSE(feed({kCommon, 400}, frames({kCommon, 400}, 'b')));
    EXPECT_THAT(read(kFeed), testing::Ne(frames({0, kCommon}, 'c')));
    EXPECT_THAT(status().problems, Contains(HasSubstr("waits for " + group[0])));
    leave_on(all());
    expect_to_go_on(input);
  }
};

TEST_F(AbsentAndOld, CutNothingOffACodedFeed) {
  start(5, options);
  lose_two_beside_a_laggard();
}

TEST_F(AbsentAndOld, CutNothingOffACodedFeedWhoseLastMarkCannotBeRead) {
  start(5, options);
  lose_two_beside_a_laggard([](Drive& fourth) { fourth.fail_reads("witnessed"); });
}

TEST_F(AbsentAndOld, CutNothingOffACodedFeedWhoseLastMarkIsDamaged) {
  start(5, options);
  lose_two_beside_a_laggard([&](Drive& fourth) { fourth.flip_bit(run_folder(cluster.plan().run) + "/witnessed", 70); });
}

TEST_F(AbsentAndOld, CutNothingOffFourWholeCopies) {
  start(5, options);
  leave_on(all_but("m4"));
  ASSERT_EQ(log(kFeed).tail.ensemble.code, (Code{1, 3, 4}));
  lose_two_beside_a_laggard();
}

// But for the witnesses, these disks would look just as in the first test.
TEST_F(AbsentAndOld, ACodedFeedGoesOnAfterAPowerCutInWhichOneMemberWasAheadAndOneIsGone) {
  start(5, options);
  const Group group = members();
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  const auto [process, view] = client();
  auto& feeder = process.emplace<FeedClient>(view, kFeed, kCommon, kMiB);
  feeder.on_acked = [](const Acked&) {};
  for (const std::size_t i : {1, 2, 4}) cluster.machine(group[i]).computer().cut_power();
  feeder.push(Buffer(frames({kCommon, 600}, 'a')));
  world.etcd().set_up(false);
  world.run_for(100ms);
  process.kill();
  cut_all_power();
  world.etcd().set_up(true);
  leave_on(all_but(group[0]));
  expect_to_go_on(frames({0, kCommon}, 'c'));
}

// One of the two that are left has a last batch, which cannot be decoded. Neither has a mark, so it needed them both.
TEST_F(AbsentAndOld, ACodedFeedGoesOnWithTwoOfItsFiveMembersIfNoMarkCoversItsLastBatch) {
  start(5, options);
  const Group group = members();
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  const auto [process, view] = client();
  auto& feeder = process.emplace<FeedClient>(view, kFeed, kCommon, kMiB);
  feeder.on_acked = [](const Acked&) {};
  world.etcd().set_up(false);
  cluster.machine(group[1]).computer().cut_power();
  drive(group[2]).hang(Drive::Hang::writes);
  feeder.push(Buffer(frames({kCommon, 600}, 'a')));
  world.run_for(100ms);
  process.kill();
  for (const std::size_t i : {0, 4}) cluster.machine(group[i]).computer().cut_power();
  world.etcd().set_up(true);
  cluster.add_machines(1);
  world.run_for(2s);
  drive(group[2]).hang(Drive::Hang::nothing);
  world.run_for(5s);
  ASSERT_EQ(log(kFeed).tail.state, TailState::open);
  expect_to_go_on(frames({0, kCommon}, 'c'));
}

// Only those three know that the run was resumed and fed.
TEST_F(AbsentAndOld, HideNoEpochFromARecovery) {
  begin(5);
  const std::array snapshots{drive("m1").snapshot(), drive("m2").snapshot()};
  leave_on({"m0", "m1", "m2"});
  const std::string input = go_on(600, 'a');
  cut_all_power();
  drive("m1").restore(snapshots[0]);
  drive("m2").restore(snapshots[1]);
  restart_with({}, all_but("m0"));
  recover(4);
  EXPECT_THAT(status().problems, Contains(HasSubstr("the disks of m0 may have later rounds")));
  EXPECT_THAT(read(kFeed), HasSubstr("may have more"));
  EXPECT_FALSE(feed({kCommon, 400}, frames({kCommon, 400}, 'b')));
  leave_on(all());
  world.run_for(5s);
  EXPECT_EQ(names().size(), 1);
  expect_to_go_on(input);
}

TEST_F(AbsentAndOld, HoldARecoveryUpOnlyUntilTheAbsentOneIsForgotten) {
  start(5, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  restart_with({}, all_but("m1"));
  recover(4);
  EXPECT_TRUE(status().unproven);
  set_standing({"m1"}, Standing::forgotten);
  expect_to_go_on(frames({0, kCommon}, 'c'));
}

TEST_F(AbsentAndOld, AStatusThatIsAskedForDuringARecoveryAndGivenAfterItHasTheCounts) {
  start(5, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  lose_etcd();
  Process& process = console.spawn("watcher");
  auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
  std::vector<Round> counts;
  const auto note = [&](const Answer& answer) {
    if (!answer.failure.empty() || !answer.refusal.empty() || answer.status.phase != Phase::normal) return;
    counts.push_back(answer.status.logs.empty() ? 0 : answer.status.logs[kFeed].committed);
  };
  process.emplace<ControlCall>(view, Request{.verb = Verb::recover, .options = {.machines = 5}}, [](const Answer&) {});
  for (int call = 0; call < 300; ++call, world.run_for(5ms)) process.emplace<ControlCall>(view, Request{}, note);
  world.run_for(5s);
  process.kill();
  EXPECT_THAT(counts, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(kCommon)));
}

TEST_F(AbsentAndOld, ARestartHoldsARecoveryUpOnlyUntilTheMachineHasCaughtUp) {
  start(5, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  leave_on(all_but("m1"));
  cluster.machine("m3").computer().cut_power();
  leave_on(all_but("m1"));
  lose_etcd();
  recover(4);
  EXPECT_FALSE(status().unproven);

  leave_on(all());
  cut_all_power();
  leave_on(all_but("m1"));
  lose_etcd();
  recover(4);
  EXPECT_TRUE(status().unproven);
  leave_on(all());
  expect_to_go_on(frames({0, kCommon}, 'c'));
}

TEST_F(AbsentAndOld, OneAbsentDiskHoldsNoRecoveryUpIfNoOtherMachineHasRestarted) {
  start(5, options);
  ASSERT_TRUE(feed({0, kCommon}, frames({0, kCommon}, 'c')));
  cluster.machine("m1").computer().cut_power();
  lose_etcd();
  recover(4);
  expect_to_go_on(frames({0, kCommon}, 'c'));
}

}  // namespace
}  // namespace tidelock::sim
