// An antenna for tests, benchmarks and replays: feeds what a source makes, by the same path as any other client.
#pragma once

#include "client/feed_client.hpp"
#include "graph/reference_run.hpp"
#include "log/reader.hpp"

namespace tidelock {

class SyntheticFeed {
 public:
  SyntheticFeed(ClusterView& view, LogId log, FeedSource source, Round end = kForever);
  bool finished() const { return client_ && client_->acked() >= end(); }

 private:
  Round end() const { return std::min(end_, view_.plan().options.rounds); }
  void find_end();
  void send_more();
  Round allowed();

  ClusterView& view_;
  LogId log_;
  FeedSource source_;
  Round end_;
  std::size_t frame_bytes_;
  LogReader reader_;
  std::unique_ptr<FeedClient> client_;
  Round read_;
  std::int64_t origin_unix_ns_ = 0;  // Of the schedule that it follows,
  Time origin_ = kNever;             // and when that was, on a clock that is never set back.
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
