// A guest's pin keeps its input through a pin on the host, which is derived from it. That one is stored, since the host
// goes on trimming while the guest is closed.
#pragma once

#include "coordinator/runs/run_steering.hpp"

namespace tidelock {

// Makes, moves and removes the host's pins for that guest. `position` is that of the map which will have the change.
void hold_pinned_input(Plan& guest, const RunSteering& steering, Plan& host, Position position);
// Only removes them. The guest may be a tombstone.
void release_unpinned_input(const Plan& guest, Plan& host);
// For when the operator takes the host's pin away. The guest's then keeps only its own logs.
void let_input_go(const PinOwner& owner, Plan& guest, RunId host);
// Why the host cannot keep those rounds for the guest, or nothing.
std::string why_input_is_gone(const Guest& guest, const Plan& host, Rounds span);

}  // namespace tidelock
