// One seed: operators submit, stop, resume, delete and drain, and lose etcd, in any order and under faults. Then calm,
// in which every run that they have not deleted must be there in full, and must go on to the right bytes.
#pragma once

#include "hunt/trial.hpp"

namespace tidelock::sim {

Verdict run_operators_trial(std::uint64_t seed, bool shifts, Tally& tally, bool verbose = false);

// The same, while the runs are pinned, audited and replayed.
Verdict run_analysts_trial(std::uint64_t seed, Tally& tally, bool verbose = false);

}  // namespace tidelock::sim
