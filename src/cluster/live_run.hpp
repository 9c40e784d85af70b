// Tells a run that follows the sky from one that is fed a recording.
#pragma once

#include "cluster/plan.hpp"

namespace tidelock {

// Whether it was first submitted before a recording of it could have been finished. `start_s` is since 1970.
inline bool is_live_run(const Plan& plan, std::int64_t start_s) {
  const std::chrono::microseconds submitted(plan.first_submitted_at != 0 ? plan.first_submitted_at : plan.submitted_at);
  return to_seconds(submitted - 1min) < static_cast<double>(start_s);
}

}  // namespace tidelock
