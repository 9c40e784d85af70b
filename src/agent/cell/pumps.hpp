// Between the logs and the rings: committed input goes to its node, and output goes to its log.
#pragma once

#include <deque>

#include "link/ring.hpp"
#include "log/range_reader.hpp"
#include "log/writer.hpp"

namespace tidelock {

// Reads a log ahead of its user, so that a trip to the log is never between a node and its next frame.
class ReadAhead {
 public:
  // The log is known to have the rounds before `committed`. `on_frames` runs when more have come.
  ReadAhead(LogAccess access, LogId log, Rounds rounds, Round committed, Task on_frames);

  bool empty() const { return fetched_.empty(); }
  Round end() const { return unread_.first; }
  ByteView front() const { return fetched_.front().at(next_); }
  void pop();
  std::vector<Frames> take(Round end);  // All that it has before that round.
  void top_up();
  void note_committed(Round end) { reader_.note_committed(end); }

 private:
  Loop& loop_;
  RangeReader reader_;
  Rounds unread_;
  Round next_;
  std::deque<Frames> fetched_;
  Task on_frames_;
  Lifetime retry_;
};

class FeedPump {
 public:
  FeedPump(LogAccess access, LogId log, RegionPtr region, const RingPlace& ring, Round end, Round committed = 0);

  void pump();
  // Lets it read that far while the log is being sealed.
  void note_committed(Round end) { frames_.note_committed(end); }
  Round fetched_end() const { return frames_.end(); }

 private:
  void fill_ring();
  void publish(Round end);

  Loop& loop_;
  RegionPtr region_;
  Ring ring_;
  ReadAhead frames_;
  bool is_copying_ = false;  // On another core, into slots that have yet to be published.
  Lifetime life_;
};

class OutputPump {
 public:
  OutputPump(LogAccess access, LogId log, Ring ring, std::size_t window_bytes,
             std::function<void(const Refused&)> on_refused);
  void follow(const ClockSettings& clock) { writer_.follow(clock); }
  void pump();

 private:
  void free_slots(Round end);

  Ring ring_;
  Round end_;  // An output of a run that has ended gets only what it is owed.
  LogWriter writer_;
};

// Takes an OutputPump's place in an audit, and compares the frames with those that were saved.
class ComparingPump {
 public:
  // Frames before `rounds` are passed over. `on_difference` runs for the first that differs.
  ComparingPump(LogAccess access, LogId log, Ring ring, Rounds rounds, std::function<void(Round)> on_difference);

  void pump();
  // Its end is how far it has got, even while it is empty.
  Rounds compared() const { return {rounds_.first, ring_.read()}; }

 private:
  Ring ring_;
  Rounds rounds_;
  std::function<void(Round)> on_difference_;
  ReadAhead saved_;
};

}  // namespace tidelock
