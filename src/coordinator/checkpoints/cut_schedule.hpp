// How many rounds apart the cuts of one part of the graph lie.
//
// Every node takes a snapshot at each multiple of the period, whatever the others are doing, so failures elsewhere keep
// none from being taken. The period is a power of two, and only a hint: nodes that have heard different ones share the
// multiples of the larger. See journal/recovery/cuts-at-fixed-rounds.md.
#pragma once

#include <optional>

#include "core/loop.hpp"

namespace tidelock {

class CutSchedule {
 public:
  // `depth` is the largest offset among the part's nodes, and `state_bytes` the largest state.
  CutSchedule(Round depth, std::size_t state_bytes, Duration shortest_interval);

  Round period() const { return period_; }
  Duration interval() const { return interval_; }  // That a period should take.
  // How many cuts are kept that some nodes have taken, and that are not yet held.
  std::uint32_t most_pending() const { return most_pending_; }
  // Whether copying a snapshot takes a good part of the interval.
  bool is_costly() const { return is_costly_; }
  Round rounds_in(Duration time) const;

  struct Reading {
    Round front = 0;  // The latest cut that any node has passed,
    Round back = 0;   // that all have,
    Round done = 0;   // and that has come to something.
  };
  // Gives the first period. `notice` is how long the nodes may go without a directive, and `load_bytes` a CutLoad.
  void expect(double rate, Duration notice, std::uint64_t load_bytes = 0);
  void note(Time now, const Reading& reading, double scheduled_rate);
  // The front will jump, which says nothing of the rate. Nor do the cuts that a rewind spoils say that they came too
  // fast.
  void lose_track() {
    sample_.reset();
    on_track_ = false;
    fruitless_ = {};
    sparse_until_ = 0;
  }
  // Whether the rate has been measured since then.
  bool on_track() const { return on_track_; }

 private:
  double ideal_period(double rate) const;

  std::uint32_t most_pending_;
  Round least_period_;
  Duration least_interval_;
  Duration interval_ = least_interval_;
  bool is_costly_;
  Round period_ = 0;
  std::optional<Time> changed_at_;  // Nothing while the period is a guess.
  std::optional<std::pair<Time, Reading>> sample_;
  Duration fruitless_{};    // For how long all nodes have moved, with no cut done.
  Round sparse_until_ = 0;  // The first nodes had passed this when the period last fell.
  double rate_ = 0;
  bool on_track_ = false;
};

}  // namespace tidelock
