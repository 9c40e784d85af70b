// One seed: a recording and its guests go on twice from one snapshot of etcd, each time on half of the machines. Once
// the halves have met, all that was read in either history must be in some run.
#pragma once

#include "hunt/trial.hpp"

namespace tidelock::sim {

Verdict run_split_trial(std::uint64_t seed, Tally& tally, bool verbose = false);

}  // namespace tidelock::sim
