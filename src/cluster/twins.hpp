// A run lists every fork that has left it, so that an old etcd cannot bring that history back (has_forked_off).
// A twin is a fork with the run's input, which differs only in what it has trimmed or saved. No guest need mind it.
#pragma once

#include "cluster/plan.hpp"

namespace tidelock {

// Nothing changes if that fork is listed already.
inline void note_twin(Plan& plan, RunId fork, const Plan& version) {
  plan.as_host.rivals.try_emplace(fork, Rival{.seen = version.seen, .is_being_compared = false, .parted_at = kForever});
}

inline bool is_twin(const Rival& rival) { return rival.parted_at == kForever && rival.feeds_parted_at.empty(); }

}  // namespace tidelock
