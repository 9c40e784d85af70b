// Gains by channel, carried from the channels that they were given for to those of a filter bank.
//
// Channel k of N is centred k / N of the way up the band. A narrower channel takes the gain of the one that it lies in.
// A wider one takes the mean power and the mean phase of those that it covers, and is masked if any that it can hear
// is.
#pragma once

#include <span>
#include <vector>

#include "radio/stages/phasor.hpp"

namespace tidelock::radio {

inline constexpr Phasor kUnsetGain = {-1e9, 0};  // Beyond the range of any correction.
constexpr bool is_mask(Phasor gain) { return gain.re == 0 && gain.im == 0; }

struct Channels {
  std::size_t in_band = 0;  // A power of two.
  std::size_t first_kept = 0;
  std::size_t taps = 0;
  bool real = false;  // If not, the two ends of the band are neighbours.
};

// `given` divides the whole band by a power of two, or is empty. Where it is set, it replaces the kept channels'
// `gains`.
void overlay(std::span<const Phasor> given, const Channels& channels, std::span<Phasor> gains);

}  // namespace tidelock::radio
