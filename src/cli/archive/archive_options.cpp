#include "cli/archive/archive_options.hpp"

#include <fmt/format.h>

#include <regex>
#include <set>

#include "cli/command.hpp"
#include "core/checksum.hpp"
#include "graph/difference.hpp"
#include "graph/graph_file.hpp"
#include "graph/shared_thread.hpp"
#include "graph/stage_state.hpp"
#include "linux/disk/private_folder.hpp"
#include "linux/graph/known_code.hpp"
#include "linux/graph/plugin.hpp"
#include "linux/graph/stage_code.hpp"
#include "linux/keys/signing_key.hpp"
#include "linux/os/confinement.hpp"
#include "linux/os/cores.hpp"
#include "linux/os/fd.hpp"
#include "linux/os/limits.hpp"
#include "linux/os/thread_team.hpp"

namespace tidelock::cli {
namespace {

namespace fs = std::filesystem;

std::vector<Plugin> read_code(const archive::Archive& archive, const std::map<std::string, std::string>& paths) {
  std::vector<Plugin> all;
  for (const auto& [name, path] : paths) {
    const Buffer code = archive.read(path);
    all.push_back({name, sha256(code.view()), code});
  }
  return all;
}

// A plugin goes by its file's name.
void replace_plugin(std::vector<Plugin>& plugins, const fs::path& file, std::vector<std::string>& changes) {
  const auto name_of = [](const Plugin& plugin) { return fs::path(plugin.name).filename(); };
  const auto plugin = std::ranges::find(plugins, file.filename(), name_of);
  if (plugin == plugins.end())
    throw BadInput(fmt::format("the archive has no plugin with the file name of {}", file.string()));
  const Buffer code(read_file(file));
  if (code != plugin->code) changes.push_back("other code for plugin " + plugin->name);
  *plugin = {plugin->name, sha256(code.view()), code};
}

// Whoever reads graph.toml beside a verdict must be able to believe that it is what was run.
Buffer signed_graph(const OpenArchive& open, const ArchiveOptions& options) {
  const Buffer text = open.archive.read(archive::kSignedGraphPath);
  if (!options.graph.empty() || open.folder.read(archive::kGraphPath, 0, text.size() + 1) == text) return text;
  throw BadInput(fmt::format(
      "{0} is not the graph that was observed; run it as it is with --graph {0}, or copy {1} over it",
      (open.folder.path() / archive::kGraphPath).string(), (open.folder.path() / archive::kSignedGraphPath).string()));
}

// Likewise, whoever looks into the folder must be able to believe that all in it was signed.
void check_nothing_is_added(const OpenArchive& open, const ArchiveOptions& options) {
  const fs::path& folder = open.folder.path();
  // In either case, whoever loads its graph would not take that for an archive's.
  if (is_for_all_users(folder))
    throw BadInput(fmt::format("other users can add files to {0}; `chmod go-w {0}`", folder.string()));
  if (const fs::path code = (folder / archive::kSignedGraphPath).parent_path(); is_symlink(code))
    throw BadInput(code.string() + " is a link; put the folder itself there");
  for (const fs::path& path : unlisted_files(folder, open.archive.manifest())) {
    std::error_code ignored;
    const auto is_it = [&](const std::string& named) { return fs::equivalent(named, path, ignored); };
    if (is_it(options.graph) || std::ranges::any_of(options.plugins, is_it)) continue;
    throw BadInput(fmt::format("{} has been added to the archive, and its signature does not cover that; take it out",
                               path.string()));
  }
}

// The nodes whose new stages or parameters begin with another state.
std::vector<NodeId> nodes_that_begin_otherwise(const Graph& observed, const LoadedGraph& loaded) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < observed.nodes.size(); ++node) {
    const NodeSpec& was = observed.nodes[node];
    const NodeSpec& now = loaded.graph.nodes[node];
    if (was.stage == now.stage && was.params == now.params) continue;
    const auto first_state = [&](const Graph& graph) {
      return save_state(*make_for_shared_thread(*loaded.catalog.find(graph.nodes[node].stage), setup_of(graph, node)));
    };
    if (first_state(observed) != first_state(loaded.graph)) nodes.push_back(node);
  }
  return nodes;
}

