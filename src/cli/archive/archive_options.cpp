#include "cli/archive/archive_options.hpp"

#include <fmt/format.h>

#include "archive/stage_code.hpp"
#include "cli/command.hpp"
#include "core/checksum.hpp"
#include "graph/graph_file.hpp"
#include "linux/graph/plugin.hpp"
#include "linux/os/cores.hpp"
#include "linux/os/limits.hpp"
#include "linux/os/thread_team.hpp"

namespace tidelock::cli {
namespace {

// `given` are the --plugin options that have not been used yet. A plugin goes by its file's name.
Plugin choose_plugin(OpenArchive& open, const std::string& name, std::vector<std::string>& given) {
  const auto path = open.archive.manifest().plugins.find(name);
  if (path == open.archive.manifest().plugins.end()) throw BadInput("the archive lacks this plugin");
  const Buffer archived = open.archive.read(path->second);
  const auto other = std::ranges::find(given, std::filesystem::path(name).filename(),
                                       [](const std::filesystem::path& file) { return file.filename(); });
  Buffer code = archived;
  if (other != given.end()) {
    code = Buffer(read_file(*other));
    given.erase(other);
  }
  if (code != archived) open.changed_code.push_back("plugin " + name);
  return {name, sha256(code.view()), code};
}

}  // namespace

void ArchiveOptions::add_to(CLI::App& app) {
  app.add_option("folder", folder, "The archive; without one, a run is repeated on its own cluster");
  span.add_to(app);
  app.add_flag("--other-code", other_code, "Go on even if this tidelock's built-in stages are not the archive's");
  app.add_option("--plugin", plugins, "Run this instead of the archive's plugin of the same file name")
      ->type_name("FILE")
      ->allow_extra_args(false);
}

OpenArchive::OpenArchive(const ArchiveOptions& options)
    : folder(options.folder),
      archive(folder),
      start(!options.span.from.empty()
                ? checkpoint_before(archive.manifest(), parse_round(options.span.from, {}, {}, false))
                : archive.manifest().checkpoints[0]),
      loaded{.catalog = built_in_stages()} {
  archive.check_everything();
  std::vector<std::string> given = options.plugins;
  loaded.graph = parse_graph(archive.read(archive::kGraphPath).text(), options.folder + "/" + archive::kGraphPath,
                             loaded.catalog, [&](const std::string& name) {
                               Plugin plugin = choose_plugin(*this, name, given);
                               load_plugin(plugin, loaded.catalog);
                               return plugin;
                             });
  if (!given.empty()) throw BadInput(fmt::format("the archive has no plugin with the file name of {}", given[0]));

  for (const auto& [stage, hash] : archive::built_in_code(loaded.graph)) {
    const auto archived = archive.manifest().stages.find(stage);
    if (archived != archive.manifest().stages.end() && archived->second == hash) continue;
    if (!options.other_code) {
      throw BadInput(fmt::format(
          "this tidelock has other code for stage {} than the archive was made with; use that one, or add --other-code",
          stage));
    }
    changed_code.push_back("stage " + stage);
  }
}

int OpenArchive::report(const archive::Verdict& verdict) const {
  const archive::Manifest& manifest = archive.manifest();
  fmt::print("{}\n", verdict ? "different: " + describe(loaded.graph, *verdict) : "identical");
  if (!changed_code.empty()) fmt::print("with other code for {}\n", fmt::join(changed_code, ", "));
  std::fflush(stdout);
  if (verdict) return 1;
  fmt::print(stderr, "{}: every output, from round {} up to {}\n", manifest.name, start.round(), manifest.rounds);
  return 0;
}

archive::ForEach all_cores(const Graph& graph) {
  const auto team = std::make_shared<ThreadTeam>(std::min<std::size_t>(usable_cores(), graph.nodes.size()));
  return [team](std::size_t count, const ThreadTeam::Body& body) { team->for_each(count, body); };
}

}  // namespace tidelock::cli
