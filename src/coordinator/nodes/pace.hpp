// How fast a run is going, against its schedule and against what it has shown that it can do.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "core/types.hpp"

namespace tidelock {

class Pace {
 public:
  enum class State : std::uint8_t {
    unknown,      // It has only just started, or been rewound.
    on_schedule,  // Or gaining on it.
    flat_out,     // It has no schedule, and goes about as fast as it ever has.
    too_slow,     // For its schedule, but no more so than it has been.
    slowed,
  };

  // `scheduled_rate` is 0 for none.
  explicit Pace(double scheduled_rate) : scheduled_rate_(scheduled_rate) {}

  // `round` is that of the last node, or nothing while some node has not started. It is up to `report_period` old.
  void note(Time now, std::optional<Round> round, Duration report_period);

  State state() const { return state_; }
  bool is_scheduled() const { return scheduled_rate_ > 0; }
  double scheduled_rate() const { return scheduled_rate_; }
  double rate() const { return rate_; }
  double usual_rate() const { return usual_rate_; }
  // Its schedule's, or with none, the least at which it does not count as slowed.
  double due_rate() const;
  // Whether it has just got worse, and not merely from a rewind in a run that was already struggling.
  bool is_newly_troubled() const;
  // The share of each second that it is losing for good, or 0 if it keeps up or gains. A run that is only a little too
  // slow still counts as on schedule, and takes a few seconds to show here.
  double shortfall() const { return shortfall_; }
  // For how long it has not kept to a schedule.
  Duration behind_for() const { return noted_at_ - std::max(on_schedule_at_, unknown_at_); }

 private:
  std::optional<double> rate_over(Duration window) const;
  State judge() const;
  double find_shortfall(Duration window) const;

  double scheduled_rate_;
  std::deque<std::pair<Time, Round>> samples_;
  State state_ = State::unknown;
  double rate_ = 0;
  double shortfall_ = 0;
  double usual_rate_ = 0;  // The best that it has kept up lately, but no more than its schedule.
  Time noted_at_{};
  Time on_schedule_at_ = -kNever;
  Time unknown_at_{};
};

}  // namespace tidelock
