// Copies an observation into a new archive: its graph, plugins and inputs, and digests of its outputs.
#pragma once

#include "archive/archive.hpp"
#include "archive/saved_observation.hpp"

namespace tidelock::archive {

// It ends where the shortest output does, or at `end`. If rounds have been trimmed, it starts from the earliest
// checkpoint after them. Throws Failure.
Archive export_observation(SavedObservation& observation, Files& files, Round end = kForever);

}  // namespace tidelock::archive
