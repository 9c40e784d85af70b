// One command for the sources of all antennas.
#pragma once

#include <string>

#include "radio/correlator/layout.hpp"

namespace tidelock::radio {

// Fills in {input}, {antenna} and {polarisation}, each counted from 0. They may be added to a number or an IPv4
// address, as in {7148+polarisation} or {239.10.0.1+antenna}. Also the title of any column of the layout, such as
// {station}; columns `station_x` and `station_y` give it for each polarisation. Other braces are left as they are, and
// so is the shell's ${name}. {board} counts the feeds, where the others are of a board's first input. Throws BadInput.
std::string source_of_input(const std::string& pattern, std::size_t input, std::size_t polarisations,
                            const Station& antenna = {}, std::size_t board = 0);

}  // namespace tidelock::radio
