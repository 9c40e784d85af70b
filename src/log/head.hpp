// The one writer of an epoch. It writes each round to its own disk and to the backup at once, and a round is committed
// when both have synced it. It lives while the plan shows the epoch open, and is never made twice for one epoch.
#pragma once

#include <deque>

#include "log/fetcher.hpp"
#include "log/latency.hpp"
#include "log/recent_records.hpp"
#include "log/replica.hpp"

namespace tidelock {

class Head {
 public:
  // `on_change` runs when the backup has answered.
  Head(LogAccess access, LogId log, Replica& replica, Task on_change);

  Epoch epoch() const { return tail_.epoch; }
  Round end() const { return end_; }
  Round committed() const { return std::min(std::max(tail_.first, replica_.synced_end()), backup_.end); }
  bool has_room() const;
  std::string notice() const;  // Why nothing is being committed, if the reason is known.

  Round heard() const { return heard_; }
  void note_heard(Round end) { heard_ = std::max(heard_, std::min(end, committed())); }
  void append(ByteView frames);
  // Committed records from `wanted.first` on, if they are still in memory.
  Buffers recent(Rounds wanted) const { return recent_.find(wanted.within({0, committed()})); }
  Round in_memory_from() const { return recent_.first(); }
  void note_audience() { recent_.note_audience(access_.loop.now()); }
  // Counts what has been committed since the last call.
  void time_commits(LatencyHistogram& latency);

 private:
  struct Arrival {
    Rounds rounds;
    Time time{};
  };

  void tick();
  void connect();
  void replicate(const Frames& batch);
  void receive(const Message& message);

  LogAccess access_;
  LogId log_;
  Tail tail_;
  Replica& replica_;
  Task on_change_;
  Round end_;
  Round heard_ = 0;
  Replicated backup_;
  std::deque<Frames> unreplicated_;
  std::deque<Arrival> uncommitted_;
  RecentRecords recent_;
  ConnectionPtr connection_;
  Time heard_at_{};
  Ticker ticker_;
};

}  // namespace tidelock
