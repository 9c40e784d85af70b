// An antenna for tests and benchmarks: feeds seeded noise through the same path as any other client.
#pragma once

#include "client/feed_client.hpp"
#include "graph/reference_run.hpp"
#include "log/reader.hpp"

namespace tidelock {

class SyntheticFeed {
 public:
  SyntheticFeed(ClusterView& view, LogId log, FeedSource source);
  bool finished() const { return client_ && client_->acked() >= view_.plan().options.rounds; }

 private:
  void find_end();
  void send_more();
  Round allowed() const;

  ClusterView& view_;
  LogId log_;
  FeedSource source_;
  std::size_t frame_bytes_;
  LogReader reader_;
  std::unique_ptr<FeedClient> client_;
  Round read_ = 0;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
