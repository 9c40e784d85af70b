// The passes of a Fourier transform, their twiddles, and where its points lie while it is made.
#pragma once

#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {

struct FftPlan {
  FftPlan(std::size_t points, std::size_t largest_radix);  // A power of two from 4 on; and 4 or 8.
  FftPlan(const FftPlan&) = delete;                        // The passes point into it.

  std::vector<FftPass> passes;
  std::vector<Complex> twiddles;
  // As in Channelise.
  std::vector<Complex> half_turn;
  std::vector<std::uint32_t> entries;
  std::vector<std::uint32_t> exits;
};

}  // namespace tidelock::radio
