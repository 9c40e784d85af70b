// What a filter bank does with spectra that the antenna has made already.
#pragma once

#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {

// From Sample[kSpectraPerRound][channels] to a cell for each channel, times its gain and any fringe.
// With `flags_limits`, a value that has a part of 127 or -127 counts as saturated at any gain: the antenna clipped it.
void turn_spectra(std::span<const Sample> spectra, std::span<const Complex> gains, const FringeTurns* fringe,
                  std::span<Cell> cells, bool flags_limits = false);

}  // namespace tidelock::radio
