#include "radio/stages/line_finder.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tidelock::radio {

// A late start must go back so far, which is why it is kept short.
std::size_t LineFinder::blocks_for(double channel_width_hz) {
  constexpr double kLongestS = 0.15;
  const double blocks = kLongestS * channel_width_hz / (kBlockCells * kSpectraPerRound);
  return blocks < 4 ? 0 : static_cast<std::size_t>(std::min<double>(blocks, kMostBlocks));
}

void LineFinder::add_cell(const Cell& cell, Sums& sums) {
  constexpr std::size_t kLag = 3;  // Spectra so far apart share almost none of their noise.
  std::array<std::int16_t, kLag + kSpectraPerRound> re = {};
  std::array<std::int16_t, kLag + kSpectraPerRound> im = {};
  std::array<std::int16_t, kLag + kSpectraPerRound> good = {};
  const auto values = std::bit_cast<std::array<std::int16_t, kSpectraPerRound>>(cell);
  for (std::size_t i = 0; i < kSpectraPerRound; ++i) {
    good[kLag + i] = (values[i] & 0xFF) != 0x80 ? 1 : 0;
    re[kLag + i] = static_cast<std::int16_t>((((values[i] & 0xFF) ^ 0x80) - 0x80) * good[kLag + i]);
    im[kLag + i] = static_cast<std::int16_t>((values[i] >> 8) * good[kLag + i]);
  }
  std::array<std::uint32_t, kSpectraPerRound> powers = {};
  for (std::size_t i = 0; i < kSpectraPerRound; ++i) {
    powers[i] = re[kLag + i] * re[kLag + i] + im[kLag + i] * im[kLag + i];
    sums.count += good[kLag + i];
    sums.powers += powers[i];
    sums.lagged_re += re[kLag + i] * re[i] + im[kLag + i] * im[i];
    sums.lagged_im += im[kLag + i] * re[i] - re[kLag + i] * im[i];
    sums.pairs += good[kLag + i] & good[i];
  }
  for (const std::uint64_t power : powers) {
    sums.squares += power * power;
    sums.cubes += power * power * power;
  }
}

LineFinder::Block LineFinder::block_of(const Sums& sums) {
  constexpr double kLeastShare = 0.2;  // Noise has that in about one block of 3,000.
  const double re = sums.lagged_re;
  const double im = sums.lagged_im;
  const double narrow = std::sqrt(re * re + im * im) / std::max(sums.pairs, 1U) * sums.count;
  return {static_cast<float>(sums.count), static_cast<float>(sums.powers), static_cast<float>(sums.squares),
          static_cast<float>(sums.cubes), narrow > kLeastShare * sums.powers ? static_cast<float>(narrow) : 0};
}

// It takes the noise out of the first three moments of the power. Then second / first^2 is 2 for a line, 1 for a
// carrier, and large for bursts. And third * first / second^2 is 1.5 for a line, 1 for a keyed carrier, and at most
// 1.14 for one whose amplitude follows a tone.
bool LineFinder::is_line(std::span<const Block> blocks) {
  const auto narrow = std::ranges::count_if(blocks, [](const Block& block) { return block.narrow > 0; });
  const auto filled = std::ranges::count_if(blocks, [](const Block& block) { return block.count > 0; });
  if (narrow < 3 || 4 * narrow < filled) return false;
  // A carrier that steps between levels may have any moments, but holds still in most blocks. A line does not.
  const auto steady = std::ranges::count_if(blocks, [](const Block& block) {
    const double first = block.narrow;
    const double noise = block.powers - first;
    const double second = static_cast<double>(block.squares) * block.count - noise * (4 * first + 2 * noise);
    return first > 0 && second < 1.12 * first * first;
  });
  if (5 * steady > 3 * filled) return false;
  const auto total = [&](float Block::*field) {
    double sum = 0;
    for (const Block& block : blocks) sum += block.*field;
    return sum;
  };
  const double count = total(&Block::count);
  const double first = total(&Block::narrow) / count;
  const double noise = total(&Block::powers) / count - first;
  const double second = total(&Block::squares) / count - noise * (4 * first + 2 * noise);
  const double third = total(&Block::cubes) / count - noise * (9 * second + noise * (18 * first + 6 * noise));
  return second > 1.25 * first * first && second < 4 * first * first && third * first > 1.17 * second * second;
}

SlowLineFinder::Glimpse LineFinder::glimpse_of(std::uint64_t cell, std::size_t channel, Sample value) const {
  const Block& last = history_[channel * blocks_ + (cell / kBlockCells + blocks_ - 1) % blocks_];
  const float narrow = std::min<float>(last.narrow / std::max(last.count, 1.0F), UINT16_MAX);
  return {value.re == kFlagged.re ? Sample{} : value, static_cast<std::uint16_t>(narrow)};
}

void LineFinder::add(std::uint64_t cell, std::span<const Cell> channels) {
  if (slow_ && slow_->wants(cell)) {
    for (std::size_t channel = 0; channel < sums_.size(); ++channel)
      slow_->add(cell, channel, glimpse_of(cell, channel, channels[channel][0]));
  }
  for (std::size_t channel = 0; channel < sums_.size(); ++channel) {
    add_cell(channels[channel], sums_[channel]);
    if ((cell + 1) % kBlockCells != 0) continue;
    const std::span blocks = std::span(history_).subspan(channel * blocks_, blocks_);
    blocks[cell / kBlockCells % blocks_] = block_of(sums_[channel]);
    sums_[channel] = {.has_line = is_line(blocks) ? 1U : 0U};
  }
}

}  // namespace tidelock::radio
