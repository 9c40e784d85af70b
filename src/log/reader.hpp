// Reads a log's committed frames from wherever they are, through any failure.
#pragma once

#include "log/gatherer.hpp"

namespace tidelock {

class LogReader {
 public:
  LogReader(LogAccess access, LogId log) : access_(access), log_(log), fetcher_(access), gatherer_(access, log) {}

  bool busy() const { return done_ != nullptr; }
  // Gives one or more frames from `wanted.first` on, however long that takes. It gives none only if that round has
  // been trimmed or lost; see obstacle().
  void read(Rounds wanted, std::function<void(Frames)> done);
  struct End {
    Round committed = 0;
    bool last = false;  // The log is idle, and will not grow unless it is opened again.
  };
  // Asks the head how much is committed. Gives nothing if there is no head just now, or the log is catching up.
  // While the head does not answer, every other question goes by way of another member.
  void ask_end(std::function<void(std::optional<End>)> done);
  // Lets it read that far even while the log has no head.
  void note_committed(Round end);
  Round committed() const { return committed_; }                                  // As far as it knows.
  bool has_decoded() const { return !has_followed_ && gatherer_.has_decoded(); }  // The last frames.
  // Whether they are much more than one batch.
  bool is_much(Rounds rounds) const { return rounds.count() > 8 * kLogBatchBytes / layout().frame_bytes; }
  bool is_behind(Round round) const { return is_much({round, committed_}); }

  // Why `round` can never be read, or nothing.
  std::optional<std::string> obstacle(Round round) const;

 private:
  const LogLayout& layout() const { return access_.directory.logs[log_]; }
  void attempt();

  LogAccess access_;
  LogId log_;
  Fetcher fetcher_;  // For what only the head can say.
  Gatherer gatherer_;
  Round committed_ = 0;
  bool has_followed_ = false;
  std::size_t unanswered_ = 0;  // Questions for the end, in a row.
  Rounds wanted_;
  std::function<void(Frames)> done_;
  Lifetime life_;
};

}  // namespace tidelock
