// Finds the feeds that get no samples while others do. Flags are no samples, whoever logs them. That is for status.
// It also tells the collectors how far the array has got; see agent/sources/silence.hpp.
#pragma once

#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

class Silences {
 public:
  void update(const Plan& plan, const Graph& graph, const RunReports& reports, Time now);
  bool is_silent(LogId feed) const { return feed < feeds_.size() && feeds_[feed].is_silent; }
  // Half of the antennas that are not being flagged for silence have logged so much.
  Round array_round() const { return array_round_; }

 private:
  struct Feed {
    Time heard_at{};
    std::optional<Epoch> epoch;  // Once its head has reported.
    Round samples = 0;           // Rounds of that epoch with no flags.
    Round flagged = 0;
    Round end = 0;
    bool is_being_flagged = false;
    bool is_silent = false;
    bool is_given_up = false;  // By its collector.
  };

  void find_array_round(const Plan& plan, const Graph& graph, const RunReports& reports);

  std::vector<Feed> feeds_;
  Round array_round_ = 0;
};

}  // namespace tidelock
