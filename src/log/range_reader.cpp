#include "log/range_reader.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kMostPieces = 4;
}  // namespace

void RangeReader::read(Rounds wanted, std::function<void(Frames)> done) {
  TL_ASSERT(!busy() && (pieces_.empty() || wanted.first == wanted_.first));
  wanted_ = wanted;
  start_pieces();
  if (pieces_.empty()) return reader_.read(wanted, std::move(done));
  done_ = std::move(done);
  access_.loop.post(life_.guard([this] { hand_over(); }));
}

void RangeReader::start_pieces() {
  const LogLayout& layout = access_.directory.logs[log_];
  reader_.note_committed(layout.tail.first);
  while (pieces_.size() < kMostPieces) {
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
      piece.unread.first = piece.frames.emplace_back(frames).end();
      if (!piece.unread.empty()) fetch(piece);
    }
    access_.loop.post(life_.guard([this] { hand_over(); }));
  });
}

void RangeReader::hand_over() {
  if (!done_) return;
  Piece& piece = pieces_.front();
  if (piece.frames.empty()) {
    if (piece.reader.busy()) return;
    pieces_.clear();  // It has met an obstacle, which may have gone since.
    return reader_.read(wanted_, std::exchange(done_, nullptr));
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
