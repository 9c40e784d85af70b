#include "archive/export.hpp"

#include <fmt/format.h>

#include "cli/archive/archive_options.hpp"
#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "linux/cluster/saved_observation.hpp"
#include "linux/graph/plugin.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string folder;
  Round rounds = kForever;
  unsigned checkpoints = 3;
  bool quick = false;
};

void trace(archive::Archive& archive, const Graph& graph, unsigned checkpoints) {
  Catalog catalog = built_in_stages();
  for (const Plugin& plugin : graph.plugins) load_plugin(plugin, catalog);
  archive::Rerun rerun(archive, graph, catalog, archive.manifest().checkpoints[0], all_cores(graph));
  if (const archive::Verdict verdict = archive::trace(archive, graph, rerun, checkpoints)) {
    throw Failure(
        fmt::format("the archive is written, but running it again gives other bytes: {}; see `tidelock "
                    "verify-stage`, and export with the tidelock that made the observation",
                    describe(graph, *verdict)));
  }
}

int export_to_folder(const Options& options) {
  if (std::filesystem::exists(options.folder) && !std::filesystem::is_empty(options.folder)) {
    throw BadInput(options.folder + " is not empty; choose a new folder");
  }
  ClientSession session(options.cluster.resolve());
  const auto observation = options.cluster.is_stopped() ? stored_observation(options.cluster.dir, options.cluster.run)
                                                        : served_observation(session);
  ArchiveFolder folder(options.folder);
  archive::Archive archive = export_observation(*observation, folder, options.rounds);
  if (!options.quick) trace(archive, observation->graph(), options.checkpoints);

  const archive::Manifest& manifest = archive.manifest();
  fmt::print(stderr, "{}: rounds {} up to {} are in {}\n", manifest.name, manifest.checkpoints[0].round(),
             manifest.rounds, options.folder);
  fmt::print("{}\n", archive.sha256());
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("--to", options->folder, "A new folder for the archive")->required()->type_name("FOLDER");
  app.add_option("--rounds", options->rounds, "The round to stop before (default: all that is saved)")
      ->check(is_round());
  auto* quick = app.add_flag("--quick", options->quick, "Do not run it again to record checkpoints and every node");
  app.add_option("--checkpoints", options->checkpoints, "How many places a re-run can start at, besides the first")
      ->capture_default_str()
      ->check(CLI::Range(0, 10'000))
      ->excludes(quick);
  app.footer("Prints the SHA-256 of the manifest, which vouches for every byte of the archive.");
  return [options] { return export_to_folder(*options); };
}

const Command kCommand(Group::archive, "export", "Write an observation to a self-contained archive", define);

}  // namespace
}  // namespace tidelock::cli
