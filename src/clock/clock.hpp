// A node's own clock. It says how many rounds are due. Credits keep the links within their bounds whatever the clock
// does, so a bad rate can cost time and nothing else.
//
// A node whose inputs fill up is too slow, and one whose outputs fill up is too fast: that is bittide's law. But it
// holds a fast node back only by leaving its links off centre, and along a chain those offsets add up until a link is
// full. So every clock starts from the same rate, and the links have only the noise to correct. That rate is the
// schedule's, as late as the feeds make it, or just under the slowest capacity heard of if that is less.
//
// Steering needs several ticks for each linkful of frames, and every tick is a wake-up. Where those would cost more
// than they give, the clock coasts, and says why: it follows the schedule alone, in the largest steps that the links
// allow, as under greedy pacing.
#pragma once

#include "clock/capacity_estimate.hpp"
#include "clock/gauge.hpp"
#include "clock/leeway.hpp"
#include "clock/settings.hpp"
#include "clock/steering.hpp"

namespace tidelock {

// What is fixed about a node's surroundings.
struct ClockSite {
  double slack = 0;      // The fewest frames that any of its links can gain or lose from half full.
  Round least_lead = 0;  // The least that any of its links lets one end lead the other: `delay`, or `bound - delay`.
  double nodes_per_core = 0;
  Round replays_to = 0;  // The others wait for it until then, so it does not keep to their rate.
  Round lead = 0;        // Over the schedule.
  Round least_rest = 0;  // The fewest frames that any of its links rests with, or has room for then.
};

struct ClockReading {
  Time now{};
  Time schedule_origin{};  // When round 0 was due.
  Round round = 0;
  Round possible = 0;  // The links allow the rounds below this one.
  LinkReading links;
  Duration feed_lag{};  // See FeedLag.
};

struct Tick {
  Round due = 0;  // Rounds below this one may run.
  Time next{};    // When to look again, once they have.
};

class Clock {
 public:
  Clock(ClockSettings settings, ClockSite site, Round round, Time now);

  Tick tick(const ClockReading& reading);
  void note_work(Round rounds, Duration took) { capacity_.note(rounds, took); }

  const Floor& floor() const { return floor_; }
  double capacity() const { return capacity_.rounds_per_s(); }
  Steering steering() const { return steering_; }
  // The most rounds to run before looking at the links again, and before telling the neighbours.
  Round rounds_per_tick() const;
  Round rounds_per_turn() const;

 private:
  double scheduled_at(const ClockReading& reading) const;
  Time time_of(double round, const ClockReading& reading) const;
  bool coasting() const { return !steers(steering_); }
  double choose_step(double rate, double slack) const;
  Steering why_no_step_fits(double rate, double slack) const;
  void update_floor(const LinkReading& links, Duration elapsed);
  Tick coast(const ClockReading& reading, Steering why);

  ClockSettings settings_;
  ClockSite site_;
  Duration longest_tick_;
  Round coasting_step_;
  Steering steering_ = Steering::starting;
  CapacityEstimate capacity_;
  Beacon least_claim_;
  Floor floor_;
  Leeway leeway_;
  double phase_;     // Rounds that have come due, with their fraction.
  double rate_ = 0;  // In rounds per second.
  double step_ = 1;  // Rounds in a tick.
  Time last_tick_;
};

}  // namespace tidelock
