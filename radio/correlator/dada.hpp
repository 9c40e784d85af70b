// PSRDADA's format for voltages: a header of text, and then the feed's own bytes. Unlike VDIF it takes any sample rate.
#pragma once

#include "radio/correlator/correlator.hpp"

namespace tidelock::radio {

std::string dada_header(const Correlator& correlator, std::size_t band, Rounds span);  // For one input.

}  // namespace tidelock::radio
