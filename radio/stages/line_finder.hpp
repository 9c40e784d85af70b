// Tells a spectral line that is narrower than its channel from a carrier, which it resembles for as long as the
// kurtosis flagger looks. Both are alike from one spectrum to the next. But over a longer time a line's power has the
// exponential distribution of noise, and that of a carrier has no such tail, even if it is keyed or modulated.
#pragma once

#include <tidelock/stage.hpp>

#include "radio/stages/slow_line_finder.hpp"

namespace tidelock::radio {

// It goes by the last few whole blocks, and by nothing older, so that a stage which starts late soon has the same bits.
class LineFinder {
 public:
  static constexpr std::size_t kBlockCells = 16;
  static constexpr std::size_t kMostBlocks = 64;

  static std::size_t blocks_for(double channel_width_hz);  // 0 where channels are hardly wider than any line.
  static std::size_t channel_bytes(std::size_t blocks) {
    return blocks == 0 ? 0 : blocks * sizeof(Block) + sizeof(Sums);
  }

  // With a `stride`, it has a SlowLineFinder too.
  LineFinder(std::size_t channels, std::size_t blocks, std::size_t stride)
      : blocks_(blocks), history_(channels * blocks), sums_(channels) {
    if (stride > 0) slow_.emplace(channels, stride);
  }

  bool has_line(std::size_t channel) const {
    return sums_[channel].has_line != 0 || (slow_ && slow_->has_line(channel));
  }
  void add(std::uint64_t cell, std::span<const Cell> channels);  // Call it for every cell, in order.
  void state(State& state) {
    state(history_, sums_);
    if (slow_) slow_->state(state);
  }

 private:
  // Of the block under way.
  struct Sums {
    std::uint32_t count = 0;
    std::uint32_t powers = 0;
    std::uint64_t squares = 0;
    std::uint64_t cubes = 0;
    std::int32_t lagged_re = 0;  // Of each value times the conjugate of an earlier one.
    std::int32_t lagged_im = 0;
    std::uint32_t pairs = 0;
    std::uint32_t has_line = 0;  // By the blocks before it.
  };
  struct Block {
    float count = 0;
    float powers = 0;
    float squares = 0;
    float cubes = 0;
    float narrow = 0;  // The part of `powers` that is in a narrow signal, if that stands out.
  };

  static void add_cell(const Cell& cell, Sums& sums);
  static Block block_of(const Sums& sums);
  static bool is_line(std::span<const Block> blocks);
  SlowLineFinder::Glimpse glimpse_of(std::uint64_t cell, std::size_t channel, Sample value) const;

  std::size_t blocks_;
  std::vector<Block> history_;  // [channels][blocks]
  std::vector<Sums> sums_;
  std::optional<SlowLineFinder> slow_;
};

}  // namespace tidelock::radio
