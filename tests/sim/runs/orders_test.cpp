// An order falls only on the run that it names, and only if it is not refused.
#include <gtest/gtest-spi.h>

#include "client/control_call.hpp"
#include "client/rerun_planner.hpp"
#include "core/codec.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct Orders : SmallRun {
  // As it is. SimCluster::ask() would fill in the run, as a command does.
  void send(const Request& request, std::optional<Answer>& answer, Time at = {}) {
    const auto [process, view] = client();
    world.after(std::max<Duration>(at - world.now(), 0s), [request, &answer, &process = process, &view = view] {
      process.emplace<ControlCall>(view, request, [&answer](Answer given) { answer = std::move(given); });
    });
  }
  std::string refusal_of(const Request& request) {
    std::optional<Answer> answer;
    send(request, answer);
    world.run_until([&] { return answer.has_value(); }, world.now() + 10s);
    return answer.value().refusal;
  }
  Request replay_of(const Status& source, const Graph& graph, const RerunWish& wish) const {
    const RunOptions options = plan_reruns({source, graph, source}, graph, wish).at(0);
    return {Verb::submit, 0, 77, "again", cluster.plan().graph, cluster.plan().meaning, options};
  }
  Graph pair() { return parse_graph(kGraph, "pair.toml", cluster.workload().catalog); }
};

TEST_F(Orders, ThatNameNoRunAreRefusedAndDoNotFallOnTheLatest) {
  start(3);
  const RunId run = cluster.plan().run;
  for (const Verb verb : {Verb::stop, Verb::seal, Verb::pin, Verb::unpin, Verb::open})
    EXPECT_EQ(refusal_of({.verb = verb, .name = "pin", .log = 0, .span = {0, 10}}), "that order names no run");
  EXPECT_EQ(cluster.plan().state, RunState::running);
  ASSERT_TRUE(cluster.ask({Verb::stop, run}, 10s));
  EXPECT_EQ(refusal_of({Verb::remove}), "that order names no run");
  EXPECT_EQ(cluster.ask({Verb::list}, 10s).value().runs.size(), 1U);
}

// Bug: 5205
TEST_F(Orders, AResumptionThatLeavesTheRetentionOutUndoesNoChangeOfIt) {
  start(3, {.retain = 1000});
  const Plan plan = cluster.plan();
  Request plain{Verb::submit, 0, 77, plan.name, plan.graph, plan.meaning, plan.options};
  plain.keeps_retention = true;
  ASSERT_TRUE(cluster.submit(pair(), {.machines = 3}));
  ASSERT_EQ(refusal_of(plain), "");
  EXPECT_EQ(std::pair(cluster.plan().submission, cluster.plan().options.retain), std::pair(plain.submission, kForever));
}

// Open: 5304
TEST_F(Orders, AResumptionThatLeavesTheRateOutUndoesNoChangeOfIt) {
  start(3, {.clock = {.rate = 1000}});
  const Plan plan = cluster.plan();
  ASSERT_TRUE(cluster.submit(pair(), {.clock = {.rate = 2000}, .machines = 3}));
  ASSERT_EQ(refusal_of({Verb::submit, 0, 77, plan.name, plan.graph, plan.meaning, plan.options}), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.plan().options.clock.rate, 2000), "rate");
}

// Open: 5200
TEST_F(Orders, AResumptionsStrideIsHonouredOrRefused) {
  start(3, {.stride = 5000});
  const Plan plan = cluster.plan();
  const bool is_refused =
      !refusal_of({Verb::submit, 0, 77, plan.name, plan.graph, plan.meaning, {.machines = 3, .stride = 200}}).empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused || cluster.plan().stride == 200), "stride");
}

// The count of a feed may be older than that of an output.
TEST_F(Orders, AnAuditIsPlannedNoFurtherThanItsNodesWillGo) {
  start(3);
  ASSERT_TRUE(feed({0, 100}));
  world.run_for(1s);
  Status source = status();
  source.logs[kFeed].committed = 50;
  const RunOptions audit = replay_of(source, pair(), {.audit = true}).options;
  EXPECT_EQ(std::pair(audit.rounds, audit.rerun->ends[kMixer]), std::pair(50 + kDelay, 50 + kDelay));
}

