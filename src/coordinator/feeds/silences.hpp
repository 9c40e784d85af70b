// Finds the feeds that get no samples while others do. Flags are no samples, whoever logs them. Nothing is decided by
// this: it is for status.
#pragma once

#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

class Silences {
 public:
  void update(const Plan& plan, const Graph& graph, const RunReports& reports, Time now);
  bool is_silent(LogId feed) const { return feed < feeds_.size() && feeds_[feed].is_silent; }

 private:
  struct Feed {
    Time heard_at{};
    std::optional<Epoch> epoch;  // Once its head has reported.
    Round samples = 0;           // Rounds of that epoch with no flags.
    Round flagged = 0;
    Round end = 0;
    bool is_being_flagged = false;
    bool is_silent = false;
  };

  std::vector<Feed> feeds_;
};

}  // namespace tidelock
