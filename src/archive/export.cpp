#include "archive/export.hpp"

#include <fmt/format.h>

#include "archive/series.hpp"
#include "core/checksum.hpp"

namespace tidelock::archive {
namespace {

std::string frames_path(const LogLayout& log) { return log.is_feed ? input_path(log.name) : output_path(log.name); }

Series sums_of(Series frames) {
  frames.record_bytes = kSumBytes;
  frames.stored = true;
  return frames;
}

std::string code_path(const Plugin& plugin) { return "code/" + plugin.sha256 + ".so"; }

}  // namespace

Written write_piece(SavedObservation& observation, Files& files, const Piece& piece) {
  const LogLayout& log = observation.plan().logs.at(piece.log);
  PieceWriter frames(files, frames_path(log), piece.series, piece.index);
  std::optional<PieceWriter> sums;
  if (!log.is_feed) sums.emplace(files, output_sums_path(log.name), sums_of(piece.series), piece.index);
  observation.read(piece.log, piece.rounds(), [&](Round, ByteView frame) {
    frames.append(frame);
    if (!sums) return;
    const std::uint32_t sum = checksum(frame);
    sums->append(std::as_bytes(std::span(&sum, 1)));
  });
  return {frames.finish(), sums ? sums->finish() : ""};
}

bool has_piece(const Files& files, const Plan& run, const Piece& piece) {
  const auto has = [&](const std::string& series_path, const Series& series) {
    const std::string path = piece_path(series_path, piece.rounds().first);
    return files.size(hashes_path(path)) == series.blocks_in(piece.index) * kHashLineBytes &&
           (!series.stored || files.size(path) == piece.rounds().count() * series.record_bytes);
  };
  const LogLayout& log = run.logs.at(piece.log);
  return has(frames_path(log), piece.series) && (log.is_feed || has(output_sums_path(log.name), sums_of(piece.series)));
}

Archive assemble(const SavedObservation& observation, Files& files, const ExportPlan& plan,
                 const std::vector<Written>& written) {
  const Graph& graph = observation.graph();
  Manifest manifest{observation.plan().name, fmt::format("{:016x}", plan.run), plan.end};
  for (const Plugin& family : graph.built_in) manifest.built_in[family.name] = code_path(family);
  for (const Plugin& plugin : graph.plugins) manifest.plugins[plugin.name] = code_path(plugin);
  Archive archive(files, manifest);
  for (const Plugin& family : graph.built_in) archive.add(code_path(family), family.code);
  for (const Plugin& plugin : graph.plugins) archive.add(code_path(plugin), plugin.code);
  archive.add(kSignedGraphPath, Buffer(graph.text));
  files.write(kGraphPath, Buffer(graph.text));

  archive.add(plan.start);
  if (!plan.start.file.empty()) archive.add(plan.start.file, plan.start_file);

  std::vector<std::vector<std::string>> frames(plan.logs.size());
  std::vector<std::vector<std::string>> sums(plan.logs.size());
  auto next = written.begin();
  for (const Piece& piece : plan.pieces()) {
    frames[piece.log].push_back(next->frames);
    sums[piece.log].push_back(next++->sums);
  }
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    archive.add(frames_path(observation.plan().logs[log]), plan.logs[log], frames[log]);
    if (!graph.is_feed(log)) archive.add(output_sums_path(graph.log(log).name), sums_of(plan.logs[log]), sums[log]);
  }
  return archive;
}

}  // namespace tidelock::archive
