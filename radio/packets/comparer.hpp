// Checks that a feed has those samples of a capture that were passed over because their rounds were logged already.
// Whoever sees the command succeed may delete the capture.
#pragma once

#include <deque>

#include "client/cluster_view.hpp"
#include "log/reader.hpp"
#include "radio/vdif/position.hpp"

namespace tidelock::radio {

class Comparer {
 public:
  Comparer(ClusterView& view, LogId log)
      : round_bytes_(view.plan().logs[log].frame_bytes), reader_(view.access(), log) {}

  void add(Position position, Buffer values);  // They must lie in rounds that are committed.
  bool is_idle() const { return waiting_.empty(); }
  bool is_full() const { return bytes_ >= kLogWindowBytes; }
  // To follow the capture's name in a sentence. Empty if the feed has them all.
  std::string shortfall() const;

 private:
  struct Stretch {
    Position position = 0;
    Buffer values;
  };

  void read_next();
  void compare(Round first, const Frames& logged);

  std::size_t round_bytes_;
  LogReader reader_;
  std::deque<Stretch> waiting_;  // Each lies within one round.
  std::size_t bytes_ = 0;
  RoundSet flagged_;
  RoundSet unreadable_;
  std::optional<Round> contradicted_;
  std::size_t same_ = 0;
  std::size_t other_ = 0;
};

}  // namespace tidelock::radio
