// Measures what a machine's network, cores and disk deliver, from the work that they do anyway.
//
// A rate is a limit only while work queues for it, as in BBR. Otherwise it is a floor: the machine can do that much,
// and perhaps more. A queue on a connection may be either end's doing. It is this machine's if the connections that are
// held up carry much of its bytes, and lead to a third of its peers. See journal/frames/measuring-a-machine.md.
#pragma once

#include <deque>
#include <span>

#include "cluster/measured.hpp"
#include "core/disk.hpp"
#include "core/moving_average.hpp"
#include "core/throttle.hpp"
#include "node/host.hpp"

namespace tidelock {

// Follows one resource, from one reading to the next.
class DeliveryMeter {
 public:
  Duration limit_lasts = 60s;  // While little of it is used. Then it is only a floor.

  void add(Duration elapsed, double amount, bool has_backlog);
  const Delivery& delivery() const { return delivery_; }
  bool is_full() const { return is_full_; }  // The limit is being measured just now.
  Duration little_used_for() const { return little_used_for_; }
  Leftover::Gauge gauge() const { return {delivery_.used, delivery_.is_floor ? 0 : delivery_.limit, is_full_}; }

 private:
  struct Reading {
    Duration elapsed{};
    double amount = 0;
    bool has_backlog = false;
    double recent_rate = 0;  // Over the half second that it ends.
  };

  std::span<const Reading> latest(std::size_t readings) const;
  double rate_over(std::size_t readings) const;

  std::vector<Reading> readings_;  // The latest first.
  bool is_full_ = false;
  double full_rate_ = 0;  // When it was last full.
  Duration little_used_for_{};
  Delivery delivery_;
};

// Whether what is held up in that direction waits for this machine, and not for its peers.
bool is_own_backlog(std::span<const Traffic> connections, Passage Traffic::*direction);

// By a virtual machine that has so many, if it wanted them all.
double cores_to_be_had(double cores, double busy, double stolen);

class Meter {
 public:
  Meter(Loop& loop, Host& host, Disk& disk);
  Measured measured() const { return {in_.delivery(), out_.delivery(), cores_, disk_bytes_.delivery()}; }
  Leftover::Gauge sending() const { return out_.gauge(); }
  Leftover::Gauge receiving() const { return in_.gauge(); }

  // For SpeedTrials.
  void note_trial(bool is_under_way) { has_trial_ = is_under_way; }
  Duration sent_little_for() const { return out_.little_used_for(); }
  void keep_limits_for(Duration time) { out_.limit_lasts = time; }

 private:
  void read();
  void read_disk(Duration elapsed);
  void read_cores();

  Loop& loop_;
  Host& host_;
  Disk& disk_;
  Time read_at_;
  bool has_trial_ = false;
  DeliveryMeter in_;
  DeliveryMeter out_;
  DeliveryMeter disk_bytes_;
  std::deque<Disk::Written> written_;  // At the last few readings.
  Time cores_read_at_;
  CoreTimes core_times_;
  MovingAverage stolen_cores_;
  MovingAverage busy_cores_;
  Delivery cores_;
  Ticker ticker_;
};

}  // namespace tidelock
