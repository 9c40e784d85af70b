// Judges how far an antenna is to be flagged while all its receivers say that it is silent.
//
// Flags begin only once the rest of the array has gone on without it, so nothing is flagged before the array has begun,
// or when all of it stops. They trail the array by as much as the antenna was late, and a little more, so that it finds
// its rounds open when it returns. A stream that comes in bursts is given longer than its pauses.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "core/types.hpp"

namespace tidelock {

class Silence {
 public:
  // `limit` is for how long it may hold the graph up, or 0 for ever. A stream that has never been heard may only be
  // late, and is given `longest`, which is also the most that any is given for its pauses.
  Silence(Duration limit, Duration longest, double rate) : limit_(limit), longest_(longest), rate_(rate) {}

  void note_flagged_before() { is_flagging_ = is_known_ = true; }  // By an earlier head.
  void note_broken() { silent_since_ = kNever; }                   // By any sample.
  void note_heard(Round first, Round end, Time now);
  // Half of the antennas that are not being flagged have logged so much. At `is_last` they will log no more.
  void note_array(Round round, bool is_last, Time now);
  // The round up to which to flag, given the first that has not been sent.
  Round flag_end(Duration silent_for, Round next, Time now);
  bool is_flagging() const { return is_flagging_; }

 private:
  // Of the time of arrival less the time of sampling, in seconds.
  struct Lags {
    double least = 1e18;
    double most = -1e18;
  };

  Duration time_of(Round rounds) const { return from_seconds(static_cast<double>(rounds) / rate_); }
  Duration longest_pause() const;
  Round array_at(Time time) const;
  bool is_left_behind(Round next, Duration lead, Time now) const;

  Duration limit_;
  Duration longest_;
  double rate_;
  std::array<Lags, 2> lags_;  // In this period, and the one before.
  std::optional<Time> first_heard_at_;
  Time period_began_at_{};
  Time silent_since_ = kNever;
  Duration lateness_{};                       // Behind the array, when it was last heard.
  std::deque<std::pair<Time, Round>> array_;  // Oldest first.
  bool is_array_done_ = false;
  bool is_known_ = false;
  bool is_flagging_ = false;
};

}  // namespace tidelock
