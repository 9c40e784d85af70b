// Appends what a source prints to its feed. A pipe can wait, so it is read only as fast as an antenna would send.
#pragma once

#include "cluster/plan.hpp"
#include "log/frame_joiner.hpp"
#include "log/reader.hpp"
#include "log/writer.hpp"
#include "node/host.hpp"

namespace tidelock {

// By the coordinator's word, since this machine's wall clock may be wrong.
using ScheduleAge = std::function<Duration()>;

class SourcePump {
 public:
  // The process prints from `known.first` on, and the log has the rounds up to `known.end` already. Those are
  // compared, so that one recording does not go on where another left off.
  SourcePump(LogAccess access, const Plan& plan, const ScheduleAge& schedule_age, LogId feed, SourceProcess& process,
             std::uint64_t token, Rounds known);
  ~SourcePump() { process_.want(0); }
  SourcePump(const SourcePump&) = delete;

  bool is_settled() const { return !writer_ || (writer_->settled() && unchecked_.empty()); }
  bool has_taken_any() const { return writer_.has_value(); }
  const std::string& failure() const { return failure_; }  // Why no more is taken from it, if that is so.

 private:
  void take(Buffer piece);
  void check();
  void skip_ahead();
  void open();
  void ask_for_more();

  LogAccess access_;
  const Plan& plan_;
  const ScheduleAge& schedule_age_;
  LogId feed_;
  SourceProcess& process_;
  std::uint64_t token_;
  Round first_;
  Round next_known_;  // That it is to print.
  std::uint64_t bytes_to_skip_ = 0;
  Buffer unchecked_;  // The frames from `next_known_` on.
  LogReader reader_;
  Round read_;
  FrameJoiner frames_;
  std::string failure_;
  // Once it has printed something, which a source that is a client never does.
  std::optional<LogWriter> writer_;
  std::optional<Ticker> ticker_;
};

}  // namespace tidelock
