// What an archive holds, as docs/archive.md describes it. Every other byte of the archive hangs from it by SHA-256.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/late_start.hpp"
#include "core/round_set.hpp"

namespace tidelock::archive {

inline constexpr std::uint32_t kFormat = 2;
inline constexpr std::uint32_t kPackedFormat = 3;  // The same, but some pieces are packed.

// A file that is read whole.
struct FileEntry {
  std::uint64_t bytes = 0;
  std::string sha256;
  TL_FIELDS(bytes, sha256)
};

// A record for each round. It is hashed in blocks, so that a span is checked without the rest, and stored in pieces, so
// that many machines write it at once. Each piece has a list of its blocks' hashes, and the series one of those lists'.
struct Series {
  Round first = 0;
  Round end = 0;
  std::uint64_t record_bytes = 0;
  Round block_rounds = 0;
  Round piece_rounds = 0;  // Whole blocks.
  bool stored = true;      // Otherwise the archive has only the hashes.
  TL_FIELDS(first, end, record_bytes, block_rounds, piece_rounds, stored)

  static Series of(Rounds rounds, std::size_t record_bytes, std::size_t piece_bytes);

  Rounds rounds() const { return {first, end}; }
  std::uint64_t pieces() const { return (end - first + piece_rounds - 1) / piece_rounds; }
  std::uint64_t piece_of(Round round) const { return (round - first) / piece_rounds; }
  Rounds piece(std::uint64_t index) const { return stretch(index, piece_rounds); }
  std::uint64_t blocks_in(std::uint64_t index) const { return (piece(index).count() - 1) / block_rounds + 1; }
  Rounds block_around(Round round) const { return stretch((round - first) / block_rounds, block_rounds); }
  Rounds stretch(std::uint64_t index, Round length) const {
    return rounds().within({first + index * length, first + (index + 1) * length});
  }
};

// Somewhere that a re-run can start.
struct Checkpoint {
  std::vector<Round> cuts;  // By part of the graph.
  std::string file;         // A bundle of its snapshots; empty where the stages start new.
  TL_FIELDS(cuts, file)

  Round round() const { return std::ranges::max(cuts); }
};

// The checksums of all that some nodes wrote in each of some rounds. They say where a difference began.
struct Fingerprints {
  Round first = 0;
  Round end = 0;
  std::string file;  // A bundle: for each node its first round, in place of a cut, and then four bytes for each round.
  TL_FIELDS(first, end, file)
};

// Only an archive with both sides of a run can be run again. The others have no checkpoint.
enum class Contents : std::uint8_t { everything, input, outputs };

struct Manifest {
  std::string name;  // Of the run.
  std::string run;
  Round rounds = 0;                  // Where every output ends.
  Round stride = 0;                  // Between the checkpoints that the run kept.
  std::uint64_t origin_unix_ns = 0;  // When round 0 was due, if the run kept to one schedule,
  std::string rate;                  // and its rounds per second, as text, since no other number here has a fraction.
  std::map<std::string, std::string> built_in;  // The file of each family of built-in stages.
  std::map<std::string, std::string> plugins;   // Each plugin's file, by the name that the graph has for it.
  std::vector<Checkpoint> checkpoints;          // In order. The archive starts at the first.
  std::vector<Fingerprints> fingerprints;
  std::map<std::string, FileEntry> files;
  std::map<std::string, Series> series;
  // The hashes of the code that the signer stands for. Any other is only the cluster's. Early archives do not say.
  std::optional<std::vector<std::string>> vouched;
  bool has_packed_pieces = false;
  LateStart late;  // If it starts where a guest began.
  Contents contents = Contents::everything;
};

// Whether they come to more than a whole piece, and so are worth a worker on every machine.
bool is_large(const std::vector<Series>& all);

// Whether that path, taken from an archive's folder, cannot lead out of it.
bool stays_inside(const std::string& path);

std::string to_json(const Manifest& manifest);

// Throws BadInput.
Manifest parse_manifest(std::string_view json);

inline constexpr const char* kManifestPath = "manifest.json";
inline constexpr const char* kSignaturePath = "manifest.json.sig";
inline constexpr const char* kSignerPath = "signer.pem";
inline constexpr const char* kGraphPath = "graph.toml";  // For people, who may edit it.
inline constexpr const char* kSignedGraphPath = "code/graph.toml";
inline constexpr const char* kUnfinishedPath = "unfinished";  // A folder, while an export is under way.
inline std::string input_path(const std::string& name) { return "inputs/" + name + ".frames"; }
inline std::string output_path(const std::string& name) { return "outputs/" + name + ".frames"; }
inline std::string output_sums_path(const std::string& name) { return "outputs/" + name + ".crc"; }
inline std::string output_digests_path(const std::string& name) { return "outputs/" + name + ".digests"; }
inline std::string hashes_path(const std::string& path) { return path + ".sha256"; }
// Of "inputs/dish.frames", "inputs/dish/000000000065536.frames".
std::string piece_path(const std::string& series_path, Round first);
// And if it is packed, "inputs/dish/000000000065536.packed".
inline std::string packed_path(const std::string& piece) { return piece.substr(0, piece.rfind('.')) + ".packed"; }

inline constexpr std::size_t kHashLineBytes = 65;  // A hash in hexadecimal, and a newline.
inline constexpr std::size_t kSumBytes = sizeof(std::uint32_t);
inline constexpr std::size_t kDigestBytes = 16;  // The first of a frame's SHA-256.
inline constexpr std::size_t kPieceBytes = 256 * kMiB;

}  // namespace tidelock::archive
