// Finds the feeds that get no samples while others do. Flags are no samples, whoever logs them. That is for status.
// It also tells the heads how the array is getting on; see agent/sources/silence.hpp and stand_in.hpp.
#pragma once

#include "coordinator/facts/progress.hpp"
#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

class Silences {
 public:
  void update(const Plan& plan, const Graph& graph, const RunReports& reports, const Progress& progress,
              const std::map<LogId, Round>& limits, Time now);
  bool is_silent(LogId feed) const { return feed < feeds_.size() && feeds_[feed].is_silent; }
  // Of the antennas that are not being flagged for silence: how much half have logged, and for how long half have added
  // nothing though they could. Of that head's feeds: which are not silent, though nothing reaches their logs.
  void tell(MachineId head, const Plan& plan, Time now, RunDirective& directive) const;

 private:
  struct Feed {
    Time heard_at{};
    Time moved_at = -kNever;     // Or was awaited.
    std::optional<Epoch> epoch;  // Once its head has reported.
    Round samples = 0;           // Rounds of that epoch with no flags.
    Round flagged = 0;
    Round end = 0;
    bool is_being_flagged = false;
    bool is_silent = false;
    bool is_awaited = false;
    bool is_given_up = false;  // By its head, or by an earlier one.
  };

  void find_array_round(const Plan& plan, const Graph& graph, const RunReports& reports);

  std::vector<Feed> feeds_;
  Round array_round_ = 0;
  Time array_moved_at_ = -kNever;
};

}  // namespace tidelock
