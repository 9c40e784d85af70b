#pragma once

#include "radio/correlator/sky_model.hpp"

namespace tidelock::radio {

// Draws a FITS image in the SIN projection, as WSClean writes them, north up and east left, with a ring where each of
// `expected` should be. Throws BadInput or Failure.
void draw_picture(const std::string& fits_path, const SkyModel& expected, const std::string& png_path);

}  // namespace tidelock::radio
