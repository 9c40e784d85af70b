#include "cli/archive/archive_run.hpp"

#include "archive/feed_dealer.hpp"
#include "archive/seeder.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/watch_run.hpp"
#include "linux/archive/worker_process.hpp"
#include "linux/cluster/saved_observation.hpp"
#include "linux/graph/known_code.hpp"

namespace tidelock::cli {
namespace {

// A run is done when its outputs are, and those need not depend on every round of every feed.
void await_feeds(ClientSession& session, const std::vector<archive::Series>& inputs, Round end) {
  for (;; session.run_for(100ms)) {
    const Status status = session.ask({.links_of = kNoLinks}, kNever);
    bool has_all = status.phase == Phase::normal && status.logs.size() >= inputs.size();
    for (LogId log = 0; has_all && log < inputs.size(); ++log)
      has_all = status.logs[log].committed >= std::min(inputs[log].end, end);
    if (has_all) return;
  }
}

}  // namespace

ArchiveOutcome run_archive(const OpenArchive& open, const ClusterLocation& cluster, ClientSession& session,
                           const ArchiveRun& run) {
  constexpr std::size_t kMostWorkersHere = 4;
  const Graph& graph = open.loaded.graph;
  remember_code(graph);
  const std::vector<Snapshot> snapshots = snapshots_of(open.archive, graph, open.start);
  std::vector<archive::Series> inputs;
  for (const LogSpec& feed : graph.feeds)
    inputs.push_back(open.archive.series(archive::input_path(feed.name), feed.frame_bytes));
  const Replay replay{run.id, open.start.cuts, recorded_ends(open.archive, graph, open.start, open.span.end),
                      open.archive.manifest().late};
  const RunOptions options{.rounds = open.span.end,
                           .clock = {.pacing = Pacing::greedy},
                           .machines = run.machines,
                           .replay = replay,
                           .stride = open.archive.manifest().stride};
  const Ticker folder_watch(session.loop(), 1s, [&] { session.check_folder_is_served(); });
  Status status = session.submit(graph, run.name, options, 300s);
  session.await_observation();

  WorkerProcesses processes(session.loop(), cluster_arguments(cluster));
  archive::Workers workers(session.loop(), {archive::Job::Kind::feed, session.view().plan().run,
                                            absolute(open.folder.path()), open.archive.sha256()});
  const archive::FeedDealer dealer(workers, session.view().plan(), graph);
  workers.add_here(std::min(inputs.size(), is_large(inputs) ? kMostWorkersHere : 1), [&] { return processes.start(); });
  if (is_large(inputs)) workers.add_machines(1, session.view());
  const archive::Seeder seeder(session.view(), snapshots);
  watch_until_ended(session, status);
  if (status.state == RunState::failed) throw Failure(status.failure);
  if (status.state != RunState::done) throw Failure("run " + run.name + " was stopped before its end");
  await_feeds(session, inputs, open.span.end);

  Verdict verdict = audit(open.archive, open.start, open.span, *served_observation(session), open.rerun_from());
  if (verdict.is_identical()) status = session.ask({Verb::confirm, status.run}, 300s);
  await_seals(session, status);
  return {std::move(status), std::move(verdict)};
}

}  // namespace tidelock::cli
