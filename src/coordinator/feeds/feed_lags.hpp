// A FeedLag for each part of a graph. A part waits for the latest of its feeds, and for no other part's.
#pragma once

#include "clock/feed_lag.hpp"
#include "coordinator/facts/progress.hpp"
#include "graph/cut.hpp"

namespace tidelock {

class FeedLags {
 public:
  void update(const Plan& plan, const Graph& graph, const CutShape& shape, const Progress& progress,
              Duration schedule_age, Time now);
  // By part. None until the feeds have been watched for long enough, so that the nodes keep the last coordinator's.
  std::vector<std::int64_t> lags_ns() const;
  Duration longest() const;

 private:
  std::vector<FeedLag> parts_;
  Time began_at_ = kNever;
  bool are_known_ = false;
};

}  // namespace tidelock
