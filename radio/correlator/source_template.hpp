// One command for the sources of all antennas.
#pragma once

#include <string>

namespace tidelock::radio {

// Fills in {input}, {antenna} and {polarisation}, each counted from 0. They may be added to a number or an IPv4
// address, as in {7148+polarisation} or {239.10.0.1+antenna}. Other braces are left as they are. Throws BadInput.
std::string source_of_input(const std::string& pattern, std::size_t input, std::size_t polarisations);

}  // namespace tidelock::radio
