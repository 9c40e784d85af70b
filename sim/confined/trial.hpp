// One seed of a failure that must stay where it struck. The weather is fair, the histories are ample and a copy of each
// snapshot is always left, so nothing excuses a sound node that goes back.
#pragma once

#include "hunt/trial.hpp"

namespace tidelock::sim {

Verdict run_confined_trial(std::uint64_t seed, Tally& tally, bool verbose = false);

}  // namespace tidelock::sim
