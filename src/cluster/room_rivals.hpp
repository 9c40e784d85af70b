// Which runs claim room on the disks, so that others must ask before they write. See coordinator/runs/room_account.hpp.
#pragma once

#include "cluster/plan.hpp"

namespace tidelock {

inline bool is_a_recording(const RunOptions& options) { return options.is_original() && !options.guest; }
inline bool claims_room(const Plan& plan) { return is_a_recording(plan.options) && is_logging(plan.state); }

}  // namespace tidelock
