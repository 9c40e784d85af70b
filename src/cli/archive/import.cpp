#include "cli/archive/archive_run.hpp"
#include "cli/command.hpp"
#include "cli/common/any_cluster.hpp"
#include "cli/common/watch_run.hpp"
#include "linux/cluster/last_status.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ArchiveOptions archive;
  std::vector<std::string> more;
  ClusterOptions cluster;
  std::optional<std::uint32_t> machines;
};

AnyCluster::Start start_for(const Options& options) {
  return {options.machines.value_or(3), options.machines.value_or(2)};
}

int import_spans(const Options& options, const ArchiveRun& run) {
  std::vector<std::string> folders{options.archive.folder};
  folders.insert(folders.end(), options.more.begin(), options.more.end());
  std::optional<AnyCluster> cluster;
  const auto session = [&]() -> ClientSession& {
    ClientSession& ready = cluster.emplace(options.cluster, start_for(options)).ready_session();
    cluster->let_trim();
    return ready;
  };
  const Status status = import_recording(options.archive, folders, options.cluster, session, run);
  if (cluster && cluster->was_stopped()) save_last_status(options.cluster.dir, status);
  fmt::print(stderr, "run {} has rounds {} up to {}; name it with --run or --feeds-of\n", run.name,
             status.options.first_round(), status.options.rounds);
  return 0;
}

// An archive has only the hashes of its outputs, so they are computed again, with the checkpoints that a run keeps.
int import_archive(const Options& options) {
  const OpenArchive open(options.archive);
  const std::string& name = options.cluster.run.name;
  const ArchiveRun run{name.empty() ? open.archive.manifest().name : name,
                       std::stoull(open.archive.sha256().substr(0, 16), nullptr, 16), options.machines.value_or(2)};
  if (!open.can_be_run() || !options.more.empty()) return import_spans(options, run);
  AnyCluster cluster(options.cluster, start_for(options));
  ClientSession& session = cluster.ready_session();
  cluster.let_trim();
  const auto [status, verdict] = run_archive(open, options.cluster, session, run);
  if (!verdict.is_identical()) {
    session.ask({Verb::remove}, 300s);  // Under that name, its outputs would pass for the observation's.
    throw Failure(fmt::format("{}, so run {} has been deleted: {}",
                              verdict.is_different() ? "the cluster computed other bytes than the archive records"
                                                     : "could not tell whether the outputs are the archive's",
                              run.name, verdict.reason()));
  }
  if (cluster.was_stopped()) save_last_status(options.cluster.dir, status);
  fmt::print(stderr,
             "{}run {} has rounds {} up to {}, and its outputs are identical to the archive's; name it with --run\n",
             verdict.grounds(), run.name, open.span.first, open.span.end);
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->archive.add_folder_to(app);
  options->archive.takes_recording = true;
  app.add_option("more", options->more, "Further spans of the same recording, which make one run");
  options->cluster.add_to(app);
  app.remove_option(app.get_option("--run"));
  app.add_option("--name,--run", options->cluster.run.name, "Its name there (default: the one that it had)")
      ->type_name("RUN");
  app.add_option("--machines", options->machines, "How many agents to wait for, or to play in a new --dir")
      ->check(CLI::Range(2, 10'000));
  app.footer("If it is interrupted, the same command goes on where it stopped.");
  return [options] { return import_archive(*options); };
}

const Command kCommand(Group::archive, "import", "Bring an archive back into a cluster, as a run", define);

}  // namespace
}  // namespace tidelock::cli
