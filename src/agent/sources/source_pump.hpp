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
  // The process prints from `known.first` on, and the log has the rounds up to `known.end` already. Those are compared,
  // so that one recording does not go on where another left off. So are any that others log meanwhile, up to
  // `committed`. Rounds that the log has as flags are passed over.
  SourcePump(LogAccess access, const Plan& plan, const ScheduleAge& schedule_age, LogId feed, SourceProcess& process,
             std::uint64_t token, Rounds known, std::function<Round()> committed);
  ~SourcePump() { process_.want(0); }
  SourcePump(const SourcePump&) = delete;

  bool is_settled() const { return waiting_.empty() && !is_refused_ && (!writer_ || writer_->settled()); }
  bool has_taken_any() const { return ticker_.has_value(); }
  bool has_added_any() const { return has_added_; }
  Round next() const { return next_; }
  bool is_catching_up() const;                             // It is printing, but only rounds that the log has.
  const std::string& failure() const { return failure_; }  // Why no more is taken from it, if that is so.

 private:
  void take(Buffer piece);
  void advance();
  void compare(const Frames& logged);
  void pass_over(Round count);
  void open();
  void go_back(const Refused& refused);
  void ask_for_more();
  std::size_t frame_bytes() const { return plan_.logs[feed_].frame_bytes; }

  LogAccess access_;
  const Plan& plan_;
  const ScheduleAge& schedule_age_;
  LogId feed_;
  SourceProcess& process_;
  std::uint64_t token_;
  std::function<Round()> committed_;
  Round known_end_;
  Round next_;                  // That is neither compared nor sent.
  std::deque<Buffer> waiting_;  // The frames from there on,
  std::deque<Buffer> sent_;     // and those before, until they are acknowledged,
  Round first_sent_ = 0;        // from this round on.
  LogReader reader_;
  Round read_;
  FrameJoiner frames_;
  Time passed_at_ = -kNever;
  bool has_added_ = false;
  bool is_refused_ = false;
  std::string failure_;
  // Once it has printed something, which a source that is a client never does.
  std::optional<LogWriter> writer_;
  std::optional<Ticker> ticker_;
  Lifetime life_;
};

}  // namespace tidelock
