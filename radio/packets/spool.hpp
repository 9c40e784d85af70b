// Keeps on a disk the part of a backlog for which memory is short, and brings it back as the log gets there.
//
// It does nothing until half the hold is used. Then it writes all that waits, oldest first, so that a receiver which is
// started in this one's place finds it too. See journal/observatory/a-feed-that-waits.md.
#pragma once

#include "core/loop.hpp"
#include "radio/packets/sequencer.hpp"

namespace tidelock::radio {

// Callbacks run on the loop, never inside the call, and not after this has gone.
class SpoolFiles {
 public:
  virtual ~SpoolFiles() = default;
  virtual std::vector<std::string> list() = 0;
  // `done` is told why it was not written, if so.
  virtual void write(const std::string& name, Buffers bytes, std::uint64_t leaving_bytes,
                     std::function<void(std::string)> done) = 0;
  virtual void read(const std::string& name, std::function<void(Buffer)> done) = 0;  // As much as it can.
  virtual void remove(const std::string& name) = 0;
};

class Spool {
 public:
  // Puts into the backlog, which is new, what an earlier receiver left. `meaning` says how packets become the feed's
  // bytes. What was kept under another is left alone until the log has passed it, since either may be the mistake.
  Spool(SpoolFiles& files, Backlog& backlog, const SequencerOptions& options, const std::string& meaning);

  void tick(Time now);
  bool has_others() const { return !others_.empty(); }
  const std::string& trouble() const { return trouble_; }

 private:
  // One file.
  struct Piece {
    Rounds span;  // By bytes.
    std::uint64_t serial = 0;
    bool is_away = false;  // From memory.
    bool is_busy = false;
  };

  std::string name_of(const Piece& piece) const;
  Piece* find(const Piece& piece);
  Round needed_soon_end() const;
  void write(Time now);
  void note_written(const Piece& written, std::size_t stretches, const std::string& failure);
  void read(Piece& piece);

  SpoolFiles& files_;
  Backlog& backlog_;
  std::string prefix_;
  std::size_t piece_bytes_;
  std::size_t ahead_bytes_;  // Of the log, which are in memory too.
  std::deque<Piece> pieces_;
  std::multimap<Round, std::string> others_;  // By their ends.
  RoundSet failed_;                           // Bytes that are to be written again.
  std::uint64_t serial_ = 0;
  int writing_ = 0;
  Time tried_at_ = -kNever;
  bool has_failed_ = false;
  std::string trouble_;
  Lifetime life_;
};

}  // namespace tidelock::radio
