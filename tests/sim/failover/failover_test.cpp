// Faults whose right outcome is more than "the run finishes", which is all that the random hunt asks.
#include <gmock/gmock.h>

#include "cluster/directive.hpp"
#include "cluster/patch.hpp"
#include "cluster/records.hpp"
#include "cluster/sim_cluster.hpp"
#include "core/checked_file.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"
#include "node/audit.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr const char* kPair = R"(
name = "pair"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "noise", params = { seed = 1 }, machine = "m1" },
        { name = "sum", stage = "mix", params = { seed = 2 }, machine = "m2" }]
link = [{ from = "dish", to = "sum" }]
output = [{ name = "out", from = "sum" }]
)";

struct Failover : testing::Test {
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};

  // m0 starts first, and so coordinates.
  void start(std::uint32_t machines) {
    cluster.add_machines(1);
    world.run_for(100ms);
    cluster.add_machines(machines - 1);
    const Graph graph = parse_graph(kPair, "pair.toml", cluster.workload().catalog);
    ASSERT_TRUE(cluster.submit(graph, {.clock = {.rate = 1000}, .machines = machines}));
    world.run_for(2s);
  }
  Computer& computer(std::size_t index) { return cluster.machines()[index].computer(); }
  Status status() { return cluster.status().value(); }
  std::ptrdiff_t up() { return std::ranges::count(cluster.plan().machines, true, &Machine::up); }
  void expect_on_schedule() {
    const Status now = status();
    EXPECT_GT(now.progress() + 100, now.scheduled);
    EXPECT_GT(now.checkpoint + 1000, now.scheduled);
  }
  void expect_only_down(const Computer& faulty) {
    const Plan settled = cluster.plan();
    for (const Machine& machine : settled.machines)
      EXPECT_EQ(machine.up, machine.name != faulty.name()) << machine.name;
    expect_on_schedule();
    world.run_for(20s);
    EXPECT_TRUE(cluster.plan() == settled);
  }
};

TEST_F(Failover, RoutesRoundAPartitionUntilItHeals) {
  start(4);
  world.fabric().cut(computer(1), computer(2));
  world.run_for(3500ms);
  expect_on_schedule();
  const Generation generation = cluster.plan().generation;
  world.run_for(20s);
  EXPECT_EQ(cluster.plan().generation, generation);
  EXPECT_THAT(status().problems, Contains(HasSubstr("is set aside")));

  world.fabric().heal_all();
  world.run_for(6s);
  EXPECT_EQ(cluster.plan().placement, cluster.plan().home);
  EXPECT_EQ(up(), 4);
}

TEST_F(Failover, RoutesRoundAMachineThatAcceptsNoNewConnections) {
  for (const std::size_t deaf : {1, 2}) {
    deaf == 1 ? start(4) : world.run_for(6s);
    world.fabric().deafen(computer(deaf));
    cluster.node_process(0)->kill();  // The next generation needs new connections.
    world.run_for(8s);
    expect_only_down(computer(deaf));
    world.fabric().heal_all();
  }
}

TEST_F(Failover, ACoordinatorThatAcceptsNoNewConnectionsHandsOver) {
  start(3);
  world.fabric().deafen(computer(0));
  world.run_for(10s);
  expect_only_down(computer(0));
}

TEST_F(Failover, ACoordinatorThatMostCannotDialHandsOverToOneThatItStillHears) {
  start(4);
  world.fabric().deafen(computer(0));
  for (const std::size_t restarted : {1, 3}) {
    computer(restarted).kill_all();
    cluster.machines()[restarted].start();
  }
  world.run_for(15s);
  expect_only_down(computer(0));
}

TEST_F(Failover, ADedicatedCoordinatorGetsItsRoleBackOnlyOnceItCanBeDialled) {
  start(6);
  cluster.add_machines(1, {.cores = 0});
  world.run_for(5s);
  ASSERT_EQ(cluster.map().coordinator.name, "m6");
  world.fabric().deafen(computer(6));
  world.run_for(10s);
  expect_only_down(computer(6));
  world.fabric().heal_all();
  world.run_for(6s);
  EXPECT_EQ(cluster.map().coordinator.name, "m6");
}

