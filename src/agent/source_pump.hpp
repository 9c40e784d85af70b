// Appends what a source prints to its feed. A pipe can wait, so it is read only as fast as an antenna would send.
#pragma once

#include "cluster/plan.hpp"
#include "log/frame_joiner.hpp"
#include "log/writer.hpp"
#include "node/host.hpp"

namespace tidelock {

// By the coordinator's word, since this machine's wall clock may be wrong.
using ScheduleAge = std::function<Duration()>;

class SourcePump {
 public:
  // The process prints from `known.first` on, and the log has the rounds up to `known.end` already.
  SourcePump(LogAccess access, const Plan& plan, const ScheduleAge& schedule_age, LogId feed, SourceProcess& process,
             std::uint64_t token, Rounds known);
  ~SourcePump() { process_.want(0); }
  SourcePump(const SourcePump&) = delete;

  bool is_settled() const { return !writer_ || writer_->settled(); }
  bool is_refused() const { return is_refused_; }

 private:
  void take(Buffer piece);
  void open();
  void ask_for_more();

  LogAccess access_;
  const Plan& plan_;
  const ScheduleAge& schedule_age_;
  LogId feed_;
  SourceProcess& process_;
  std::uint64_t token_;
  Round first_;
  std::uint64_t bytes_to_skip_;
  Round read_;
  FrameJoiner frames_;
  bool is_refused_ = false;
  // Once it has printed something, which a source that is a client never does.
  std::optional<LogWriter> writer_;
  std::optional<Ticker> ticker_;
};

}  // namespace tidelock
