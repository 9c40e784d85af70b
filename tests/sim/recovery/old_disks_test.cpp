// All of a feed's machines come back from snapshots, in which it has 1000 of its 2000 acknowledged rounds.
#include <gmock/gmock.h>

#include "client/feed_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr const char* kGraph = R"(
name = "dishes"
defaults = { frame = 16 }
node = [{ name = "east", stage = "input", machine = "m1" },
        { name = "west", stage = "input", machine = "m2" },
        { name = "sum", stage = "mix", params = { seed = 2 }, machine = "m12" }]
link = [{ from = "east", to = "sum" }, { from = "west", to = "sum" }]
output = [{ name = "out", from = "sum" }]
)";
constexpr LogId kEast = 0;
constexpr LogId kWest = 1;

struct OldDisks : testing::Test {
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Computer& console = world.add_computer("clients");
  std::map<LogId, FeedClient*> feeds;
  std::map<SimMachine*, Drive::Image> snapshots;
  std::string complaint;

  OldDisks() {
    cluster.add_machines(1, {.cores = 0});  // It coordinates, and so must not be one of them.
    world.run_for(100ms);
    for (int machine = 0; machine < 13; ++machine, world.run_for(100ms)) cluster.add_machines(1);  // In order.
    cluster.submit(parse_graph(kGraph, "dishes.toml", cluster.workload().catalog), {.machines = 14});
    Process& process = console.spawn("client");
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
    world.run_for(1s);
    for (const LogId log : {kEast, kWest}) {
      feeds[log] = &process.emplace<FeedClient>(view, log, 0, kMiB);
      feeds[log]->on_acked = [](const Acked&) {};
      feeds[log]->on_refused = [this](const Refused& refused) { complaint = explain(refused); };
    }
  }

