// A node's own clock. It says how many rounds are due, and a control loop sets its rate from how full the links are.
//
// A node whose inputs fill up is too slow, and one whose outputs fill up is too fast: that is bittide's law. It cannot
// speed up a node that is at its limit, so every clock also starts from just under the slowest capacity heard of.
// Credits keep the links within their bounds whatever the clock does, so a bad rate can cost time and nothing else.
#pragma once

#include "clock/beacon.hpp"
#include "clock/settings.hpp"

namespace tidelock {

struct ClockReading {
  Time now{};
  Round round = 0;
  Time schedule_origin{};  // When round 0 was due.
  double error = 0;        // Frames above half the bound on inputs and below it on outputs, averaged over the links.
  Beacon heard;
};

struct Tick {
  Round due = 0;  // Rounds below this one may run.
  Time next{};    // When to look again, once they have.
};

class Clock {
 public:
  // `slack` is the fewest frames that any of the node's links can gain or lose from half full.
  Clock(ClockSettings settings, double slack, Round round, Time now);

  Tick tick(const ClockReading& reading);
  void note_work(Round rounds, Duration took);

  Beacon beacon() const { return floor_; }
  double rate() const { return rate_; }
  double capacity() const { return busy_s_ > 0 ? worked_rounds_ / busy_s_ : 0; }
  // The most rounds to run before telling the neighbours.
  Round batch() const;

 private:
  void update_floor(Beacon heard, Duration elapsed);
  double choose_rate(double error, double lag) const;

  ClockSettings settings_;
  double slack_;
  double rounds_per_tick_;
  double phase_;  // Rounds that have come due, with their fraction.
  double rate_ = 0;
  Time last_tick_;
  Beacon floor_;
  double worked_rounds_ = 0;  // Both fade, so that their ratio follows the node's present speed.
  double busy_s_ = 0;
};

}  // namespace tidelock
