#include "archive/archived_log.hpp"

#include <fmt/format.h>

#include "core/checksum.hpp"

namespace tidelock::archive {
namespace {

LogId find_log(const Manifest& manifest, const Graph& graph, const std::string& name, bool is_feed) {
  if (manifest.contents == (is_feed ? Contents::outputs : Contents::input))
    throw BadInput(is_feed ? "the archive has only outputs" : "the archive has only input, which --feed reads");
  for (LogId log = 0; log < graph.log_count(); ++log) {
    if (graph.is_feed(log) == is_feed && graph.log(log).name == name) return log;
  }
  throw BadInput(fmt::format("the archive has no {} named {}", is_feed ? "feed" : "output", name));
}

}  // namespace

ArchivedLog::ArchivedLog(const Archive& archive, const Graph& graph, const std::string& name, bool is_feed,
                         RerunFrom rerun_from)
    : archive_(archive),
      graph_(graph),
      log_(find_log(archive.manifest(), graph, name, is_feed)),
      rerun_from_(std::move(rerun_from)),
      reader_(archive, is_feed ? input_path(name) : output_path(name), graph.log(log_).frame_bytes) {
  if (!reader_.series().stored && (is_feed || archive.manifest().checkpoints.empty())) damaged(name, "has no frames");
}

Rounds ArchivedLog::choose(std::optional<Round> from, std::optional<Round> to) const {
  const Rounds wanted{from.value_or(rounds().first), to.value_or(rounds().end)};
  if (wanted.first >= rounds().first && wanted.first <= wanted.end && wanted.end <= rounds().end) return wanted;
  throw BadInput(fmt::format("the archive has {} only from round {} up to {}", graph_.log(log_).name, rounds().first,
                             rounds().end));
}

ByteView ArchivedLog::at(Round round) {
  const Series& series = reader_.series();
  if (series.stored) return reader_.at(round);
  if (!held_.contains(round)) compute(series.block_around(round));
  return ByteView(block_).subspan((round - held_.first) * series.record_bytes, series.record_bytes);
}

void ArchivedLog::compute(Rounds block) {
  const std::string hash(reader_.hash_around(block.first));
  const Manifest& manifest = archive_.manifest();
  if (!rerun_ || block.first != held_.end) {
    const Round first = std::max(block.first, manifest.checkpoints[0].round());
    rerun_.emplace(
        rerun_from_(first < manifest.rounds ? checkpoint_before(manifest, graph_, first) : manifest.checkpoints[0],
                    manifest.rounds));
    stepped_ = {};
  }
  held_ = {};
  block_.clear();
  for (Round round = block.first; round < block.end; ++round) {
    while (round >= stepped_.end && !rerun_->rounds().empty()) stepped_ = rerun_->step();
    if (!stepped_.contains(round) || !rerun_->rounds_of(graph_.log(log_).node).contains(round))
      damaged(graph_.log(log_).name, fmt::format("cannot be computed for round {}", round));
    const ByteView frame = rerun_->output(log_ - static_cast<LogId>(graph_.feeds.size()), round);
    block_.insert(block_.end(), frame.begin(), frame.end());
  }
  if (sha256(block_) != hash) {
    rerun_.reset();
    throw Failure(
        fmt::format("output {} comes out otherwise than it was saved, within rounds {} to {}; see `tidelock audit`",
                    graph_.log(log_).name, block.first, block.end - 1));
  }
  held_ = block;
}

}  // namespace tidelock::archive
