// What an archive holds, as docs/archive.md describes it. Every other byte of the archive hangs from it by SHA-256.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/round_set.hpp"

namespace tidelock::archive {

inline constexpr std::uint32_t kFormat = 1;

// A file that is read whole.
struct FileEntry {
  std::uint64_t bytes = 0;
  std::string sha256;
};

// A record for each round. It may be far larger than memory, so it is hashed in blocks, and the list of those hashes is
// a file of its own.
struct Series {
  Round first = 0;
  Round end = 0;
  std::uint64_t record_bytes = 0;
  Round block_rounds = 0;
  bool stored = true;  // Otherwise the archive has only the hashes.

  Rounds rounds() const { return {first, end}; }
  std::uint64_t blocks() const { return (end - first + block_rounds - 1) / block_rounds; }
  std::uint64_t block_of(Round round) const { return (round - first) / block_rounds; }
  Rounds block(std::uint64_t index) const {
    return rounds().within({first + index * block_rounds, first + (index + 1) * block_rounds});
  }
};

// Somewhere that a re-run can start.
struct Checkpoint {
  std::vector<Round> cuts;  // By part of the graph.
  std::string file;         // A bundle of its snapshots; empty at the start of the observation.

  Round round() const { return std::ranges::max(cuts); }
};

struct Manifest {
  std::string name;
  std::string run;
  Round rounds = 0;                            // Where every output ends.
  std::map<std::string, std::string> stages;   // The hash of each built-in stage's sources.
  std::map<std::string, std::string> plugins;  // Each plugin's file, by the name that the graph has for it.
  std::vector<Checkpoint> checkpoints;         // In order. The archive starts at the first.
  std::map<std::string, FileEntry> files;
  std::map<std::string, Series> series;
};

std::string to_json(const Manifest& manifest);

// Throws BadInput.
Manifest parse_manifest(std::string_view json);

inline constexpr const char* kManifestPath = "manifest.json";
inline constexpr const char* kGraphPath = "graph.toml";
inline constexpr const char* kTracePath = "nodes.crc";
inline std::string input_path(const std::string& name) { return "inputs/" + name + ".frames"; }
inline std::string output_path(const std::string& name) { return "outputs/" + name + ".frames"; }
inline std::string output_sums_path(const std::string& name) { return "outputs/" + name + ".crc"; }
inline std::string hashes_path(const std::string& path) { return path + ".sha256"; }

inline constexpr std::size_t kHashLineBytes = 65;  // A hash in hexadecimal, and a newline.

}  // namespace tidelock::archive