// A signature says that the cluster gave this code, and whoever has broken into a cluster chooses the code of its runs.
void guard_against(const std::vector<Plugin>& code, const OpenArchive& open, Unvouched unvouched) {
  const auto stranger = std::ranges::find_if_not(
      code, [&](const Plugin& plugin) { return may_run_freely(open.archive.manifest(), plugin.sha256); });
  if (stranger == code.end()) return;
  const std::string doubt = fmt::format("whoever signed the archive did not vouch for the code of {}", stranger->name);
  if (unvouched == Unvouched::confine && confine_to(open.folder.path())) {
    fmt::print(stderr, "{}, so it runs confined: it can write nothing, and read only the archive's folder\n", doubt);
    return;
  }
  throw BadInput(fmt::format(
      "{}, which could read your keys{}; nothing was run. Say --trust-code if you trust all who could submit to the "
      "cluster that it came from",
      doubt, unvouched == Unvouched::confine ? ", since this kernel cannot confine it" : ""));
}

LoadedGraph load(OpenArchive& open, const ArchiveOptions& options, Unvouched unvouched) {
  check_nothing_is_added(open, options);
  const Buffer text = signed_graph(open, options);
  const std::vector<Plugin> built_in = read_code(open.archive, open.archive.manifest().built_in);
  std::vector<Plugin> plugins = read_code(open.archive, open.archive.manifest().plugins);
  std::vector<Plugin> to_run = plugins;
  for (const std::string& file : options.plugins) replace_plugin(plugins, file, open.changes);
  std::erase_if(to_run,
                [&](const Plugin& was) { return std::ranges::count(plugins, was.sha256, &Plugin::sha256) == 0; });
  if (!options.other_code) std::ranges::copy(built_in, std::back_inserter(to_run));
  const std::string other_text = options.graph.empty() ? "" : read_file(options.graph);
  if (!options.trust_code) guard_against(to_run, open, unvouched);

  LoadedGraph loaded{.catalog = options.other_code ? built_in_stages() : stages_of(built_in)};
  for (const Plugin& plugin : plugins) load_plugin(plugin, loaded.catalog);
  const auto parse = [&](std::string_view file, const std::string& path) {
    Graph graph = parse_graph(file, path, loaded.catalog, [&](const std::string& name) {
      const auto plugin = std::ranges::find(plugins, name, &Plugin::name);
      if (plugin == plugins.end()) throw BadInput("the archive lacks this plugin");
      return *plugin;
    });
    graph.built_in = options.other_code ? own_code_for(graph) : built_in;
    return graph;
  };
  loaded.graph = parse(text.text(), open.folder.path() / archive::kSignedGraphPath);
  if (options.other_code && !is_own_code(built_in)) open.changes.emplace_back("this tidelock's built-in stages");
  if (options.graph.empty()) return loaded;

  const Graph observed = std::exchange(loaded.graph, parse(other_text, options.graph));
  if (!have_same_shape(observed, loaded.graph)) {
    throw BadInput(options.graph +
                   " has other nodes, links or outputs than the archive, so there is nothing to compare "
                   "it with; `tidelock import` the archive, and `replay` that run with this graph");
  }
  // Or else a label would differ from round 0 on, and hide the node that the change matters to.
  for (NodeId node = 0; node < observed.nodes.size() && options.only_compares; ++node) {
    constexpr const char* kChecksum = "graph_checksum";
    const auto& was = observed.nodes[node].params;
    auto& now = loaded.graph.nodes[node].params;
    if (observed.nodes[node].stage == loaded.graph.nodes[node].stage && was.contains(kChecksum))
      now[kChecksum] = was.at(kChecksum);
  }
  std::ranges::copy(changed_parameters(observed, loaded.graph), std::back_inserter(open.changes));
  open.begin_otherwise = nodes_that_begin_otherwise(observed, loaded);
  return loaded;
}

