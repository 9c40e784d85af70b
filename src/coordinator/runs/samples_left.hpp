// Keeps Plan::sample_holders. A machine enters it when it is listed for a feed, or reports samples that the log lacks.
// It leaves only on its own word that it has none, or when the operator forgets it.
#pragma once

#include "coordinator/facts/progress.hpp"

namespace tidelock {

SampleHolders sample_holders_now(const Plan& plan, const RunReports& reports, const Progress& progress);

}  // namespace tidelock
