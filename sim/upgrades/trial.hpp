// One seed: antennas that cannot wait, a recording and its guest. The cluster is upgraded, and goes over to the next
// recording and guest, in either order. Each time one fault strikes at any moment, and the command may die at another.
#pragma once

#include "hunt/trial.hpp"

namespace tidelock::sim {

Verdict run_upgrades_trial(std::uint64_t seed, Tally& tally, bool verbose = false);

}  // namespace tidelock::sim
