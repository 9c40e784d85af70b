#include "cli/archive/archive_run.hpp"

#include "archive/feed_dealer.hpp"
#include "archive/seeder.hpp"
#include "archive/series.hpp"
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
    if (status.state == RunState::stopped) throw Failure("run " + status.name + " was stopped before its end");
  }
}

std::vector<archive::Series> inputs_of(const OpenArchive& open) {
  std::vector<archive::Series> inputs;
  for (const LogSpec& feed : open.loaded.graph.feeds)
    inputs.push_back(open.archive.series(archive::input_path(feed.name), feed.frame_bytes));
  return inputs;
}

// Feeds the session's run from the archive, until it is destroyed.
class Feeding {
 public:
  Feeding(const OpenArchive& open, const ClusterLocation& cluster, ClientSession& session)
      : processes_(session.loop(), cluster_arguments(cluster)),
        workers_(session.loop(), {archive::Job::Kind::feed, session.view().plan().run, absolute(open.folder.path()),
                                  open.archive.sha256()}),
        dealer_(workers_, session.view().plan(), open.loaded.graph) {
    constexpr std::size_t kMostWorkersHere = 4;
    const std::vector<archive::Series> inputs = inputs_of(open);
    workers_.add_here(std::min(inputs.size(), is_large(inputs) ? kMostWorkersHere : 1),
                      [this] { return processes_.start(); });
    if (is_large(inputs)) workers_.add_machines(1, session.view());
  }

 private:
  WorkerProcesses processes_;
  archive::Workers workers_;
  archive::FeedDealer dealer_;
};

struct RecordedSpan {
  std::string folder;
  Round end = 0;
  std::vector<archive::Series> inputs;
};

// In order.
std::vector<RecordedSpan> spans_in(ArchiveOptions options, const std::vector<std::string>& folders) {
  std::vector<RecordedSpan> spans;
  std::optional<std::pair<std::string, std::string>> origin;
  for (const std::string& folder : folders) {
    options.folder = folder;
    const OpenArchive open(options);
    const archive::Manifest& manifest = open.archive.manifest();
    const std::pair own(manifest.run, meaning_of(open.loaded.graph));
    if (manifest.contents != archive::Contents::input || own != origin.value_or(own))
      throw BadInput(
          fmt::format("{} and {} are not spans of one recording; import each by itself", folders[0], folder));
    origin = own;
    spans.push_back({folder, manifest.rounds, inputs_of(open)});
  }
  std::ranges::stable_sort(spans, {}, &RecordedSpan::end);
  return spans;
}

// What the spans have of each feed. One that has ended has nothing in the later ones.
std::vector<Rounds> join(const std::vector<RecordedSpan>& spans) {
  std::vector<Rounds> feeds(spans[0].inputs.size());
  for (const RecordedSpan& span : spans) {
    for (std::size_t feed = 0; feed < feeds.size(); ++feed) {
      const Rounds more = span.inputs[feed].rounds();
      Rounds& all = feeds[feed];
      if (more.empty()) continue;
      if (all.empty()) all = more;
      if (more.first > all.end)
        throw BadInput(fmt::format("no archive has rounds {} up to {}, before {}", all.end, more.first, span.folder));
      if (more.first < all.first)
        throw BadInput(fmt::format("{} has all the rounds of an earlier span; leave that one out", span.folder));
      all.end = std::max(all.end, more.end);
    }
  }
  return feeds;
}

