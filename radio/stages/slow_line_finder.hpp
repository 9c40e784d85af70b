// Finds a line that is so narrow that it holds still within a block of the LineFinder, as a carrier does. Over 0.15 s
// such a line fades as noise does. So do a few carriers close together, but they fill only a few bins of a fine
// spectrum. One value in every few cells is enough to count those, since it does not matter where they alias to.
#pragma once

#include <tidelock/stage.hpp>

#include "radio/stages/frames.hpp"

namespace tidelock::radio {

class SlowLineFinder {
 public:
  struct Glimpse {
    Sample value = {};
    std::uint16_t narrow = 0;  // The mean power of the narrow signal in the block before it.
  };
  static constexpr std::size_t kGlimpses = 256;

  static std::size_t stride_for(double channel_width_hz);  // In cells; 0 where a block is long enough by itself.
  static std::size_t cells_remembered(std::size_t stride) { return (kGlimpses + kJudgedEvery) * stride; }
  static std::size_t channel_bytes(std::size_t stride) { return stride == 0 ? 0 : kGlimpses * sizeof(Glimpse) + 1; }

  SlowLineFinder(std::size_t channels, std::size_t stride)
      : stride_(stride), glimpses_(channels * kGlimpses), has_line_(channels) {}

  bool has_line(std::size_t channel) const { return has_line_[channel] != 0; }
  bool wants(std::uint64_t cell) const { return cell % stride_ == 0; }
  void add(std::uint64_t cell, std::size_t channel, Glimpse glimpse);
  void state(State& state) { state(glimpses_, has_line_); }

 private:
  static constexpr std::size_t kJudgedEvery = 16;  // Glimpses.

  std::size_t stride_;
  std::vector<Glimpse> glimpses_;  // [channels][kGlimpses]
  std::vector<std::uint8_t> has_line_;
};

}  // namespace tidelock::radio
