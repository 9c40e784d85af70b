// Flags interference by its spectral kurtosis, the estimator of Nita and Gary. That is 1 for noise of any power, less
// for a steady carrier, and more for bursts. A narrow spectral line is the same signal as a carrier for as long as
// this looks, so only the user can say which channels to keep.
#pragma once

#include <tidelock/stage.hpp>

#include "radio/stages/kernels/kernels.hpp"

namespace tidelock::radio {

// Each cell is judged together with the 15 before it in its channel, so nothing is held back.
class KurtosisFlagger {
 public:
  static constexpr std::size_t kWindowCells = 16;

  // Noise is flagged about as often as a normal variable is `sigmas` from its mean. `kept` says of each channel whether
  // it is never flagged. A window that a carrier half fills looks like noise, so with `short_windows` it also looks for
  // one in the last quarter and the last half.
  KurtosisFlagger(std::vector<bool> kept, double sigmas, bool short_windows, const Kernels& kernels = chosen_kernels());

  void flag(std::uint64_t cell, std::span<Cell> channels);  // Call it for every cell, in order.
  void state(State& state) { state(window_, totals_); }

 private:
  struct Limits {
    double least = 0;
    double most = 0;
    double least_if_short = 0;
  };

  using Rows = std::array<const Moments*, kWindowCells / 2>;  // Of the window, from the newest back.

  bool ends_with_a_carrier(const Rows& rows, std::size_t channel) const;

  const Kernels& kernels_;
  std::vector<bool> kept_;
  bool short_windows_;
  std::vector<Limits> limits_;   // By count: of squares / sum^2.
  std::vector<Moments> window_;  // [kWindowCells][channels]
  std::vector<Moments> totals_;  // They are whole numbers, so what leaves the window leaves no trace.
  std::vector<Moments> newest_;
};

}  // namespace tidelock::radio
