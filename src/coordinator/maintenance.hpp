// What an operator does to machines: drain one, put it back, forget it, or spread the work afresh.
//
// None of it has a protocol of its own. Steering treats a drained machine as a dead one that still answers, so its work
// moves by the paths that every failure takes, without the wait to notice a failure.
#pragma once

#include "coordinator/run_steering.hpp"

namespace tidelock {

inline bool is_maintenance(const Request& request) {
  return request.verb == Verb::set_standing || request.verb == Verb::rebalance;
}

// Changes `plan` as asked. Returns why not, or nothing. `run` is null until the graph has been loaded.
std::string apply_maintenance(const Request& request, Plan& plan, const FailureDetector& detector,
                              const RunSteering* run);
bool is_carried_out(const Request& request, const Plan& plan);

// Names another coordinator in `plan`, if the present one is being drained, or a machine that only coordinates is up.
void hand_over_if_better(Plan& plan, const FailureDetector& detector);

// What would suffer if the machine were switched off now, such as "node sum". Empty if nothing would.
std::string needed_for(MachineId machine, const Plan& plan, const FailureDetector& detector, const RunSteering* run);

}  // namespace tidelock
