#include "archive/export.hpp"

#include <fmt/format.h>

#include <numeric>

#include "archive/records.hpp"
#include "archive/series.hpp"
#include "checkpoint/stretch_record.hpp"
#include "core/checksum.hpp"

namespace tidelock::archive {
namespace {

std::string frames_path(const LogLayout& log) { return log.is_feed ? input_path(log.name) : output_path(log.name); }

Series sums_of(Series frames, std::size_t record_bytes = kSumBytes) {
  frames.record_bytes = record_bytes;
  frames.stored = true;
  return frames;
}

// A span may begin or end inside a block of an output, whose hash is then of no use.
bool needs_digests(const LogLayout& log, const Series& frames) { return !log.is_feed && frames.block_rounds > 1; }

std::string code_path(const Plugin& plugin) { return "code/" + plugin.sha256 + ".so"; }

// Whatever can be found: an archive that lacks some proves just as much.
Records write_stretch(SavedObservation& observation, Files& files, StretchId id, Rounds archived) {
  const Graph& graph = observation.graph();
  const CutShape shape = cut_shape(graph);
  const Round cut = id * observation.plan().stride;
  const bool is_last = cut + shape.depth() >= archived.end;
  std::vector<NodeId> missing(graph.nodes.size());
  std::iota(missing.begin(), missing.end(), 0);
  std::vector<NodeFingerprints> fingerprints;
  std::vector<Snapshot> snapshots;
  const auto fetch = [&](StretchId stretch) {
    for (const Snapshot& found : observation.snapshots(record_key(stretch), missing)) {
      const StretchRecord record = open_record(found);
      fingerprints.push_back({found.node, record.rounds.first, record.fingerprints});
      snapshots.push_back({cut, found.node, checksum(record.snapshot.view()), record.snapshot});
      std::erase(missing, found.node);
    }
  };
  fetch(id);
  if (is_last && observation.plan().ended()) fetch(unfinished_stretch(observation.plan().generation));

  Records records;
  write_fingerprints(files, std::move(fingerprints), records);
  if (missing.empty() && !is_last && cut > archived.first)
    write_checkpoint(files, std::vector(shape.parts, cut), std::move(snapshots), records);
  return records;
}

}  // namespace

Written write_piece(SavedObservation& observation, Files& files, const Piece& piece) {
  if (!piece.log) return {.records = write_stretch(observation, files, piece.index, piece.series.rounds())};
  const LogLayout log = observation.plan().logs.at(*piece.log);
  PieceWriter frames(files, frames_path(log), piece.series, piece.index, log.is_feed);
  std::optional<PieceWriter> sums;
  if (!log.is_feed) sums.emplace(files, output_sums_path(log.name), sums_of(piece.series), piece.index);
  std::optional<PieceWriter> digests;
  if (needs_digests(log, piece.series))
    digests.emplace(files, output_digests_path(log.name), sums_of(piece.series, kDigestBytes), piece.index);
  observation.read(*piece.log, piece.rounds(), [&](Round, ByteView frame) {
    frames.append(frame);
    if (digests) digests->append(digest_of(frame));
    if (!sums) return;
    const std::uint32_t sum = checksum(frame);
    sums->append(std::as_bytes(std::span(&sum, 1)));
  });
  return {frames.finish(), sums ? sums->finish() : "", {}, digests ? digests->finish() : ""};
}

bool has_records(const Files& files, const Records& records) {
  return std::ranges::all_of(records.files, [&](const auto& file) {
    const auto& [path, entry] = file;
    return files.size(path) == entry.bytes && sha256(files.read(path, 0, entry.bytes).view()) == entry.sha256;
  });
}

bool has_piece(const Files& files, const Plan& run, const Piece& piece, const Written& written) {
  if (!piece.log) return has_records(files, written.records);
  const LogLayout& log = run.logs.at(*piece.log);
  return is_sound(files, frames_path(log), piece.series, piece.index, written.frames) &&
         (log.is_feed ||
          is_sound(files, output_sums_path(log.name), sums_of(piece.series), piece.index, written.sums)) &&
         (!needs_digests(log, piece.series) ||
          is_sound(files, output_digests_path(log.name), sums_of(piece.series, kDigestBytes), piece.index,
                   written.digests));
}

void rewrite_start(SavedObservation& observation, Files& files, const ExportPlan& plan) {
  const CutShape shape = cut_shape(observation.graph());
  const std::vector<Round>& cuts = plan.start().cuts;
  std::vector<Snapshot> snapshots;
  for (PartId part = 0; part < shape.parts; ++part) {
    if (cuts[part] > 0)
      std::ranges::move(observation.snapshots(cuts[part], shape.nodes_of(part)), std::back_inserter(snapshots));
  }
  Records again;
  write_checkpoint(files, cuts, std::move(snapshots), again);
  if (has_records(files, plan.first)) return;
  throw Failure(
      fmt::format("{} is damaged, and the machines that are up no longer have that checkpoint; export to a new folder",
                  plan.start().file));
}

Archive assemble(const SavedObservation& observation, Files& files, const ExportPlan& plan,
                 const std::map<std::size_t, Written>& written) {
  const Graph& graph = observation.graph();
  const Plan& run = observation.plan();
  Manifest manifest{run.name, fmt::format("{:016x}", plan.run), plan.end, run.stride};
  // A guest's stages all run at a checkpoint, but may not have settled by then.
  const LateStart late = run.options.late_start();
  manifest.late = plan.start().file.empty() ? late : LateStart{.from = late.from};
  manifest.contents = plan.contents;
  if (plan.contents != Contents::everything) manifest.late = {};
  if (run.has_had_one_schedule() && run.options.clock.rate > 0) {
    manifest.origin_unix_ns = std::max<std::int64_t>(run.origin_unix_ns, 0);
    manifest.rate = fmt::format("{}", run.options.clock.rate);
  }
  for (const Plugin& family : graph.built_in) manifest.built_in[family.name] = code_path(family);
  for (const Plugin& plugin : graph.plugins) manifest.plugins[plugin.name] = code_path(plugin);
  Archive archive(files, manifest);
  for (const Plugin& family : graph.built_in) archive.add(code_path(family), family.code);
  for (const Plugin& plugin : graph.plugins) archive.add(code_path(plugin), plugin.code);
  archive.add(kSignedGraphPath, Buffer(graph.text));
  files.write(kGraphPath, Buffer(graph.text));

  if (plan.contents == Contents::everything) archive.add(plan.first);
  std::vector<std::vector<std::string>> frames(plan.logs.size());
  std::vector<std::vector<std::string>> sums(plan.logs.size());
  std::vector<std::vector<std::string>> digests(plan.logs.size());
  std::size_t index = 0;
  for (const Piece& piece : plan.pieces()) {
    const Written& done = written.at(index++);
    archive.add(done.records);
    if (!piece.log) continue;
    frames[*piece.log].push_back(done.frames);
    sums[*piece.log].push_back(done.sums);
    digests[*piece.log].push_back(done.digests);
  }
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    if (plan.contents == (graph.is_feed(log) ? Contents::outputs : Contents::input)) continue;
    archive.add(frames_path(observation.plan().logs[log]), plan.logs[log], frames[log]);
    if (!graph.is_feed(log)) archive.add(output_sums_path(graph.log(log).name), sums_of(plan.logs[log]), sums[log]);
    if (needs_digests(run.logs[log], plan.logs[log]))
      archive.add(output_digests_path(graph.log(log).name), sums_of(plan.logs[log], kDigestBytes), digests[log]);
  }
  return archive;
}

}  // namespace tidelock::archive
