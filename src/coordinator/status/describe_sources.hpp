// What status says of a run's sources and receivers.
#pragma once

#include "cluster/status.hpp"
#include "coordinator/runs/needs.hpp"

namespace tidelock {

// `status` has its logs already.
void describe_sources(const Plan& plan, const RunReports& reports, const RunSteering& run, const RunNeeds& needs,
                      Status& status);

}  // namespace tidelock
