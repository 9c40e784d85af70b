// A receiver holds what is not yet acknowledged, and that dies with it. So a feed may have a second source, on the
// machine where its head would go next, and then the head goes nowhere else. To move it for any other reason, the
// standby moves first. A source that is being replaced is kept as a reserve, until the standby is warm.
// Those of all machines that were taken for dead are kept too, until a head gets samples.
#pragma once

#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

// The feeds with a live receiver that have been closed for longer than a failover takes.
class WaitingFeeds {
 public:
  void update(const Plan& plan, Time now);
  bool contains(LogId feed) const;

 private:
  std::map<LogId, Time> closed_since_;
  Time now_{};
};

// Keeps a standby on a sound machine for each feed that asks for one: out of its head's rack, and so that the
// machines take in equally many streams. A feed that waits gets one too if its head's machine is down.
void steer_standbys(Plan& plan, const Graph& graph, const RunReports& reports, const WaitingFeeds& waiting);

// The machine that could take the head over without a loss, or kNoMachine.
MachineId warm_standby(const Plan& plan, const RunReports& reports, LogId feed);

enum class Guard : std::uint8_t {
  enough,         // The feed has the standby that it should have, if any.
  missing,        // Samples would be lost with its head's machine,
  in_heads_rack,  // or with that machine's rack.
};
Guard guard_of(const Plan& plan, const Graph& graph, const RunReports& reports, LogId feed);

// Where a log's head belongs now: beside its node, as far as its standby allows.
MachineId place_for_head(const Plan& plan, const Graph& graph, const RunReports& reports, LogId log);

// The source there has samples for the log, so the head may be there even if the machine is leaving or short of disk.
bool has_samples(const Plan& plan, const RunReports& reports, MachineId id, LogId log);

// The source at the head has died or lacks the next rounds, and a standby has them.
bool must_hand_over(const Plan& plan, const RunReports& reports, LogId log);

// The feeds whose source on that machine has an old command, and can be started again with no sample lost.
std::vector<LogId> sources_to_restart(const Plan& plan, const RunReports& reports, MachineId id);

}  // namespace tidelock
