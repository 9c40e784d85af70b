// How the cross-multiplication is divided among engines. Every filter bank sends each engine its share directly, so a
// spectrum crosses the network once, and the more engines there are, the less any one machine takes in.
#pragma once

#include "radio/correlator/design.hpp"

namespace tidelock::radio {

struct Division {
  std::size_t channels = 0;     // That leave a filter bank in each round.
  std::size_t bands = 1;        // Ranges of channels, which differ in width by one at most.
  std::size_t time_slices = 1;  // Each band has an engine for each.
  std::size_t outputs = 1;  // Each saves some bands in a row, so that no one machine has to pass all the results on.

  std::size_t windows = 1;  // The design's own bands, each of which is divided so. Bands are counted through them all.

  // An output has whole windows, or a part of one.
  std::size_t first_band(std::size_t output) const {
    return outputs <= windows ? output * windows / outputs * bands : output * bands / (outputs / windows);
  }
  std::size_t first_channel(std::size_t band) const { return band * channels / bands; }
  std::size_t width(std::size_t band) const { return first_channel(band % bands + 1) - first_channel(band % bands); }
};

// Throws BadInput if the design names a number of engines that cannot be had.
Division divide(const Design& design);

}  // namespace tidelock::radio
