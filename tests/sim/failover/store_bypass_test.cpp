// A machine that reaches its peers and not etcd.
#include "cluster/store_bypass.hpp"

#include <gmock/gmock.h>

#include "client/feed_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "cluster/sim_source.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr const char* kGraph = R"(
name = "dish"
defaults = { frame = 16 }
node = [{ name = "dish", stage = "input", machine = "m1" }]
output = [{ name = "out", from = "dish" }]
)";

struct CutFromEtcd : testing::Test {
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  std::vector<Process*> sources;  // A machine may start one for a moment, while the head is away.

  // m0 starts first, and so coordinates.
  void SetUp() override {
    cluster.workload().run_source = [this](const SourceJob&, SimSource& started) {
      Process* source = sources.emplace_back(&started.process());
      started.be_a_client([this, source](ClusterView& view) {
        auto& client = source->emplace<FeedClient>(view, 0, 0);
        client.on_acked = [](const Acked&) {};
        source->emplace<Ticker>(source->loop(), 20ms, [this, &client] {
          const Round count = std::min<Round>(client.room(), world.now() / 1ms - client.end());
          if (count > 0) client.push(Buffer(std::string(16 * count, 'x')));
        });
      });
    };
    cluster.add_machines(1);
    world.run_for(100ms);
    cluster.add_machines(3);
    world.run_for(1s);
  }
  void submit() {
    RunOptions options{.clock = {.rate = 1000}, .machines = 4};
    options.sources[0] = {"send", false};
    ASSERT_TRUE(cluster.submit(parse_graph(kGraph, "dish.toml", cluster.workload().catalog), options));
    world.run_for(2s);
  }
  Computer& computer(std::size_t index) { return cluster.machines()[index].computer(); }
  void kill_sources() {
    for (Process* source : std::exchange(sources, {})) source->kill();
  }
  void cut(std::size_t index) { world.etcd().set_reachable(computer(index), false); }
  void expect_at_work(std::ptrdiff_t machines) {
    world.run_for(20s);
    EXPECT_EQ(std::ranges::count(cluster.plan().machines, true, &Machine::up), machines);
    EXPECT_EQ(cluster.plan().placement[0], cluster.plan().find_machine("m1"));
    const Round before = cluster.status().value().logs[1].committed;
    world.run_for(1s);
    EXPECT_GT(cluster.status().value().logs[1].committed, before + 500);
  }
  // Whether a stranger that is cut off from etcd comes to write to it through the coordinator.
  bool gets_through(bool may_write, std::uint64_t term) {
    Process& stranger = world.add_computer("stranger").spawn("stranger");
    stranger.may_write = may_write;
    world.etcd().set_reachable(stranger.computer(), false);
    const Machine agent = cluster.map().coordinator;
    auto& store = stranger.emplace<StoreBypass>(stranger.loop(), stranger.network(), stranger.store(), [=] {
      return std::optional(StoreBypass::Way{agent.address, {.to = agent.incarnation, .term = term}});
    });
    stranger.emplace<Ticker>(stranger.loop(), 100ms, [&store] {
      store.get("note", kAbsent, [](const auto&) {});
      store.put("note", Buffer(std::string("x")), kAbsent, [](PutResult, Revision) {});
    });
    world.run_for(20s);
    return world.etcd().peek("note").revision != kAbsent;
  }
};

TEST_F(CutFromEtcd, AMachineFollowsTheNextCoordinator) {
  submit();
  cut(1);
  computer(0).cut_power();
  expect_at_work(3);
}

TEST_F(CutFromEtcd, ACallThatStillHangsKeepsNoMachineFromTheNextCoordinator) {
  submit();
  for (const std::size_t index : {0, 1, 2}) computer(index).pause_all();
  world.run_for(10ms);
  const Latency usual = std::exchange(world.weather().etcd, {10s});
  world.run_for(150ms);
  world.weather().etcd = usual;
  for (const std::size_t index : {0, 1, 2}) computer(index).resume_all();
  world.run_for(1s);
  cluster.machine(cluster.map().coordinator.name).computer().kill_all();
  const MachineId waiting = cluster.map().find_machine("m3");
  EXPECT_FALSE(world.run_until([&] { return !cluster.map().machines[waiting].up; }, world.now() + 5s));
}

TEST_F(CutFromEtcd, TheCoordinatorGivesWayAndStaysAtWork) {
  submit();
  cut(0);
  expect_at_work(4);
  EXPECT_NE(cluster.map().coordinator.name, "m0");
}

TEST_F(CutFromEtcd, AMachineGetsANewGraph) {
  cut(1);
  submit();
  expect_at_work(4);
}

TEST_F(CutFromEtcd, ASourcesSuccessorFindsItsLog) {
  submit();
  cut(1);
  kill_sources();
  expect_at_work(4);
}

TEST_F(CutFromEtcd, AMachineTriesOneWayAfterAnotherAndAtLastItsOwn) {
  submit();
  for (const std::size_t connected : {0, 2, 3, 1}) {
    for (std::size_t index = 0; index < 4; ++index) world.etcd().set_reachable(computer(index), index == connected);
    kill_sources();
    world.run_for(20s);
    expect_at_work(4);
  }
}

TEST_F(CutFromEtcd, OnlyTheFullKeyAndATermOfThisClusterOpenABypass) {
  const std::uint64_t term = cluster.map().history.now().term;
  EXPECT_FALSE(gets_through(false, term));
  EXPECT_FALSE(gets_through(true, term + 1));
  EXPECT_TRUE(gets_through(true, term));
}

}  // namespace
}  // namespace tidelock::sim
