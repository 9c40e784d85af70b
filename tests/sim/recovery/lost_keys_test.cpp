// etcd loses one key of a run, and keeps the rest. After `recover`, a client finds all that it needs.
#include <gmock/gmock.h>

#include "client/control_call.hpp"
#include "client/read_client.hpp"
#include "cluster/sim_cluster.hpp"
#include "core/wire.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"

namespace tidelock::sim {
namespace {

constexpr const char* kGraph = R"(
name = "dusk"
defaults = { frame = 8 }
node = [{ name = "dish", stage = "input" }, { name = "sum", stage = "mix", params = { seed = 1 } }]
link = [{ from = "dish", to = "sum" }]
output = [{ name = "out", from = "sum" }]
)";
constexpr Round kRounds = 50;

struct Dusk {
  World world{1, Weather{}};
  Narrator narrator{world, false};
  SimCluster cluster{world};
  Etcd::Image at_start;
  RunId run = 0;

  explicit Dusk(bool closed) {
    cluster.add_machines(3);
    const Graph graph = parse_graph(kGraph, "dusk.toml", cluster.workload().catalog);
    const RunOptions options{.rounds = kRounds, .synthetic = 1, .machines = 3};
    run = cluster.submit(graph, options).value().run;
    at_start = world.etcd().snapshot();
    world.run_for(1s);
    if (!closed) return;
    cluster.submit(graph, options, 1s, "later");
    EXPECT_TRUE(world.run_until([&] { return !cluster.map().open.contains(run); }, world.now() + 10s));
  }

  void put_in_etcd(const Etcd::Image& image, bool restart) {
    world.etcd().on_write = nullptr;  // The simulator's own view of the map takes the records to be sound.
    world.etcd().restore(image);
    for (SimMachine& machine : cluster.machines()) {
      if (restart) machine.computer().kill_all();
      machine.start();
    }
    world.run_for(500ms);
  }

  // Whether it changed anything.
  bool recover() {
    const auto recovered_at = [&] { return decode_record(world.etcd().peek(kClusterKey).value).history.recovered_at; };
    const Sequence before = recovered_at();
    EXPECT_TRUE(cluster.ask({.verb = Verb::recover, .options = {.machines = 3}}, 10s));
    return recovered_at() != before;
  }

  bool can_be_read() {
    Process& client = world.add_computer("reader").spawn("read");
    auto& view = client.emplace<ClusterView>(client.loop(), client.network(), client.store(), RunChoice{"dusk"});
    auto& graphs = client.emplace<GraphCache>(client.loop(), client.store(), [] {});
    const auto has_graph = [&] { return view.plan().run == run && graphs.get(view.plan().graph) != nullptr; };
    if (!world.run_until(has_graph, world.now() + 1s)) return false;
    bool has_last = false;
    client.emplace<ReadClient>(view, 1, Rounds{kRounds - 1, kRounds}, true)
        .next([&](const std::optional<Frames>& frames) { has_last = frames.has_value(); });
    world.run_until([&] { return has_last; }, world.now() + 5s);
    client.kill();
    return has_last;
  }
};

// Whether the run has been closed, and whether the agents are restarted.
struct LostKeys : testing::TestWithParam<std::tuple<bool, bool>> {
  Dusk dusk{std::get<0>(GetParam())};
  Etcd::Image image = dusk.world.etcd().snapshot();

  void lose(const std::string& prefix) {
    ASSERT_GT(std::erase_if(image.keys, [&](const auto& key) { return key.first.starts_with(prefix); }), 0U);
  }
  void expect_recovery() {
    dusk.put_in_etcd(image, std::get<1>(GetParam()));
    EXPECT_TRUE(dusk.recover());
    EXPECT_TRUE(dusk.can_be_read());
    EXPECT_FALSE(dusk.recover());
  }
};

TEST_P(LostKeys, RecoverPutsBackAnEntryInTheIndex) {
  lose(IndexEntry::key_of("dusk"));
  expect_recovery();
}

TEST_P(LostKeys, RecoverPutsBackTheLogsRecords) {
  lose(records_prefix(dusk.run) + "log-");
  expect_recovery();
}

TEST_P(LostKeys, RecoverPutsBackTheGraph) {
  lose("blobs/");
  expect_recovery();
}

TEST_P(LostKeys, RecoverPutsBackAllOfThoseAtOnce) {
  for (const char* prefix : {kIndexPrefix, "runs/", "blobs/"}) lose(prefix);
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(ClosedAndRestarted, LostKeys, testing::Combine(testing::Bool(), testing::Bool()));

// The plans that etcd has are all fenced at once, and then cover the disks' before most of those have been asked for.
TEST(LostGraphs, RecoverPutsBackThoseOfAllRuns) {
  Dusk dusk(false);
  for (int seed = 2; seed < 8; ++seed) {
    std::string text = kGraph;
    text.replace(text.find("seed = 1"), 8, fmt::format("seed = {}", seed));
    const Graph graph = parse_graph(text, "dusk.toml", dusk.cluster.workload().catalog);
    ASSERT_TRUE(dusk.cluster.submit(graph, {.machines = 3}, 10s, fmt::format("night{}", seed)));
  }
  dusk.world.run_for(1s);
  Etcd::Image image = dusk.world.etcd().snapshot();
  const auto is_graph = [](const auto& key) { return key.first.starts_with("blobs/"); };
  ASSERT_EQ(std::erase_if(image.keys, is_graph), 7U);
  dusk.put_in_etcd(image, false);
  EXPECT_TRUE(dusk.recover());
  EXPECT_EQ(std::ranges::count_if(dusk.world.etcd().snapshot().keys, is_graph), 7);
  EXPECT_FALSE(dusk.recover());
}

TEST(OldKeys, RecoverReplacesAnEntryFromBeforeItsRunWasClosed) {
  Dusk dusk(true);
  Etcd::Image image = dusk.world.etcd().snapshot();
  const std::string key = IndexEntry::key_of("dusk");
  image.keys.at(key) = {++image.revision, dusk.at_start.keys.at(key).value};
  dusk.put_in_etcd(image, false);
  EXPECT_TRUE(dusk.recover());
  EXPECT_TRUE(dusk.can_be_read());
}

// Bug 2050.
TEST(AnOlderEtcd, IsRecoveredThoughTheCoordinatorHasYetToNoticeIt) {
  for (Duration phase = 0ms; phase < 200ms; phase += 20ms) {
    Dusk dusk(false);
    dusk.world.run_for(phase);
    Process& client = dusk.world.add_computer("console").spawn("recover");
    auto& view = client.emplace<ClusterView>(client.loop(), client.network(), client.store(), RunChoice{"dusk"});
    dusk.world.etcd().on_write = nullptr;
    bool is_restored = false;
    dusk.world.fabric().tamper = [&](Lane lane, const Message& message) {
      if (lane != Lane::control || message.type != Request::kType || expect<Request>(message).verb != Verb::recover)
        return;
      if (!std::exchange(is_restored, true)) dusk.world.etcd().restore(dusk.at_start);
    };
    bool is_answered = false;
    client.emplace<ControlCall>(view, Request{.verb = Verb::recover, .options = {.machines = 3}},
                                [&](const Answer&) { is_answered = true; });
    dusk.world.run_for(10s);
    ASSERT_TRUE(is_restored && is_answered);
    EXPECT_EQ(decode_record(dusk.world.etcd().peek(kClusterKey).value).phase, Phase::normal);
  }
}

}  // namespace
}  // namespace tidelock::sim
