#include "radio/stages/fft_plan.hpp"

#include <algorithm>

namespace tidelock::radio {

FftPlan::FftPlan(std::size_t points, std::size_t largest_radix) : entries(points), exits{0} {
  for (std::size_t point = 0; point < points; ++point)
    half_turn.push_back(narrowed(phasor(-0.5 * static_cast<double>(point) / static_cast<double>(points))));

  twiddles.reserve(points);
  for (std::size_t length = 1; length < points; length = exits.size()) {
    const std::size_t left = points / length;
    // The first pass has few twiddles, and so registers to spare. Two passes of 4 beat one of 8 and one of 2.
    const std::size_t radix = left == 16 ? 4 : std::min(left, length == 1 || left == 8 ? 8 : largest_radix);
    // A gap keeps a butterfly's points out of each other's cache sets.
    const std::size_t stride = (exits.back() + 1) | (length >= 16 ? 1 : 0);
    passes.push_back({radix, length, stride, twiddles.data() + twiddles.size()});
    for (std::size_t k = 0; k < length; ++k) {
      for (std::size_t half = 1; half < radix; half *= 2) {
        for (std::size_t j = 0; j < half; ++j) twiddles.push_back(half_turn[(k + j * length) * (left / half)]);
      }
    }
    for (std::size_t k = length; k < radix * length; ++k) exits.push_back(exits[k - length] + stride);
  }

  for (std::size_t point = 0; point < points; ++point)
    entries[point] = entries[point / 2] / 2 + point % 2 * (points / 2);
  for (std::uint32_t& reversed : entries) reversed = exits[reversed];
}

}  // namespace tidelock::radio
