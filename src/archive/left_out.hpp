// What a run still has, less what its archives have. Whoever exports all of a run may be about to delete it.
#pragma once

#include "archive/manifest.hpp"
#include "archive/saved_observation.hpp"

namespace tidelock::archive {

// Each gives lines that begin with "not in it". `archived` has the rounds of each log. An archive of only one side of
// a run is compared with that side.
std::string left_out_before(const Plan& run, Contents contents, const std::vector<Rounds>& archived);
std::string left_out_after(SavedObservation& observation, Contents contents, const std::vector<Rounds>& archived);

}  // namespace tidelock::archive
