// What a filter bank does with spectra that the antenna has made already.
#pragma once

#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {

// From Sample[kSpectraPerRound][channels] to a cell for each channel, times its gain and any fringe.
void turn_spectra(std::span<const Sample> spectra, std::span<const Complex> gains, const FringeTurns* fringe,
                  std::span<Cell> cells);

}  // namespace tidelock::radio
