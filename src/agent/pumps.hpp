// Between the logs and the rings: committed input goes to its node, and output goes to its log.
#pragma once

#include <deque>

#include "link/ring.hpp"
#include "log/reader.hpp"
#include "log/writer.hpp"

namespace tidelock {

class FeedPump {
 public:
  FeedPump(LogAccess access, LogId log, Ring ring, Bell& bell, Round end);
  void pump();
  Round fetched_end() const { return fetched_end_; }

 private:
  void fill_ring();

  Loop& loop_;
  Ring ring_;
  Bell& bell_;
  Round end_;
  LogReader reader_;
  std::deque<Frames> fetched_;  // Read ahead, so that a trip to the log is never between a node and its next frame.
  Round fetched_end_;
  Lifetime retry_;
};

class OutputPump {
 public:
  OutputPump(LogAccess access, LogId log, Ring ring, std::size_t window_bytes,
             std::function<void(const Refused&)> on_refused);
  void pump();

 private:
  Ring ring_;
  Round end_;  // An output of a run that has ended gets only what it is owed.
  LogWriter writer_;
};

}  // namespace tidelock