TEST_F(Failover, ACoordinatorInTheMinorityGivesWay) {
  start(7);
  for (const std::size_t few : {0, 6}) {
    for (std::size_t many = 1; many < 6; ++many) world.fabric().cut(computer(few), computer(many));
  }
  world.run_for(5s);
  const Plan settled = cluster.plan();
  EXPECT_EQ(up(), 5);
  world.run_for(20s);
  EXPECT_TRUE(cluster.plan() == settled);
  expect_on_schedule();
}

TEST_F(Failover, AMinorityGoesOnIfTheRestAreDead) {
  start(7);
  for (const std::size_t dead : {1, 3, 4, 5, 6}) {
    const std::vector<Member>& pair = cluster.plan().logs[0].tail.ensemble.members;
    ASSERT_NE(cluster.plan().machines[pair[0].machine].name, computer(dead).name());
    computer(dead).cut_power();
  }
  world.run_for(6s);
  expect_on_schedule();
}

TEST_F(Failover, CheckpointsGoOnWhileANodesOwnDiskIsFull) {
  start(4);
  computer(1).drive().set_capacity(0);
  world.run_for(10s);
  expect_on_schedule();
}

TEST_F(Failover, AFullDiskIsForgottenOnceThereIsRoom) {
  start(3);
  computer(0).drive().set_capacity(0);
  computer(1).drive().set_capacity(0);
  world.run_for(2s);
  cluster.ask({.verb = Verb::stop}, 1s);
  for (Computer& each : world.computers()) each.drive().set_capacity(Drive::kAmpleBytes);
  world.run_for(6s);
  EXPECT_THAT(status().problems, testing::IsEmpty());
}

// `read --dir` finds a log's rounds by this file, and would end early with an old one.
TEST_F(Failover, APlanThatDidNotFitOnADiskIsWrittenOnceThereIsRoom) {
  start(3);
  for (Computer& each : world.computers()) each.drive().set_capacity(0);
  cluster.ask({.verb = Verb::stop}, 1s);
  world.run_for(2s);
  for (Computer& each : world.computers()) each.drive().set_capacity(Drive::kAmpleBytes);
  world.run_for(1s);
  const Buffer file(
      std::string(computer(1).drive().durable(PlanFileName::of(cluster.map(), cluster.plan()).path()).value()));
  EXPECT_TRUE(decode_plan_file(file).value().plan == cluster.plan());
}

// Without its label the disk would count as new at the next start, and without the graph a folder cannot be exported.
TEST_F(Failover, ALabelAndAGraphThatDidNotFitOnADiskAreWrittenOnceThereIsRoom) {
  start(3);
  const auto disk = [&] { return cluster.plan().machines[cluster.plan().find_machine("m1")].disk; };
  const auto restart = [&] {
    computer(1).cut_power();
    cluster.machines()[1].start();
    world.run_for(2s);
  };
  const DiskId before = disk();
  computer(1).cut_power();
  computer(1).drive().wipe();
  computer(1).drive().set_capacity(0);
  restart();
  const DiskId while_full = disk();
  ASSERT_NE(while_full, before);

  computer(1).drive().set_capacity(Drive::kAmpleBytes);
  world.run_for(1s);
  EXPECT_TRUE(computer(1).drive().durable(graph_path(cluster.plan().run)));
  restart();
  EXPECT_EQ(disk(), while_full);
}

TEST_F(Failover, AFlippedBitInALabelIsMendedAndDoesNotMakeTheDiskNew) {
  start(3);
  const auto disk = [&] { return cluster.plan().machines[cluster.plan().find_machine("m1")].disk; };
  const DiskId before = disk();
  const std::size_t bits = 8 * computer(1).drive().durable("label").value().size();
  for (const std::size_t bit : {std::size_t{0}, bits - 1}) {
    computer(1).cut_power();
    computer(1).drive().flip_bit("label", bit);
    cluster.machines()[1].start();
    world.run_for(2s);
    EXPECT_EQ(disk(), before);
  }
}