// What an export leaves behind if a worker is overtaken, or if running it again gives other bytes. Nothing reads it.
// A bundle has the start of its hash in its name.
bool is_left_over(const fs::path& folder, const std::string& path) {
  static const std::regex kBundle("(?:checkpoints|fingerprints)/[0-9]{15}-([0-9a-f]{12})");
  static const std::regex kUnfinished("unfinished/(notes|[0-9a-f]+(\\.draft)?)");
  std::smatch name;
  if (!std::regex_match(path, name, kBundle)) return std::regex_match(path, kUnfinished);
  return is_regular_file(folder / path) && sha256(Buffer(read_file(folder / path)).view()).starts_with(name.str(1));
}

CLI::Option* add_trust(CLI::App& app, std::vector<std::string>& files) {
  return app
      .add_option("--trust", files, "The public key that it must be signed with (default: those that this user keeps)")
      ->type_name("FILE")
      ->allow_extra_args(false);
}

// As much of the run's plan as it takes to tell the time of a round.
Plan schedule_of(const archive::Manifest& manifest) {
  Plan plan{.name = manifest.name, .origin_unix_ns = static_cast<std::int64_t>(manifest.origin_unix_ns)};
  plan.options.clock.rate = std::strtod(manifest.rate.c_str(), nullptr);
  return plan;
}

}  // namespace

void ArchiveOptions::add_instead_of_cluster(CLI::App& app) {
  is_only_read = true;
  auto* named = app.add_option("--archive", folder, "Read this archive, and no cluster")->type_name("FOLDER");
  for (const char* option : {"--dir", "--etcd", "--run"}) named->excludes(option);
  add_trust(app, trust)->needs(named);
}

void ArchiveOptions::add_folder_to(CLI::App& app) {
  app.add_option("folder", folder, "The archive")->required();
  add_trust(app, trust);
  // Lets code run that the signer only had from the cluster; there is no speed to measure. Off, since that code could
  // read this user's keys. Turn it on if you trust all who could submit to that cluster. See
  // journal/bugs/541-audit-runs-code-that-export-signed.md.
  app.add_flag("--trust-code", trust_code,
               "From now on, trust the code that its signer did not vouch for; it can then read your keys")
      ->needs("folder");
}

void ArchiveOptions::add_to(CLI::App& app) {
  add_folder_to(app);
  app.get_option("folder")->required(false)->description(
      "The archive; without one, a run is repeated on its own cluster");
  app.get_option("--trust")->needs("folder");
  span.add_to(app);
  app.add_option("--graph", graph, "Run this graph instead; for an archive, it may differ only in parameters")
      ->type_name("FILE");
  // Shows whether this release gives the same bytes; there is no speed to measure. Off, since only the code that made a
  // run can vouch for it. Turn it on to try a release, or on another kind of processor. See
  // journal/archives/a-run-carries-its-code.md.
  app.add_flag("--other-code", other_code, "Run this tidelock's built-in stages instead of those that made it");
  app.add_option("--plugin", plugins, "Run this instead of the archive's plugin of the same file name")
      ->type_name("FILE")
      ->allow_extra_args(false);
}

