#include "log/range_reader.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kUsualPieces = 4;
constexpr std::size_t kClientsBytes = 16 * kLogBatchBytes;  // On their way, if that takes more pieces.
}  // namespace

void RangeReader::read(Rounds wanted, std::function<void(Frames)> done) {
  TL_ASSERT(!busy() && (pieces_.empty() || wanted.first == wanted_.first));
  wanted_ = wanted;
  start_pieces();
  done_ = std::move(done);
  if (pieces_.empty()) return read_plainly();
  access_.loop.post(life_.guard([this] { hand_over(); }));
}

void RangeReader::read_plainly() {
  if (!is_decoding_) idle_.clear();
  reader_.read(wanted_, [this](const Frames& frames) {
    is_decoding_ = reader_.has_decoded();
    std::exchange(done_, nullptr)(frames);
  });
}

// A machine does this for a feed only while it comes from shards, since a head lets go of what is before the furthest
// round that one has asked for. And one that reads many logs has enough on its way already.
std::size_t RangeReader::most_pieces() const {
  const Directory& directory = access_.directory;
  const LogLayout& layout = directory.logs[log_];
  if (reader_.obstacle(wanted_.first)) return 0;
  if (access_.self == kNoMachine) {
    const Round piece = Gatherer::most_rounds(layout, layout.segment_of(wanted_.first).code);
    return std::max(kUsualPieces, kClientsBytes / std::max(kLogBatchBytes, piece * layout.frame_bytes));
  }
  if (layout.is_feed && !is_decoding_) return 0;
  const std::size_t logs = std::ranges::count(directory.logs, layout.is_feed, &LogLayout::is_feed);
  const std::size_t share = kUsualPieces * directory.machines.size() / logs;
  return share < 2 ? 0 : std::min(share, kUsualPieces);
}

void RangeReader::start_pieces() {
  const LogLayout& layout = access_.directory.logs[log_];
  reader_.note_committed(layout.tail.first);
  for (const std::size_t most = most_pieces(); pieces_.size() < most;) {
    const Round first = pieces_.empty() ? wanted_.first : pieces_.back().unread.end;
    const Rounds ahead{first, std::min(wanted_.end, reader_.committed())};
    if (ahead.empty() || reader_.obstacle(first) || (pieces_.empty() && !reader_.is_much(ahead))) return;
    if (idle_.empty()) {
      LogAccess access = access_;
      access.prefers_another_holder = pieces_.size() % 2 == 1;
      idle_.emplace_back(access, log_);
    }
    pieces_.splice(pieces_.end(), idle_, idle_.begin());
    Piece& piece = pieces_.back();
    piece.unread = ahead.within({0, first + Gatherer::most_rounds(layout, layout.segment_of(first).code)});
    piece.reader.note_committed(piece.unread.end);
    fetch(piece);
  }
}

void RangeReader::fetch(Piece& piece) {
  piece.reader.read(piece.unread, [this, &piece](const Frames& frames) {
    if (!frames.records.empty()) {
      is_decoding_ = piece.reader.has_decoded();
      piece.unread.first = piece.frames.emplace_back(frames).end();
      if (!piece.unread.empty()) fetch(piece);
    }
    access_.loop.post(life_.guard([this] { hand_over(); }));
  });
}

void RangeReader::hand_over() {
  if (!done_ || pieces_.empty()) return;
  Piece& piece = pieces_.front();
  if (piece.frames.empty()) {
    if (piece.reader.busy()) return;
    pieces_.clear();  // It has met an obstacle, which may have gone since.
    return read_plainly();
  }
  Frames& front = piece.frames.front();
  const Frames frames{front.first, front.format, front.format.slice(front.records, 0, wanted_.count())};
  front = {frames.end(), front.format, front.records.slice(frames.records.size())};
  if (front.records.empty()) piece.frames.pop_front();
  if (piece.frames.empty() && piece.unread.empty()) idle_.splice(idle_.end(), pieces_, pieces_.begin());
  wanted_.first = frames.end();
  start_pieces();
  std::exchange(done_, nullptr)(frames);
}

}  // namespace tidelock