// The failure is reported under the old submission, when the plan has the new one already.
TEST_F(Failover, ANodeThatFailsJustAsItsGraphIsSubmittedAgainDoesNotLeaveTheRunHanging) {
  start(3);
  world.weather().etcd = {50ms};
  cluster.on_new_plan = [this](const Plan& before) {
    if (cluster.plan().submission == before.submission) return;
    cluster.workload().on_turn = [](NodeId, const Assignment&, Round) { throw Nondeterminism("it differs"); };
  };
  const Plan& plan = cluster.plan();
  cluster.ask({Verb::submit, 0, plan.submission + 1, plan.name, plan.graph, plan.meaning, plan.options}, 5s);
  world.run_for(5s);
  EXPECT_EQ(cluster.plan().state, RunState::failed);
}

TEST_F(Failover, RoutesRoundAnyHungDiskUntilItAnswers) {
  start(4);
  for (std::size_t sick = 0; sick < 4; ++sick) {  // The first is the coordinator's.
    computer(sick).drive().hang(sick % 2 == 0 ? Drive::Hang::writes : Drive::Hang::everything);
    world.run_for(9s);
    expect_on_schedule();
    const Generation generation = cluster.plan().generation;
    world.run_for(20s);
    EXPECT_EQ(cluster.plan().generation, generation);
    EXPECT_THAT(status().problems,
                Contains(HasSubstr("disk of machine " + computer(sick).name() + " has not answered")));

    computer(sick).drive().hang(Drive::Hang::nothing);
    world.run_for(6s);
    EXPECT_EQ(cluster.plan().placement, cluster.plan().home);
    EXPECT_THAT(status().problems, testing::IsEmpty());
  }
}

TEST_F(Failover, TwoDisksThatHangTogetherAreRoutedRoundAfterAMinute) {
  start(5);
  for (const std::size_t sick : {1, 2}) computer(sick).drive().hang(Drive::Hang::writes);
  world.run_for(50s);
  EXPECT_EQ(up(), 5);
  world.run_for(30s);
  EXPECT_EQ(up(), 3);
  expect_on_schedule();
}

TEST_F(Failover, AHungDiskIsNamedButKeptIfOnlyOneOtherMachineIsLeft) {
  start(2);
  computer(1).drive().hang(Drive::Hang::writes);
  world.run_for(90s);
  EXPECT_EQ(up(), 2);
  EXPECT_THAT(status().problems, Contains(HasSubstr("disk of machine m1 has not answered")));
}

TEST_F(Failover, ADiskThatKeepsStallingDoesNotKeepRewindingTheGraph) {
  start(4);
  const Generation generation = cluster.plan().generation;
  for (int stall = 0; stall < 10; ++stall) {
    computer(1).drive().hang(Drive::Hang::writes);
    world.run_for(8s);
    computer(1).drive().hang(Drive::Hang::nothing);
    world.run_for(5s);
  }
  EXPECT_EQ(cluster.plan().generation, generation + 2);  // Away once, and home again.
}

TEST_F(Failover, DisksThatAreAllSlowCreepOnWithNoFailover) {
  start(5);
  const Plan before = cluster.plan();
  for (const Duration step : {1s, 3s, 8s}) {  // A write takes two or more.
    const Round saved = status().logs[0].committed;
    world.weather().disk = {.least = step / 2, .jitter = step};
    world.run_for(120s);
    EXPECT_GT(status().logs[0].committed, saved);
    EXPECT_TRUE(cluster.plan() == before) << step / 1s;
  }
}

