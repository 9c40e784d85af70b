// A copy of a node's process, which saves a large state while the original goes on with its rounds.
//
// A fork freezes only the private memory of one thread. It has no other threads, only their held locks and half-done
// work. Shared memory, and whatever a descriptor leads to, go on changing under it. So a stage that has any of those
// gets no copy, and waits while it is saved. So does one that uses SIGCHLD, which a copy raises if it is stopped.
#pragma once

#include "node/control_block.hpp"

namespace tidelock {

// Whether a copy would keep all that the stage has, just as it is now.
bool can_freeze_stage();

enum class Side { original, copy, no_copy };

Side make_frozen_copy(ControlBlock& control, Round cut);
// If a copy has died, its snapshot never comes. So the original then dies in the same way, and in the round of its cut.
// Call this between turns. It returns the time by which to call it again.
Time watch_copies(Time now);

}  // namespace tidelock