OpenArchive::OpenArchive(const ArchiveOptions& options, Unvouched unvouched)
    : folder(options.folder),
      archive(folder, trust_without_secret(options.trust)),
      loaded(load(*this, options, unvouched)) {
  if (options.trust_code) remember_code(loaded.graph);
  const archive::Manifest& manifest = archive.manifest();
  if (options.is_only_read) return;
  if (manifest.contents == archive::Contents::input && options.takes_recording) return;
  if (!can_be_run() && options.only_compares && changes.empty()) return;
  if (!can_be_run()) {
    throw BadInput(
        manifest.contents == archive::Contents::input
            ? "the archive has only a recording's feeds, so nothing can be run again; `tidelock import` it, "
              "and replay that run with a --graph"
            : "the archive has only outputs, so nothing can be run again; `tidelock read --archive` gives them");
  }
  const auto [from, to] = options.span.resolve_with_results(schedule_of(archive.manifest()), loaded.graph);
  start = from ? checkpoint_before(manifest, loaded.graph, *from) : manifest.checkpoints[0];
  span = {from.value_or(first_round(manifest, loaded.graph, start)), to.value_or(manifest.rounds)};
  if (span.end > manifest.rounds) throw BadInput(fmt::format("the archive goes only up to round {}", manifest.rounds));
  if (to && span.empty()) throw BadInput(fmt::format("there are no rounds from {} up to {}", span.first, span.end));
  const CutShape shape = cut_shape(loaded.graph);
  for (const NodeId node : begin_otherwise) {
    if (start.cuts.at(shape.part[node]) == 0) continue;
    throw BadInput(fmt::format(
        "node {} begins with another state in {}, and the checkpoint at round {} would undo that; start from round 0, "
        "or `tidelock import` the archive, and `replay` that run with this graph",
        loaded.graph.nodes[node].name, options.graph, start.round()));
  }
}

std::pair<std::optional<Round>, std::optional<Round>> OpenArchive::resolve(const SpanOptions& span) const {
  return span.resolve(schedule_of(archive.manifest()), loaded.graph);
}

archive::RerunFrom OpenArchive::rerun_from() const {
  return [this](const archive::Checkpoint& from, Round end) {
    return archive::Rerun(archive, loaded.graph, loaded.catalog, from, end, all_cores(loaded.graph.nodes.size()));
  };
}

int OpenArchive::report(const Verdict& verdict) const {
  constexpr std::size_t kMostChanges = 8;
  fmt::print("{}\n", verdict.headline());
  const auto shown = std::span(changes).first(std::min(changes.size(), kMostChanges));
  if (!changes.empty())
    fmt::print("with {}{}\n", fmt::join(shown, "; "), shown.size() < changes.size() ? "; and more" : "");
  std::fflush(stdout);
  if (verdict.is_different()) return 1;
  fmt::print(stderr, "{}: run again from round {} up to {}{}\n{}", archive.manifest().name, start.round(), span.end,
             start.file.empty() ? "" : ", trusting the signed state in " + start.file, verdict.grounds());
  return verdict.is_identical() ? 0 : 1;
}

std::vector<fs::path> unlisted_files(const fs::path& folder, const archive::Manifest& manifest) {
  using namespace archive;
  std::set<std::string> listed{kManifestPath, hashes_path(kManifestPath), kSignaturePath, kSignerPath, kGraphPath};
  for (const auto& [path, entry] : manifest.files) listed.insert(path);
  for (const auto& [path, series] : manifest.series) {
    for (std::uint64_t index = 0; index < series.pieces(); ++index) {
      const std::string piece = piece_path(path, series.piece(index).first);
      listed.insert(hashes_path(piece));
      const bool is_packed =
          manifest.has_packed_pieces && path.starts_with("inputs/") && exists(folder / packed_path(piece));
      if (series.stored) listed.insert(is_packed ? packed_path(piece) : piece);
    }
  }
  std::vector<fs::path> found;
  const auto how = fs::directory_options::follow_directory_symlink | fs::directory_options::skip_permission_denied;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder, how)) {
    std::error_code ignored;
    const std::string path = entry.path().lexically_relative(folder);
    if (entry.is_directory(ignored) && path != "lost+found" && access(entry.path().c_str(), R_OK) != 0)
      throw BadInput(fmt::format("cannot see what is in {}: {}", entry.path().string(), error_text()));
    if (!entry.is_directory(ignored) && !listed.contains(path) && !is_left_over(folder, path))
      found.push_back(entry.path());
  }
  return found;
}

archive::ForEach all_cores(std::size_t tasks) {
  const auto team = std::make_shared<ThreadTeam>(std::min<std::size_t>(usable_cores(), tasks));
  return [team](std::size_t count, const ThreadTeam::Body& body) { team->for_each(count, body); };
}

}  // namespace tidelock::cli