TEST_F(Failover, AShortageOfMemoryIsNamedAndWaitedOut) {
  start(4);
  computer(1).short_of_memory = true;
  cluster.node_process(0)->kill();
  world.run_for(9500ms);
  EXPECT_THAT(status().problems, Contains(HasSubstr("machine m1 keeps trying")));
  EXPECT_LE(cluster.plan().generation, 12U);

  computer(1).short_of_memory = false;
  world.run_for(5s);
  expect_on_schedule();
  EXPECT_THAT(status().problems, testing::IsEmpty());
}

TEST_F(Failover, NodesLeaveAMachineThatStaysShortOfMemory) {
  start(4);
  computer(1).short_of_memory = true;
  cluster.node_process(0)->kill();
  world.run_for(20s);
  EXPECT_EQ(std::ranges::count(cluster.plan().placement, 1), 0);
  expect_on_schedule();
}

TEST_F(Failover, ADrainEndsTheWaitForAMachineThatIsShortOfMemory) {
  start(4);
  computer(1).short_of_memory = true;
  cluster.node_process(1)->kill();
  world.run_for(3s);
  cluster.ask({.verb = Verb::set_standing, .machine = "m1", .standing = Standing::drained}, 1s);
  world.run_for(5s);
  expect_on_schedule();
}

TEST_F(Failover, AGraphThatCannotStartForWantOfMemoryFails) {
  cluster.add_machines(3);
  for (const std::size_t index : {0, 1, 2}) computer(index).short_of_memory = true;
  cluster.submit(parse_graph(kPair, "pair.toml", cluster.workload().catalog), {.machines = 3});
  world.run_for(1500ms);  // A second for the first placement.
  EXPECT_EQ(cluster.plan().state, RunState::failed);
  EXPECT_EQ(cluster.plan().failure, "machine m0: out of memory");
}

TEST_F(Failover, AGraphThatFitsNowhereDoesNotTourALargeCluster) {
  cluster.add_machines(12);
  for (SimMachine& machine : cluster.machines()) machine.computer().short_of_memory = true;
  cluster.submit(parse_graph(kPair, "pair.toml", cluster.workload().catalog), {.machines = 12});
  world.run_for(2500ms);
  EXPECT_EQ(cluster.plan().state, RunState::failed);
  EXPECT_THAT(cluster.plan().failure, HasSubstr("out of memory"));
}

TEST_F(Failover, AGraphStartsOnTheOneMachineThatIsNotShortOfMemory) {
  cluster.add_machines(3);
  for (const std::size_t index : {1, 2}) computer(index).short_of_memory = true;
  cluster.submit(parse_graph(kPair, "pair.toml", cluster.workload().catalog), {.clock = {.rate = 1000}, .machines = 3});
  world.run_for(5s);
  ASSERT_EQ(cluster.plan().state, RunState::running);
  expect_on_schedule();
  world.run_for(45s);  // Its nodes have tried their homes again.
  ASSERT_EQ(cluster.plan().state, RunState::running);
  expect_on_schedule();
}

TEST_F(Failover, GoesOnThoughSomebodyHasDeletedTheTermsKeyFromEtcd) {
  start(4);
  Etcd::Image image = world.etcd().snapshot();
  ASSERT_EQ(image.keys.erase(term_key(cluster.map().history)), 1U);
  world.etcd().restore(image);
  computer(2).kill_all();
  world.run_for(4s);
  expect_only_down(computer(2));
}

TEST_F(Failover, AnAgentRefusesAPlanThatTakesBackATrim) {
  start(4);
  Sequence forged_at = 0;
  world.fabric().tamper = [&](Lane lane, Message& message) {
    if (lane != Lane::control || message.type != MapUpdate::kType) return;
    auto update = decode<MapUpdate>(message.head);
    ClusterMap map = cluster.map();
    if (forged_at == 0) forged_at = map.sequence();
    if (map.sequence() == forged_at) map.runs.at(map.latest).logs[0].trimmed = 1;
    update.base = {};
    message = {message.type, encode(update), make_patch({}, encode_map(map))};
  };
  std::string complaint;
  world.fabric().on_malformed = [&](const Process&, const Malformed& error) { complaint = error.what(); };
  for (const std::size_t machine : {3, 2}) {
    computer(machine).kill_all();
    world.run_until([&] { return !complaint.empty(); }, world.now() + 1s);
  }
  EXPECT_THAT(complaint, HasSubstr("a plan that does not follow"));
}

