// Names the cuts that one part of the graph is to take.
//
// A cut must lie far enough ahead that every node hears of it before getting there. It is then not an instant: the
// deepest node reaches it a whole path's delay after the sources do. So in a deep graph several are under way at once,
// evenly spaced. Their number is limited, so memory is bounded and a slow network just makes checkpoints rarer.
#pragma once

#include <optional>
#include <vector>

#include "core/loop.hpp"

namespace tidelock {

class CutSchedule {
 public:
  // `depth` is the largest offset among the part's nodes, and `state_bytes` the largest state.
  CutSchedule(Round depth, std::size_t state_bytes, Duration shortest_period);

  const std::vector<Round>& under_way() const { return under_way_; }  // In order.
  Duration period() const { return longest_period_; }
  Round front() const { return front_; }
  Round rounds_in(Duration time) const;

  // `front` is the latest cut that any node has passed.
  void note_front(Time now, Round front);
  // The front will jump, which says nothing of the rate.
  void lose_track() {
    sample_.reset();
    on_track_ = false;
  }
  // Whether the rate has been measured since then.
  bool on_track() const { return on_track_; }
  void finish_before(Time now, Round cut);
  // Some nodes heard of these too late.
  void abandon(const std::vector<Round>& missed);
  // `notice` is how long the nodes may take to hear of a cut. It must lie beyond `held`.
  void name_next(Time now, Duration notice, Round held);

 private:
  Round depth_;
  Round most_under_way_;
  Duration shortest_period_;
  Duration longest_period_;
  std::vector<Round> under_way_;
  Time named_at_{};
  Time crossed_at_ = kNever;  // When the oldest of them had been taken by every node.
  Time rest_until_{};
  int misses_ = 0;
  Round front_ = 0;
  std::optional<std::pair<Time, Round>> sample_;  // Of the front.
  double rate_ = 0;
  bool on_track_ = false;
};

}  // namespace tidelock
