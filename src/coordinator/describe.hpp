#pragma once

#include "cluster/status.hpp"
#include "coordinator/run_steering.hpp"

namespace tidelock {

// `run` is null until the graph has been loaded.
Status describe(const Plan& plan, const FailureDetector& detector, const RunSteering* run, Duration schedule_age);

}  // namespace tidelock
