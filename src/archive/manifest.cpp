#include "archive/manifest.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/error.hpp"
#include "graph/graph.hpp"

namespace tidelock {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LateStart, cut, begins, from)
}  // namespace tidelock

namespace tidelock::archive {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileEntry, bytes, sha256)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Series, first, end, record_bytes, block_rounds, piece_rounds, stored)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Checkpoint, cuts, file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fingerprints, first, end, file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, name, run, rounds, stride, origin_unix_ns, rate, built_in, plugins,
                                   checkpoints, fingerprints, files, series)

namespace {

using Json = nlohmann::json;

constexpr std::size_t kBlockBytes = 1 * kMiB;
constexpr Round kMostBlocksInAPiece = 1 << 20;

void demand(bool holds, std::string_view what) {
  if (!holds) throw BadInput(fmt::format("{} makes no sense: {}", kManifestPath, what));
}

// The library would turn a fraction or a negative number into a round without a word.
// Its parser could call this, but then takes quadratic time.
void refuse_oddities(const Json& value, int depth = 0) {
  demand(depth < 8, "it is nested too deeply");
  demand(!value.is_number() || value.is_number_unsigned(), "a number is not a count");
  if (!value.is_structured()) return;
  for (const Json& inner : value) refuse_oddities(inner, depth + 1);
}

void check(const Manifest& manifest) {
  demand(manifest.rounds < kForever && manifest.checkpoints.empty() == (manifest.contents != Contents::everything),
         "it has no start or no end");
  demand(std::max({manifest.late.cut, manifest.late.begins, manifest.late.from}) <= manifest.rounds,
         "it begins beyond the end");
  for (const auto& [path, entry] : manifest.files) demand(stays_inside(path), "a path leaves the folder");
  for (const Checkpoint& checkpoint : manifest.checkpoints) {
    demand(!checkpoint.cuts.empty() && checkpoint.round() <= manifest.rounds, "a checkpoint is beyond the end");
  }
  for (const auto& [path, series] : manifest.series) {
    demand(series.first <= series.end && series.end <= manifest.rounds, path + " is beyond the end");
    demand(series.record_bytes > 0 && series.block_rounds > 0 &&
               series.block_rounds <= kMaxFrameBytes / series.record_bytes,
           path + " has absurd blocks");
    demand(series.piece_rounds > 0 && series.piece_rounds % series.block_rounds == 0 &&
               series.piece_rounds / series.block_rounds <= kMostBlocksInAPiece,
           path + " has absurd pieces");
    const auto hashes = manifest.files.find(hashes_path(path));
    demand(hashes != manifest.files.end() && hashes->second.bytes / kHashLineBytes == series.pieces(),
           path + " lacks hashes");
  }
}

}  // namespace

bool stays_inside(const std::string& path) {
  return !path.empty() && path[0] != '/' && path.find("..") == std::string::npos;
}

Series Series::of(Rounds rounds, std::size_t record_bytes, std::size_t piece_bytes) {
  const Round block_rounds = std::max<Round>(1, kBlockBytes / record_bytes);
  const Round blocks = std::clamp<Round>(piece_bytes / (block_rounds * record_bytes), 1, kMostBlocksInAPiece);
  return {rounds.first, rounds.end, record_bytes, block_rounds, blocks * block_rounds};
}

bool is_large(const std::vector<Series>& all) {
  double pieces = 0;
  for (const Series& series : all)
    pieces += static_cast<double>(series.rounds().count()) / static_cast<double>(series.piece_rounds);
  return pieces > 1;
}

std::string piece_path(const std::string& series_path, Round first) {
  const std::size_t dot = std::min(series_path.rfind('.'), series_path.size());
  return fmt::format("{}/{:015}{}", series_path.substr(0, dot), first, series_path.substr(dot));
}

std::string to_json(const Manifest& manifest) {
  Json json = manifest;
  json["format"] = manifest.has_packed_pieces ? kPackedFormat : kFormat;
  if (manifest.vouched) json["vouched"] = *manifest.vouched;
  if (manifest.late != LateStart{}) json["late_start"] = manifest.late;
  if (manifest.contents != Contents::everything)
    json["only"] = manifest.contents == Contents::input ? "input" : "outputs";
  return json.dump(1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Manifest parse_manifest(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    refuse_oddities(json);
    if (json.at("format") != kFormat && json.at("format") != kPackedFormat) {
      throw BadInput(
          fmt::format("the archive has format {}, and this tidelock reads {} and {}; use the one that wrote it",
                      json.at("format").dump(), kFormat, kPackedFormat));
    }
    auto manifest = json.get<Manifest>();
    if (json.contains("vouched")) manifest.vouched = json.at("vouched").get<std::vector<std::string>>();
    manifest.has_packed_pieces = json.at("format") == kPackedFormat;
    manifest.late = json.value("late_start", LateStart{});
    if (json.contains("only")) {
      demand(json.at("only") == "input" || json.at("only") == "outputs", "it has only something unknown");
      manifest.contents = json.at("only") == "input" ? Contents::input : Contents::outputs;
    }
    check(manifest);
    return manifest;
  } catch (const Json::exception& error) {
    throw BadInput(fmt::format("{} makes no sense: {}", kManifestPath, error.what()));
  }
}

}  // namespace tidelock::archive
