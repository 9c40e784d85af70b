#include "linux/graph/load_graph.hpp"

#include <fmt/format.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "archive/manifest.hpp"
#include "core/checksum.hpp"
#include "graph/graph_file.hpp"
#include "linux/graph/plugin.hpp"

namespace tidelock {
namespace {

// An archive keeps its graph as it was written, and its plugins under other names.
std::filesystem::path find_plugin(const std::filesystem::path& graph, const std::string& name) {
  const std::filesystem::path folder = graph.parent_path();
  if (graph.filename() == archive::kGraphPath && exists(folder / archive::hashes_path(archive::kManifestPath))) {
    const archive::Manifest manifest = archive::parse_manifest(read_file(folder / archive::kManifestPath));
    if (manifest.plugins.contains(name)) return folder / manifest.plugins.at(name);
  }
  return folder / name;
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
  loaded.graph = parse_graph(text, path, loaded.catalog, [&](const std::string& name) {
    const Buffer code(read_file(find_plugin(path, name)));
    Plugin plugin{name, sha256(code.view()), code};
    load_plugin(plugin, loaded.catalog);
    return plugin;
  });
  return loaded;
}

}  // namespace tidelock
