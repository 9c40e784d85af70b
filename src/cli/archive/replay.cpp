#include <csignal>
#include <list>

#include "archive/seeder.hpp"
#include "cli/archive/archive_options.hpp"
#include "cli/archive/rerun_on_cluster.hpp"
#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/watch_run.hpp"
#include "client/synthetic_feed.hpp"
#include "linux/cluster/last_status.hpp"
#include "linux/cluster/local_cluster.hpp"
#include "linux/cluster/saved_observation.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ArchiveOptions archive;
  ClusterOptions cluster;
  std::optional<std::uint32_t> machines;
  std::string name;
  std::string graph;
};

// For a cluster whose outputs nobody asked to keep.
struct ScratchFolder {
  ScratchFolder() {
    if (mkdtemp(path.data()) == nullptr) throw Failure("cannot make " + path + ": " + error_text());
  }
  ~ScratchFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path, ignored);
  }
  std::string path = std::filesystem::temp_directory_path() / "tidelock-replay-XXXXXX";
};

// A replay is an ordinary observation, with this process as all its feeds' client.
Status replay(const OpenArchive& open, ClientSession& session, std::uint32_t machines) {
  const Graph& graph = open.loaded.graph;
  const std::vector<Snapshot> snapshots = snapshots_of(open.archive, graph, open.start);
  const RunOptions options{.rounds = open.archive.manifest().rounds,
                           .clock = {.pacing = Pacing::greedy},
                           .machines = machines,
                           .replay = Replay{session.loop().random(), open.start.cuts}};
  const std::string name = fmt::format("{}-replay-{:08x}", name_of_run({}, graph), options.replay->id >> 32);
  Status status = session.submit(graph, name, options, 300s);
  ClusterView& view = session.view();
  session.await_observation();

  std::list<SyntheticFeed> feeds;
  for (LogId log = 0; graph.is_feed(log); ++log) {
    archive::SeriesReader input(open.archive, archive::input_path(graph.log(log).name), graph.log(log).frame_bytes);
    const Round end = input.series().end;
    const auto source = [input](LogId, Round round, std::span<std::byte> frame) mutable {
      std::ranges::copy(input.at(round), frame.begin());
    };
    feeds.emplace_back(view, log, source, end);
  }
  const archive::Seeder seeder(view, snapshots);
  watch_run(session, status);
  if (status.state == RunState::failed) throw Failure(status.failure);
  return status;
}

int replay_and_compare(const Options& options) {
  const OpenArchive open(options.archive);
  const auto compare = [&](ClientSession& session) {
    return open.report(audit(open.archive, open.start, *served_observation(session)));
  };
  EventLoop loop;
  for (const int signal : {SIGINT, SIGTERM}) loop.on_signal(signal, [] { throw Failure("interrupted"); });

  if (!options.cluster.etcd.urls.empty()) {
    ClientSession session(options.cluster.resolve(), &loop);
    replay(open, session, options.machines.value_or(2));
    return compare(session);
  }

  std::optional<ScratchFolder> scratch;
  const std::string dir = options.cluster.dir.empty() ? scratch.emplace().path : options.cluster.dir;
  if (std::filesystem::exists(dir) && !std::filesystem::is_empty(dir)) {
    throw BadInput(dir + " is not empty; a replay needs a new --dir");
  }
  const std::uint32_t machines = options.machines.value_or(3);
  require_room(open.loaded.graph, machines);
  LocalCluster cluster(loop, {.dir = dir, .machines = machines});
  cluster.on_ready = [&] { loop.stop(); };
  loop.run();
  ClientSession session(cluster.access(), &loop);
  save_last_status(dir, replay(open, session, machines));
  return compare(session);
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->archive.add_to(app);
  options->cluster.add_to(app);
  app.get_option("--dir")->description("A new folder for a cluster on this machine, to keep the outputs in");
  app.add_option("--machines", options->machines, "How many machines to play (default: 3), or agents to wait for")
      ->check(CLI::Range(2, 10'000));
  app.add_option("--name", options->name, "The new run that saves the outputs")->type_name("NEW")->excludes("folder");
  app.add_option("--graph", options->graph, "Put the run's input through this graph instead")
      ->type_name("FILE")
      ->excludes("folder");
  app.footer("For an archive, it starts a cluster here unless there is --etcd, and at the end compares the outputs.");
  return [options] {
    if (!options->archive.folder.empty()) return replay_and_compare(*options);
    return replay_on_cluster(
        ClusterRerun{.cluster = options->cluster, .name = options->name, .graph = options->graph}.with(
            options->archive));
  };
}

const Command kCommand(Group::archive, "replay", "Repeat a run or an archive on a cluster, and save the outputs",
                       define);

}  // namespace
}  // namespace tidelock::cli
