#include <csignal>

#include "cli/archive/archive_run.hpp"
#include "cli/archive/rerun_on_cluster.hpp"
#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/orders_flag.hpp"
#include "cli/common/watch_run.hpp"
#include "linux/cluster/last_status.hpp"
#include "linux/cluster/local_cluster.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ArchiveOptions archive;
  ClusterOptions cluster;
  std::optional<std::uint32_t> machines;
  std::string name;
  std::string orders;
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

int replay_and_compare(const Options& options) {
  const OpenArchive open(options.archive);
  check_everything(open.archive, {std::ranges::min(open.start.cuts), open.span.end});  // Before a cluster is troubled.
  EventLoop loop;
  for (const int signal : {SIGINT, SIGTERM}) loop.on_signal(signal, [] { throw Failure("interrupted"); });
  const std::uint64_t id = loop.random();
  const std::string name = !options.name.empty()
                               ? options.name
                               : fmt::format("{}-replay-{:08x}", name_of_run({}, open.loaded.graph), id >> 32);
  const auto report = [&](const Verdict& verdict) {
    const int code = open.report(verdict);
    if (!options.cluster.etcd.urls.empty() || !options.cluster.dir.empty())
      fmt::print(stderr, "its outputs stay, and are read with --run {}\n", name);
    return code;
  };

  if (!options.cluster.etcd.urls.empty()) {
    ClientSession session(options.cluster.resolve(), &loop);
    return report(run_archive(open, options.cluster, session, {name, id, options.machines.value_or(2)}).verdict);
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
  const auto [status, verdict] = run_archive(open, {.dir = dir}, session, {name, id, machines});
  save_last_status(dir, status);
  return report(verdict);
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->archive.add_to(app);
  options->cluster.add_to(app);
  app.get_option("--dir")->description("A new folder for a cluster on this machine, to keep the outputs in");
  app.add_option("--machines", options->machines, "How many machines to play (default: 3), or agents to wait for")
      ->check(CLI::Range(2, 10'000));
  app.add_option("--name", options->name, "The new run that saves the outputs")->type_name("NEW");
  OrdersFlag::add_to(app, options->orders, "folder");
  app.footer("For an archive, it starts a cluster here unless there is --etcd, and at the end compares the outputs.");
  return [options] {
    if (!options->archive.folder.empty()) return replay_and_compare(*options);
    ClusterRerun rerun = ClusterRerun{.cluster = options->cluster, .name = options->name}.with(options->archive);
    rerun.orders = options->orders;
    return replay_on_cluster(rerun);
  };
}

const Command kCommand(Group::archive, "replay", "Repeat a run or an archive on a cluster, and save the outputs",
                       define);

}  // namespace
}  // namespace tidelock::cli
