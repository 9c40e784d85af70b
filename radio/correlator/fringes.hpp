// What the filter banks cannot follow. They turn the phase of each spectrum, but within one, a fringe shifts an
// antenna's signal in frequency against another's, and what leaves the channel is lost.
#pragma once

#include "radio/correlator/correlator.hpp"

namespace tidelock::radio {

// Throws BadInput if a source could lose more than 2% of its flux, on any baseline and at any hour. `extra_rate` is
// what corrections add to the rate of a baseline's delay.
void check_fringes(const Correlator& correlator, double extra_rate = 0);

// The part of a delay that is less than a sample is made up for only in the middle of each channel, which matters if
// they are very few. Whether that could cost a baseline as much.
bool needs_moving_window(const Correlator& correlator);

// A phase cannot make up for a delay within a channel. This is the share of its flux which that could cost a baseline,
// whose cables differ by so much.
double loss_of_made_spectra(const Correlator& correlator, double extra_delay_s);

}  // namespace tidelock::radio
