// Reads a log in order. While much is known to be committed ahead of it, several pieces are on their way at once, so
// that disks, networks and processors all work together.
#pragma once

#include <deque>
#include <list>

#include "log/reader.hpp"

namespace tidelock {

class RangeReader {
 public:
  RangeReader(LogAccess access, LogId log) : access_(access), log_(log), reader_(access, log) {}

  // All as in LogReader. Each read must begin where the last one's frames ended.
  bool busy() const { return done_ != nullptr; }
  void read(Rounds wanted, std::function<void(Frames)> done);
  void note_committed(Round end) { reader_.note_committed(end); }
  bool is_behind(Round round) const { return reader_.is_behind(round); }
  std::optional<std::string> obstacle(Round round) const { return reader_.obstacle(round); }

 private:
  struct Piece {
    Piece(LogAccess access, LogId log) : reader(access, log) {}
    LogReader reader;
    Rounds unread;
    std::deque<Frames> frames;
  };

  std::size_t most_pieces() const;
  void read_plainly();
  void start_pieces();
  void fetch(Piece& piece);
  void hand_over();

  LogAccess access_;
  LogId log_;
  LogReader reader_;          // For all that is not read ahead.
  std::list<Piece> pieces_;   // In order, with no gap.
  std::list<Piece> idle_;     // They keep their connections until it has caught up.
  bool is_decoding_ = false;  // The last frames came from shards.
  Rounds wanted_;
  std::function<void(Frames)> done_;
  Lifetime life_;
};

}  // namespace tidelock
