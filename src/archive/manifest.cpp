#include "archive/manifest.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/error.hpp"
#include "graph/graph.hpp"

namespace tidelock::archive {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FileEntry, bytes, sha256)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Series, first, end, record_bytes, block_rounds, stored)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Checkpoint, cuts, file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, name, run, rounds, stages, plugins, checkpoints, files, series)

namespace {

using Json = nlohmann::json;

void demand(bool holds, std::string_view what) {
  if (!holds) throw BadInput(fmt::format("{} makes no sense: {}", kManifestPath, what));
}

bool stays_inside(const std::string& path) {
  return !path.empty() && path[0] != '/' && path.find("..") == std::string::npos;
}

// The library would turn a fraction or a negative number into a round without a word.
bool refuse_oddities(int depth, Json::parse_event_t /*event*/, const Json& value) {
  demand(depth < 8, "it is nested too deeply");
  demand(!value.is_number() || value.is_number_unsigned(), "a number is not a count");
  return true;
}

void check(const Manifest& manifest) {
  demand(manifest.rounds < kForever && !manifest.checkpoints.empty(), "it has no start or no end");
  for (const auto& [path, entry] : manifest.files) demand(stays_inside(path), "a path leaves the folder");
  for (const Checkpoint& checkpoint : manifest.checkpoints) {
    demand(!checkpoint.cuts.empty() && checkpoint.round() <= manifest.rounds, "a checkpoint is beyond the end");
  }
  for (const auto& [path, series] : manifest.series) {
    demand(series.first <= series.end && series.end <= manifest.rounds, path + " is beyond the end");
    demand(series.record_bytes > 0 && series.block_rounds > 0 &&
               series.block_rounds <= kMaxFrameBytes / series.record_bytes,
           path + " has absurd blocks");
    const auto hashes = manifest.files.find(hashes_path(path));
    demand(hashes != manifest.files.end() && hashes->second.bytes / kHashLineBytes == series.blocks(),
           path + " lacks hashes");
  }
}

}  // namespace

std::string to_json(const Manifest& manifest) {
  Json json = manifest;
  json["format"] = kFormat;
  return json.dump(1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Manifest parse_manifest(std::string_view text) {
  try {
    const Json json = Json::parse(text, refuse_oddities);
    if (json.at("format") != kFormat) {
      throw BadInput(fmt::format("the archive has format {}, and this tidelock reads {}; use the one that wrote it",
                                 json.at("format").dump(), kFormat));
    }
    auto manifest = json.get<Manifest>();
    check(manifest);
    return manifest;
  } catch (const Json::exception& error) {
    throw BadInput(fmt::format("{} makes no sense: {}", kManifestPath, error.what()));
  }
}

}  // namespace tidelock::archive
