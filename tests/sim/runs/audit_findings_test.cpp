// What an audit has found must last as long as the word that it has got that far.
#include "client/rerun_planner.hpp"
#include "coordinator/facts/progress.hpp"
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using AuditFindings = Histories;

// A coordinator that has yet to notice the loss of etcd may write its note of progress there.
TEST_F(AuditFindings, OutlastThePlanIfTheNoteOfProgressDoes) {
  begin(3);
  const Status source = status();
  const RunOptions audit = plan_reruns({source, graph, source}, graph, {.audit = true, .at_once = 1}).at(0);
  Graph other = graph;
  other.nodes[kMixer].params["seed"] = std::int64_t{3};
  Etcd::Image early;
  std::vector<Drive::Image> disks;
  RunId run = 0;
  const auto keep_if_started = [&] {
    for (const auto& [id, plan] : cluster.map().runs) {
      if (!plan.is_audit() || run != 0) continue;
      run = plan.has_started() ? id : 0;
      early = world.etcd().snapshot();
      disks.clear();
      for (SimMachine& each : cluster.machines()) disks.push_back(each.computer().drive().snapshot());
    }
  };
  Process& watcher = console.spawn("watcher");
  watcher.emplace<Ticker>(watcher.loop(), 1ms, keep_if_started);
  ASSERT_TRUE(cluster.submit(other, audit, 10s, "audit"));
  world.run_for(3s);
  const Status verdict = cluster.ask({.run = run}, 10s).value();
  ASSERT_EQ(verdict.state, RunState::done);
  ASSERT_TRUE(verdict.findings.first);

  const Buffer note = world.etcd().peek(progress_key(run)).value;
  cut_all_power();
  for (std::size_t i = 0; i < disks.size(); ++i) cluster.machines()[i].computer().drive().restore(disks[i]);
  cluster.restore_etcd(early);
  world.etcd().put(progress_key(run), note, kAnyRevision);
  ASSERT_FALSE(cluster.map().runs.at(run).findings.first);
  leave_on(all());
  EXPECT_EQ(cluster.ask({.run = run}, 10s).value().findings.first, verdict.findings.first);
}

}  // namespace
}  // namespace tidelock::sim