// A cluster that was restored from a backup gives a second history the same name. Rounds that are logged already are
// not fed again, so nothing else would notice.
void compare_overlaps(ArchiveOptions options, const RecordedSpan& earlier, const RecordedSpan& later) {
  const auto shared = [&](std::size_t feed) {
    return earlier.inputs[feed].rounds().within(later.inputs[feed].rounds());
  };
  std::vector<std::size_t> feeds;
  for (std::size_t feed = 0; feed < earlier.inputs.size(); ++feed) {
    if (!shared(feed).empty()) feeds.push_back(feed);
  }
  if (feeds.empty()) return;
  options.folder = earlier.folder;
  const OpenArchive one(options);
  options.folder = later.folder;
  const OpenArchive other(options);
  for (const std::size_t feed : feeds) {
    const LogSpec& spec = one.loaded.graph.feeds[feed];
    archive::SeriesReader ones(one.archive, archive::input_path(spec.name), spec.frame_bytes);
    archive::SeriesReader others(other.archive, archive::input_path(spec.name), spec.frame_bytes);
    for (Round round = shared(feed).first; round < shared(feed).end; ++round) {
      if (!std::ranges::equal(ones.at(round), others.at(round)))
        throw BadInput(
            fmt::format("{} and {} differ in round {} of {}, so they are of two histories; import each by itself",
                        earlier.folder, later.folder, round, spec.name));
    }
  }
}

}  // namespace

Status import_recording(ArchiveOptions options, const std::vector<std::string>& folders, const ClusterLocation& cluster,
                        const std::function<ClientSession&()>& get_session, const ArchiveRun& run) {
  const std::vector<RecordedSpan> spans = spans_in(options, folders);
  const std::vector<Rounds> feeds = join(spans);
  for (std::size_t later = 1; later < spans.size(); ++later) {
    for (std::size_t earlier = 0; earlier < later; ++earlier) compare_overlaps(options, spans[earlier], spans[later]);
  }
  const Graph graph = OpenArchive(options).loaded.graph;
  remember_code(graph);
  const Round first = std::ranges::max(feeds, {}, &Rounds::first).first;
  const CutShape shape = cut_shape(graph);
  Replay replay{run.id, std::vector<Round>(shape.parts), std::vector<Round>(graph.nodes.size()), {first, first, first}};
  for (LogId feed = 0; feed < feeds.size(); ++feed) {
    const NodeId node = graph.log(feed).node;
    replay.cuts[shape.part[node]] = feeds[feed].empty() ? first : feeds[feed].first;
    replay.ends[node] = feeds[feed].empty() ? first : feeds[feed].end;
  }
  ClientSession& session = get_session();
  const Ticker folder_watch(session.loop(), 1s, [&] { session.check_folder_is_served(); });
  Status status = session.submit(
      graph, run.name,
      {.rounds = spans.back().end, .clock = {.pacing = Pacing::greedy}, .machines = run.machines, .replay = replay},
      300s);
  session.await_observation();
  for (const RecordedSpan& span : spans) {
    options.folder = span.folder;
    const OpenArchive open(options);
    const Feeding feeding(open, cluster, session);
    await_feeds(session, span.inputs, span.end);
  }
  watch_until_ended(session, status);
  if (status.state != RunState::done) throw Failure("run " + run.name + " was stopped before its end");
  status = session.ask({Verb::confirm, status.run}, 300s);
  await_seals(session, status);
  return status;
}

ArchiveOutcome run_archive(const OpenArchive& open, const ClusterLocation& cluster, ClientSession& session,
                           const ArchiveRun& run) {
  const Graph& graph = open.loaded.graph;
  remember_code(graph);
  const std::vector<Snapshot> snapshots = snapshots_of(open.archive, graph, open.start);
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

  const Feeding feeding(open, cluster, session);
  const archive::Seeder seeder(session.view(), snapshots);
  watch_until_ended(session, status);
  if (status.state == RunState::failed) throw Failure(status.failure);
  if (status.state != RunState::done) throw Failure("run " + run.name + " was stopped before its end");
  await_feeds(session, inputs_of(open), open.span.end);

  Verdict verdict = audit(open.archive, open.start, open.span, *served_observation(session), open.rerun_from());
  if (verdict.is_identical()) status = session.ask({Verb::confirm, status.run}, 300s);
  await_seals(session, status);
  return {std::move(status), std::move(verdict)};
}

}  // namespace tidelock::cli