  const Tail& tail() const { return cluster.plan().logs[kEast].tail; }
  SimMachine& machine(MachineId id) { return cluster.machine(cluster.plan().machines[id].name); }
  void feed(LogId log) {
    feeds[log]->push(Buffer(std::string(16'000, 'x')));
    ASSERT_TRUE(world.run_until([&] { return feeds[log]->settled(); }, world.now() + 1s));
  }
  void take_snapshots() {
    feed(kEast);
    feed(kWest);
    note_snapshots();
  }
  void note_snapshots() {
    world.run_for(2s);
    for (const Member& holder : tail().ensemble.members) {
      snapshots[&machine(holder.machine)] = machine(holder.machine).computer().drive().snapshot();
    }
  }
  // Then the snapshots are of what the disks had.
  void swap_disks() {
    for (auto& [holder, image] : snapshots) {
      holder->computer().cut_power();
      Drive& drive = holder->computer().drive();
      drive.restore(std::exchange(image, drive.snapshot()));
    }
    world.etcd().set_up(true);
    for (SimMachine& each : cluster.machines()) each.start();
    world.run_for(10s);
  }
  void cut_all_power() {
    for (SimMachine& each : cluster.machines()) each.computer().cut_power();
    world.run_for(10s);
  }
  void remove_from_all_disks(const std::function<bool(const std::string& path)>& doomed) {
    for (SimMachine& each : cluster.machines()) {
      Drive::Image image = each.computer().drive().snapshot();
      std::erase_if(image, [&](const auto& file) { return doomed(file.first); });
      each.computer().drive().restore(image);
    }
  }
  void expect_to_wait_for(Rounds missing) {
    const Status status = cluster.status().value();
    EXPECT_EQ(tail().state, TailState::sealing);
    EXPECT_TRUE(status.logs[kEast].no_copy.covers(missing)) << status.logs[kEast].no_copy.to_string();
    EXPECT_LE(status.logs[kEast].committed, 2000U);
    EXPECT_THAT(status.problems, Contains(HasSubstr("they have come back with old or empty disks")));
  }
};

TEST_F(OldDisks, TheFeedWaitsUntilARightDiskIsBack) {
  take_snapshots();
  feed(kEast);
  world.run_for(100ms);
  swap_disks();
  expect_to_wait_for({1000, 2000});

  swap_disks();
  EXPECT_EQ(tail().state, TailState::open);
  EXPECT_EQ(tail().first, 2000U);
  EXPECT_THAT(cluster.status()->problems, testing::IsEmpty());
}

TEST_F(OldDisks, TheOperatorCanGiveUpTheRoundsButNothingTakesTheirPlace) {
  take_snapshots();
  feed(kEast);
  world.run_for(100ms);
  swap_disks();
  cluster.ask({.verb = Verb::seal, .log = kEast}, 1s);
  world.run_for(5s);
  EXPECT_EQ(tail().first, 2000U);
  EXPECT_TRUE(cluster.plan().logs[kEast].lost.covers({1000, 2000}));
}

TEST_F(OldDisks, EtcdShowsItAfterEveryMachineHasLostPower) {
  take_snapshots();
  feed(kEast);
  world.run_for(1200ms);
  cut_all_power();
  swap_disks();
  expect_to_wait_for({1000, 2000});
}

TEST_F(OldDisks, AnOutputShowsItIfEtcdDoesNot) {
  take_snapshots();
  world.etcd().set_up(false);
  feed(kEast);
  feed(kWest);
  world.run_for(1s);
  cut_all_power();
  remove_from_all_disks([](const std::string& path) { return path.find("/checkpoints/") != std::string::npos; });
  swap_disks();
  expect_to_wait_for({1000, 2000});
}

TEST_F(OldDisks, ACheckpointShowsItIfNoOutputDoes) {
  take_snapshots();
  cluster.workload().round_cost = [](NodeId) { return 2ms; };
  world.etcd().set_up(false);
  feed(kEast);
  feed(kWest);
  world.run_for(3s);
  cut_all_power();
  remove_from_all_disks([](const std::string& path) {
    const auto file = LogFileName::parse(path.substr(path.rfind('/') + 1));
    return file && file->log > kWest;
  });
  swap_disks();
  expect_to_wait_for({1000, 1500});
}

TEST_F(OldDisks, TheAgentOfTheInputNodeShowsItBeforeTheNodeHasRunThoseRounds) {
  Drive& first_head = machine(tail().head()).computer().drive();
  first_head.set_capacity(0);  // The log moves, and the node stays.
  feed(kEast);
  world.run_for(6s);
  feed(kWest);
  note_snapshots();
  ASSERT_FALSE(snapshots.contains(&machine(cluster.plan().placement[0])));
  cluster.workload().round_cost = [](NodeId) { return 1min; };
  world.etcd().set_up(false);
  feed(kEast);
  world.run_for(100ms);
  machine(cluster.plan().find_machine(cluster.map().coordinator.name)).computer().cut_power();
  swap_disks();
  expect_to_wait_for({1000, 2000});
}

TEST_F(OldDisks, IfOnlyTheClientKnowsItNamesTheLostRounds) {
  take_snapshots();
  cluster.workload().round_cost = [](NodeId) { return 1min; };
  world.etcd().set_up(false);
  feed(kEast);
  cut_all_power();
  swap_disks();
  EXPECT_THAT(complaint, HasSubstr("rounds 1000 to 1999 were acknowledged and have been lost"));
}

// The disks are up to date, but for a while they cannot show it.
struct UnreadableDisks : OldDisks, testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Files, UnreadableDisks, testing::Values("", ".log"));

TEST_P(UnreadableDisks, AreTakenNeitherForOldNorForTorn) {
  take_snapshots();
  world.etcd().set_up(false);  // So that only those disks know of the last rounds.
  cluster.node_process(0)->pause();
  feed(kEast);
  cut_all_power();
  world.etcd().set_up(true);
  for (auto& [holder, image] : snapshots) {
    holder->computer().drive().fail_reads(GetParam());
    holder->on_failure = [](const std::string& message) { EXPECT_THAT(message, HasSubstr("cannot read")); };
  }
  for (SimMachine& each : cluster.machines()) each.start();
  world.run_for(10s);

  for (auto& [holder, image] : snapshots) {
    holder->computer().drive().fail_reads(std::nullopt);
    if (!holder->running()) holder->start();
  }
  world.run_for(20s);
  EXPECT_EQ(tail().state, TailState::open);
  EXPECT_EQ(tail().first, 2000U);
  EXPECT_THAT(cluster.status().value().problems, testing::IsEmpty());
}

}  // namespace
}  // namespace tidelock::sim
