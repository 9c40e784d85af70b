// Flags interference by its spectral kurtosis, the estimator of Nita and Gary. That is 1 for noise of any power, less
// for a steady carrier, and more for bursts. A narrow spectral line is the same signal as a carrier for as long as
// this looks, so only the user can say which channels to keep.
#pragma once

#include <tidelock/stage.hpp>

#include "radio/stages/frames.hpp"

namespace tidelock::radio {

// Each cell is judged together with the 15 before it in its channel, so nothing is held back.
class KurtosisFlagger {
 public:
  static constexpr std::size_t kWindowCells = 16;

  // Noise is flagged about as often as a normal variable is `sigmas` from its mean. `kept` says of each channel whether
  // it is never flagged. A window that a carrier half fills looks like noise, so with `short_windows` it also looks for
  // one in the last quarter and the last half.
  KurtosisFlagger(std::vector<bool> kept, double sigmas, bool short_windows);

  void flag(std::uint64_t cell, std::span<Cell> channels);  // Call it for every cell, in order.
  void state(State& state) { state(window_, totals_); }

 private:
  // Of the power, in whole numbers, so that what leaves the window leaves no trace.
  struct Moments {
    std::uint32_t count = 0;
    std::uint32_t sum = 0;
    std::uint64_t squares = 0;
  };
  struct Limits {
    double least = 0;
    double most = 0;
    double least_if_short = 0;
  };

  static Moments moments_of(const Cell& cell);
  bool ends_with_a_carrier(std::uint64_t cell, std::size_t channel) const;

  std::vector<bool> kept_;
  bool short_windows_;
  std::vector<Limits> limits_;   // By count: of squares / sum^2.
  std::vector<Moments> window_;  // [kWindowCells][channels]
  std::vector<Moments> totals_;
};

}  // namespace tidelock::radio
