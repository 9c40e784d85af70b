// Judges whether a source that began before round 0 will ever come to the end of its log.
//
// A recording that begins early is worth waiting for, however fast it is read. A live stream whose date is too early
// looks the same, unless its clock is stuck, so that its stamps go back, or no recording can exist yet. But whatever
// keeps to real time half a day behind is of no use to this night.
#pragma once

#include <deque>
#include <optional>

#include "core/types.hpp"

namespace tidelock {

class SourcePace {
 public:
  void note(std::int64_t round, Time now);
  // `rate` is the rounds that are sampled each second, or 0 if that is not known.
  // A run `is_live` once its round 0 has been sampled, if it was submitted by then.
  bool stays_behind(Round log_end, double rate, bool is_live = false) const;

 private:
  struct Mark {
    std::int64_t round = 0;
    Time time{};
  };

  bool keeps_time(double rate) const;

  std::optional<Mark> first_;
  std::deque<Mark> recent_;
};

}  // namespace tidelock
