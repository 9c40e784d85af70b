// A run's design, read back from its graph, so that its voltages can be correlated in another way.
#pragma once

#include "radio/correlator/design.hpp"

namespace tidelock::radio {

// With the run's array, schedule, gains and orders, for the whole band, and with no beams or array stages. Throws
// BadInput if the graph does anything else to its voltages, which a design would silently leave out.
Design design_in(const Graph& graph);

// In the order that they had, and with the same time stamps. Throws BadInput.
void keep_antennas(Design& design, const std::vector<std::string>& names);

}  // namespace tidelock::radio
