// A copy of a node's process, which saves a large state while the original goes on with its rounds.
//
// A fork freezes only the private memory of one thread. It has no other threads, only their held locks and half-done
// work. Shared memory, and whatever a descriptor leads to, go on changing under it. So a stage that has any of those
// gets no copy, and waits while it is saved. So does one that uses SIGCHLD, by which the original hears of its copy.
#pragma once

#include "node/control_block.hpp"

namespace tidelock {

// Whether a copy would keep all that the stage has, just as it is now.
bool can_freeze_stage();

enum class Side { original, copy, no_copy };

// Forks. If the copy dies, its snapshot never comes. So the original then dies in the same way, and in round `cut`.
Side make_frozen_copy(ControlBlock& control, Round cut);

}  // namespace tidelock