TEST_F(Failover, ANodeKeepsToItsBoundsWhateverPeriodItIsToCutAt) {
  start(3);
  int forged = 0;
  world.fabric().tamper = [&](Lane lane, Message& message) {
    if (lane != Lane::control || message.type != Directive::kType) return;
    auto directive = decode<Directive>(message.head);
    for (auto& [run, orders] : directive.runs) {
      for (CutDirective& cut : orders.cuts) cut.period = ~Round{0}, ++forged;
    }
    message.head = encode(directive);
  };
  EXPECT_NO_THROW(world.run_for(2s));
  EXPECT_GT(forged, 0);
}

// As when an answer from an etcd that has since been restored arrives late.
TEST_F(Failover, APatchIsNotAppliedToAnotherMapOfTheSameNumber) {
  start(4);
  std::optional<Sequence> forged;  // For every agent, since any one may have had that map from etcd already.
  world.fabric().tamper = [&](Lane lane, Message& message) {
    if (lane != Lane::control || message.type != MapUpdate::kType) return;
    auto update = decode<MapUpdate>(message.head);
    if (!forged) forged = update.sequence;
    if (update.sequence != forged) return;
    ClusterMap map = cluster.map();
    map.history.terms.push_back({map.sequence(), 7});
    update.base = {};
    message = {message.type, encode(update), make_patch({}, encode_map(map))};
  };
  world.fabric().on_malformed = [](const Process&, const Malformed& error) { ADD_FAILURE() << error.what(); };
  computer(3).kill_all();
  EXPECT_TRUE(world.run_until([&] { return cluster.map().phase == Phase::suspended; }, world.now() + 2s));
}

TEST_F(Failover, AHealthyGraphRunsOnWithoutEtcd) {
  start(3);
  world.etcd().set_up(false);
  Round reached = 0;
  cluster.workload().on_turn = [&](NodeId, const Assignment&, Round round) { reached = round; };
  world.run_for(30s);
  EXPECT_GT(reached, 31'500);
  world.etcd().set_up(true);
  world.run_for(3s);
  expect_on_schedule();
  EXPECT_EQ(cluster.plan().generation, 1);
}

TEST_F(Failover, AnOutputWhoseTwoDisksComeBackEmptyGoesOnAndIsComputedAgain) {
  start(4);
  const Round saved = status().logs[0].committed;
  for (const Member& holder : std::vector(cluster.plan().logs[0].tail.ensemble.members)) {
    SimMachine& machine = cluster.machine(cluster.plan().machines[holder.machine].name);
    machine.computer().cut_power();
    machine.computer().drive().wipe();
    machine.start();
  }
  // Empty disks cannot show how far it had got, so it must be made as far as was due.
  ASSERT_TRUE(world.run_until([&] { return cluster.plan().logs[0].catching_up(); }, world.now() + 10s));
  ASSERT_TRUE(world.run_until([&] { return cluster.plan().logs[0].least_sure_end() < kForever; }, world.now() + 1s));
  EXPECT_GT(cluster.plan().logs[0].least_sure_end(), saved + 1000);
  world.run_for(20s);
  const LogStatus log = status().logs[0];
  EXPECT_FALSE(cluster.plan().logs[0].catching_up());
  EXPECT_GT(log.committed, saved);
  EXPECT_TRUE(log.no_copy.empty());
  EXPECT_TRUE(cluster.plan().logs[0].lost.empty());
  expect_on_schedule();
}

}  // namespace
}  // namespace tidelock::sim
