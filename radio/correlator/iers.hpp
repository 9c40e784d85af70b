// The Earth's orientation, from the IERS's file of daily values and predictions: finals2000A.all, .data or .daily.
#pragma once

#include <string>

#include "radio/stages/geometry.hpp"

namespace tidelock::radio {

// Sets UT1 and the polar motion to those of the observation's start. Throws BadInput if the file does not cover that.
void orient_by_iers(const std::string& text, const std::string& path, Observation& observation);

}  // namespace tidelock::radio
