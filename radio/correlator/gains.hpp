// Gains by channel, as a calibration gives them: for the graph, or for an order.
#pragma once

#include "radio/correlator/table.hpp"
#include "radio/stages/correction.hpp"

namespace tidelock::radio {

// Sets a correction's channels from FIRST or FIRST-LAST. Throws BadInput.
void set_channels(Correction& correction, std::string_view range, std::size_t channels);

// A line for each range: an input, an antenna or `all`; its channels; a gain; and if wanted a phase in degrees.
// Each correction is for one input. Throws BadInput.
std::vector<Correction> parse_gains(const std::string& text, const std::string& path,
                                    const std::vector<std::string>& inputs, std::size_t channels,
                                    Notes notes = Notes::doubted);

}  // namespace tidelock::radio