TEST_F(Orders, AReplayIsRefusedOnceTrimmingHasTakenItsCheckpoint) {
  const Graph graph = parse_graph(R"(
defaults = { frame = 16 }
node = [{ name = "dish", stage = "noise", params = { seed = 1 } }]
output = [{ name = "out", from = "dish" }])",
                                  "lone.toml", cluster.workload().catalog);
  cluster.add_machines(3);
  ASSERT_TRUE(cluster.submit(graph, {.clock = {.rate = 100}, .retain = 300, .machines = 3, .stride = 50}));
  world.run_for(2s);
  const Request replay = replay_of(status(), graph, {.from = 110, .to = 120});
  ASSERT_EQ(replay.options.rerun->cut(), 100U);
  world.run_for(8s);
  EXPECT_THAT(refusal_of(replay), testing::HasSubstr("no longer has its checkpoint at round 100"));
}

TEST_F(Orders, AReplayFromTheStartIsRefusedOnceTrimmingHasReachedOneOfItsFeeds) {
  const Graph graph = parse_graph(R"(
defaults = { frame = 16 }
node = [{ name = "dish", stage = "input" }, { name = "quiet", stage = "input" }]
output = [{ name = "out", from = "dish" }, { name = "other", from = "quiet" }])",
                                  "two.toml", cluster.workload().catalog);
  cluster.add_machines(3);
  ASSERT_TRUE(cluster.submit(graph, {.clock = {Pacing::greedy}, .retain = 100, .machines = 3}));
  world.run_for(1s);
  Status early = status();
  for (LogStatus& each : early.logs) each.committed = 10;
  const Request replay = replay_of(early, graph, {});
  trickle({0, 3000});
  ASSERT_TRUE(log(0).trimmed > 0 && log(1).trimmed == 0);
  EXPECT_THAT(refusal_of(replay), testing::HasSubstr("earlier rounds were trimmed"));
}

struct RacingOrders : Orders, testing::WithParamInterface<int> {};

// The snapshot is of the present map, but from before the graph was sent. At some offset the coordinator has just seen
// the graph there.
TEST_P(RacingOrders, ARunIsNotSubmittedToAnEtcdThatHasJustLostItsGraph) {
  cluster.add_machines(3);
  world.run_for(3s);
  const Etcd::Image snapshot = world.etcd().snapshot();
  Process& process = console.spawn("upload");
  BlobName graph;
  process.emplace<BlobUpload>(process.loop(), process.store(), to_blob(pair()), [&](BlobName name) { graph = name; });
  world.run_for(1s);
  world.weather().etcd = {10ms, 1ms};
  std::optional<Answer> answer;
  const Time at = world.now() + 3s;
  send({Verb::submit, 0, 77, "pair", graph, meaning_of(pair())}, answer, at);
  world.run_for(at - world.now() + GetParam() * 5ms);
  cluster.restore_etcd(snapshot);
  world.run_for(10s);
  EXPECT_TRUE(cluster.map().runs.empty());
  ASSERT_TRUE(answer);
  EXPECT_NE(answer->failure, "");
}

// The replay is sent first, and waits for etcd to show its graph. At some offsets the deletion is on its way by then.
TEST_P(RacingOrders, ADeletionThatIsRefusedDoesNotHappen) {
  start(3);
  ASSERT_TRUE(feed({0, 100}));
  world.run_for(1s);
  const RunId run = cluster.plan().run;
  const Request replay = replay_of(cluster.ask({Verb::stop, run}, 10s).value(), pair(), {});
  world.run_for(1s);
  std::optional<Answer> replayed;
  std::optional<Answer> deleted;
  world.weather().etcd = {10ms, 1ms};
  const Time at = world.now() + 3s;
  send(replay, replayed, at);
  send({Verb::remove, run}, deleted, at + GetParam() * 4ms);
  ASSERT_TRUE(world.run_until([&] { return replayed && deleted; }, world.now() + 20s));
  world.run_for(1s);
  const bool is_listed = std::ranges::count(cluster.ask({Verb::list}, 10s).value().runs, run, &RunSummary::run) > 0;
  EXPECT_EQ(is_listed, !deleted->refusal.empty());
}

INSTANTIATE_TEST_SUITE_P(Offsets, RacingOrders, testing::Range(0, 6));

}  // namespace
}  // namespace tidelock::sim
