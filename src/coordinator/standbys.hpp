// A receiver holds what is not yet acknowledged, and that dies with it. So a feed may have a second source, on the
// machine where its head would go next, and then the head goes nowhere else. To move it for any other reason, the
// standby moves first.
#pragma once

#include "coordinator/run_reports.hpp"

namespace tidelock {

// Keeps a standby on a sound machine for each feed that asks for one.
void steer_standbys(Plan& plan, const Graph& graph, const RunReports& reports);

// Where a log's head belongs now: beside its node, as far as its standby allows.
MachineId place_for_head(const Plan& plan, const Graph& graph, const RunReports& reports, LogId log);

// The source at the head has died, and only the standby has what came since.
bool must_hand_over(const Plan& plan, const RunReports& reports, LogId log);

}  // namespace tidelock
