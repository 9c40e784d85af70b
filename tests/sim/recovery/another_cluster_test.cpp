// Blank machines cannot know that an empty etcd has lost a cluster, so they may found one of their own on it.
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using AnotherCluster = Histories;

TEST_F(AnotherCluster, RefusesTheRealDisksAndLeavesThemFitToRecover) {
  begin(4);
  const std::string input = go_on(500, 'a');
  cut_all_power();
  std::map<std::string, Drive::Image> disks;
  for (const std::string& name : all()) disks[name] = cluster.machine(name).computer().drive().snapshot();

  const Group blank{"m1", "m2"};
  for (const std::string& name : blank) cluster.machine(name).computer().drive().wipe();
  restart_with({}, blank);
  resume();
  ASSERT_TRUE(feed({0, 100}, frames({0, 100}, 'b')));

  for (const std::string name : {"m0", "m3"}) {
    SimMachine& real = cluster.machine(name);
    std::string refusal;
    real.on_failure = [&](const std::string& message) { refusal = message; };
    real.start();
    world.run_for(10s);
    real.on_failure = {};
    EXPECT_THAT(refusal, testing::HasSubstr("another cluster")) << name;
    real.computer().cut_power();
    EXPECT_TRUE(real.computer().drive().snapshot() == disks[name]) << name << " has been written to";
  }
  EXPECT_EQ(cluster.map().phase, Phase::normal);
  expect_whole(frames({0, 100}, 'b'));

  cut_all_power();
  for (const std::string& name : blank) cluster.machine(name).computer().drive().restore(disks[name]);
  restart_with({}, all());
  recover(4);
  EXPECT_THAT(names(), testing::ElementsAre("pair"));
  expect_to_go_on(input);
}

TEST_F(AnotherCluster, TheDiskOfAMachineThatRanAloneIsRefused) {
  cluster.add_machines(1);
  resume("trial");
  cut_all_power();
  SimMachine& lone = cluster.machine("m0");
  const Drive::Image disk = lone.computer().drive().snapshot();
  ASSERT_THAT(lone.computer().drive().paths(PlanFileName::kFolder), testing::Not(testing::IsEmpty()));
  cluster.restore_etcd({});
  cluster.add_machines(3);
  world.run_for(1s);
  resume();

  std::string refusal;
  lone.on_failure = [&](const std::string& message) { refusal = message; };
  lone.start();
  world.run_for(10s);
  lone.computer().cut_power();
  EXPECT_THAT(refusal, testing::HasSubstr("another cluster"));
  EXPECT_TRUE(lone.computer().drive().snapshot() == disk);
  ASSERT_EQ(cluster.map().phase, Phase::normal);
  EXPECT_TRUE(feed({0, 100}));
}

TEST_F(AnotherCluster, ANewDiskThatWasAloneOnAnEmptiedEtcdIsRefusedByTheBackupAndNothingIsLost) {
  const Etcd::Image backup = begin(3);
  const std::string input = go_on(500, 'a');
  cut_all_power();
  SimMachine& lone = cluster.machine("m0");
  lone.computer().drive().wipe();
  restart_with({}, {"m0"});
  resume("trial");

  std::string refusal;
  lone.on_failure = [&](const std::string& message) { refusal = message; };
  restart_with(backup, all());
  lone.on_failure = {};
  EXPECT_THAT(refusal, testing::HasSubstr("another cluster"));
  lone.computer().cut_power();
  lone.computer().drive().wipe();
  leave_on(all());
  recover(3);
  EXPECT_THAT(names(), testing::ElementsAre("pair"));
  chosen = {"pair"};
  expect_whole(input);
}

TEST_F(AnotherCluster, APlanFromWhenThisClusterHadOneMachineMakesNoStranger) {
  cluster.add_machines(1);
  resume();
  const Drive::Image alone = cluster.machine("m0").computer().drive().snapshot();
  cluster.add_machines(2);
  world.run_for(3s);
  ASSERT_TRUE(cluster.map().is_established);

  cluster.add_machines(1);
  SimMachine& late = cluster.machine("m3");
  late.computer().cut_power();
  for (const auto& [path, bytes] : alone) {
    if (path.starts_with(PlanFileName::kFolder)) late.computer().drive().plant(path, bytes);
  }
  late.on_failure = [](const std::string& message) { ADD_FAILURE() << message; };
  late.start();
  world.run_for(3s);
  EXPECT_EQ(std::ranges::count(cluster.map().machines, true, &Machine::up), 4);
}

// No run had started, so no disk had a vote on which cluster this is.
TEST_F(AnotherCluster, IsNotFoundedOnAnEtcdThatAMemberHasSuspended) {
  cluster.add_machines(2);
  world.run_for(1s);
  options.machines = 4;
  resume("early");
  ASSERT_FALSE(cluster.map().is_established);
  restart_with({}, {"m0"});
  cut_all_power();
  cluster.add_machines(2);
  recover(2);
  set_standing({"m0"}, Standing::forgotten);
  options.machines = 2;
  resume();
  ASSERT_TRUE(cluster.map().is_established);

  for (SimMachine& each : cluster.machines()) each.on_failure = [](const std::string& why) { ADD_FAILURE() << why; };
  leave_on(all());
  recover(4);
  EXPECT_THAT(names(), testing::ElementsAre("early", "pair"));
}

TEST_F(AnotherCluster, ADiskThatJoinedAnEmptyEtcdAndMissedTheRecoveryIsRefused) {
  begin(4);
  cut_all_power();
  SimMachine& machine = cluster.machine("m3");
  const Drive::Image foreign = machine.computer().drive().snapshot();
  for (SimMachine& each : cluster.machines()) each.computer().drive().wipe();
  restart_with({}, all());
  resume("ours");
  chosen = {"ours"};
  ASSERT_TRUE(feed({0, 100}, frames({0, 100}, 'b')));

  cut_all_power();
  machine.computer().drive().restore(foreign);
  const Group others{"m0", "m1", "m2"};
  restart_with({}, all());
  leave_on(others);
  recover(3);
  for (const bool is_etcd_lost_again : {false, true}) {
    if (is_etcd_lost_again) restart_with({}, others), recover(3);
    std::string refusal;
    machine.on_failure = [&](const std::string& message) { refusal = message; };
    machine.start();
    world.run_for(10s);
    machine.on_failure = {};
    machine.computer().cut_power();
    EXPECT_THAT(refusal, testing::HasSubstr("another cluster"));
    EXPECT_TRUE(machine.computer().drive().snapshot() == foreign);
    EXPECT_THAT(names(), testing::ElementsAre("ours"));
  }
}

}  // namespace
}  // namespace tidelock::sim
