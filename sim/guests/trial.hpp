// One seed: a recording, and guests that come and go under random faults. Some stall, some break down, and some fall
// out of the retention. Then they are audited, and the recording is deleted.
#pragma once

#include "hunt/trial.hpp"

namespace tidelock::sim {

Verdict run_guests_trial(std::uint64_t seed, Tally& tally, bool verbose = false);

}  // namespace tidelock::sim
