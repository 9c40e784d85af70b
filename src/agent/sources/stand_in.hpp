// Flags a silent antenna that has no receiver to say so: one that `feed` or a command supplies, or whose volunteers
// have been awaited in vain. It runs at the feed's head, in the place of the collector's Silence.
//
// A feed that stands still proves nothing, since the cluster may be the cause. So only that time counts in which this
// head could take rounds and is sent none, while half the array is heard and has gone on without it.
#pragma once

#include <deque>

#include "log/head.hpp"
#include "log/reader.hpp"
#include "log/writer.hpp"

namespace tidelock {

class StandIn {
 public:
  // The flags go up to where the array was so long before. That leaves an antenna that returns both the time and the
  // room to get in front, and a sender that holds frames back the time to give them up.
  static constexpr Duration kTrail = 2s;

  // By the coordinator's word; see coordinator/feeds/silences.hpp.
  struct Array {
    Round round = 0;
    Time heard_at = -kNever;
    bool awaits_feed = false;  // Its source is catching up, or the cluster holds it back.
  };

  StandIn(LogAccess access, LogId feed, Duration limit, double rate)
      : access_(access), feed_(feed), limit_(limit), rate_(rate), reader_(access, feed) {}

  void note_array(const Array& array) { array_ = array; }
  void look(const Head* head);  // Several times a second. Null while the feed is closed.
  bool has_given_up() const { return has_given_up_; }

 private:
  const LogLayout& layout() const { return access_.directory.logs[feed_]; }
  void look_for_old_flags(Round round);
  void begin_flags();
  void go_on_flagging();
  void push();

  LogAccess access_;
  LogId feed_;
  Duration limit_;
  double rate_;
  Array array_;
  std::optional<Round> end_;  // Of the log, at the last look.
  Time looked_at_{};
  Time silent_since_{};
  bool has_given_up_ = false;  // Nothing has come since the antenna was found silent.
  LogReader reader_;

  // While it flags.
  std::optional<LogWriter> writer_;
  bool is_refused_ = false;
  std::deque<std::pair<Time, Round>> trail_;  // The array's rounds, oldest first.
  Round flags_end_ = 0;
};

}  // namespace tidelock
