#include "linux/graph/load_graph.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "core/checksum.hpp"
#include "graph/graph_file.hpp"
#include "linux/disk/archive_folder.hpp"
#include "linux/disk/private_folder.hpp"
#include "linux/graph/known_code.hpp"
#include "linux/graph/plugin.hpp"
#include "linux/graph/stage_code.hpp"
#include "linux/keys/signing_key.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

// Whether `entry` is part of an archive that is the folder which it lies in. Where others can leave files beside it,
// but cannot touch it, only those of its own owner say anything about it.
bool is_in_archive(const fs::path& entry) {
  const fs::path folder = entry.parent_path();
  const bool is_shared = is_for_all_users(folder);
  const auto has = [&](const std::string& name) {
    std::error_code ignored;
    return is_shared ? have_one_owner(entry, folder / name) : exists(folder / name, ignored);
  };
  if (is_shared && !has(archive::kManifestPath)) return false;
  return has(archive::hashes_path(archive::kManifestPath)) ||
         (has(archive::kSignaturePath) && has(archive::kSignerPath));
}

// The archive that the graph lies in, however deep. Links may lead into one or out of one, so each way counts.
std::optional<fs::path> archive_around(const fs::path& graph) {
  std::error_code ignored;
  const fs::path typed = absolute(graph, ignored);
  for (fs::path entry : {typed.lexically_normal(), weakly_canonical(typed.parent_path(), ignored) / typed.filename(),
                         weakly_canonical(typed, ignored)}) {
    for (; entry.has_relative_path(); entry = entry.parent_path()) {
      if (is_in_archive(entry)) return entry.parent_path();
    }
  }
  return std::nullopt;
}

// An archive keeps its graph as it was written, and its plugins under other names. Loading one runs it, so that takes
// a signature that this user trusts.
Buffer read_archived_plugin(const fs::path& path, const std::string& name) {
  ArchiveFolder folder(path);
  const archive::Archive archive(folder, trust_in({}));
  const auto archived = archive.manifest().plugins.find(name);
  if (archived == archive.manifest().plugins.end())
    throw BadInput("the archive that the graph is in lacks it; copy the graph elsewhere to use a plugin of your own");
  Buffer code = archive.read(archived->second);
  if (may_run_freely(archive.manifest(), sha256(code.view()))) return code;
  throw BadInput(fmt::format(
      "whoever signed the archive had it from the cluster, and did not vouch for it; if you trust all who could submit "
      "there, say so once with `tidelock audit {} --trust-code`",
      path.string()));
}

}  // namespace

std::string read_file(const std::string& path) {
  constexpr std::size_t kMaxBytes = 64 * kMiB;  // A graph travels to agents in one message.
  std::ifstream file(path, std::ios::binary);
  std::string bytes;
  std::array<char, 64 * kKiB> chunk{};
  while (file) {
    file.read(chunk.data(), chunk.size());
    bytes.append(chunk.data(), static_cast<std::size_t>(file.gcount()));
    if (bytes.size() > kMaxBytes)
      throw BadInput(fmt::format("{}: over {} MiB; check the path", path, kMaxBytes / kMiB));
  }
  if (!file.eof()) throw BadInput(fmt::format("{}: {}; check the path", path, std::strerror(errno)));
  return bytes;
}

LoadedGraph load_graph(const std::string& path) { return load_graph(read_file(path), path); }

LoadedGraph load_graph(std::string_view text, const std::string& path) {
  LoadedGraph loaded{.catalog = built_in_stages()};
  const std::optional<fs::path> archive = archive_around(path);
  loaded.graph = parse_graph(text, path, loaded.catalog, [&](const std::string& name) {
    const Buffer code =
        archive ? read_archived_plugin(*archive, name) : Buffer(read_file(fs::path(path).parent_path() / name));
    Plugin plugin{name, sha256(code.view()), code};
    load_plugin(plugin, loaded.catalog);
    return plugin;
  });
  // They were for another night, and perhaps another observatory.
  if (archive && !std::exchange(loaded.graph.sources, {}).empty())
    spdlog::warn("{} lies in the archive {}, so its sources are not started", path, archive->string());
  loaded.graph.built_in = own_code_for(loaded.graph);
  return loaded;
}

}  // namespace tidelock
