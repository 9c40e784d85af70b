#include "radio/vdif/coding_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidelock::radio {
namespace {

constexpr std::int64_t kEnoughForTheSign = 1000;
constexpr std::int64_t kEnoughForTheMean = 10'000;  // That of so much noise is within 0.5 of its true value.
constexpr std::int64_t kMostCounted = 1'000'000;
// Clipped noise has fewer values in the outer half of its range than in the inner, and a pure tone at most twice as
// many.
constexpr double kMostOuterToInner = 2.5;

}  // namespace

std::int64_t CodingCheck::count_between(int lowest, int highest) const {
  return std::accumulate(counts_.begin() + 128 + lowest, counts_.begin() + 129 + highest, std::int64_t{0});
}

void CodingCheck::see(ByteView values, std::uint32_t bits, bool is_clipped) {
  if (state_ == State::sound || bits < 4) return;
  for (const std::byte value : values) ++counts_[std::to_integer<std::size_t>(value) ^ 0x80];
  count_ += std::ssize(values);
  has_clipped_ |= is_clipped;
  if (count_ < (misfit_.empty() ? kEnoughForTheSign : kMostCounted)) return;

  // The outermost codes are left out, since a digitiser that clips has those too.
  const int zero = bits == 8 || symmetric_ ? 0 : -kHalfStep;
  const int half = bits == 8 ? 64 : 8 * kHalfStep;
  const int most = bits == 8 ? 126 : 14 * kHalfStep;
  const std::int64_t low = count_between(zero - most, zero - half - 1);
  const std::int64_t high = count_between(zero + half + 1, zero + most);
  const std::int64_t inner = count_between(zero - half, zero + half);
  double mean = 0;
  for (int value = -128; value < 128; ++value) mean += value * static_cast<double>(counts_[value + 128]);
  mean /= static_cast<double>(count_);
  const bool is_noise = 2 * inner > count_ && 10 * std::ranges::max(counts_) < 9 * count_ && !has_clipped_;
  constexpr const char* kOtherwise = "or if the samples really are so, give --trust-coding";

  if (static_cast<double>(low + high) > kMostOuterToInner * static_cast<double>(inner) &&
      8 * std::min(low, high) > low + high && 8 * (low + high) > count_) {
    misfit_ = fmt::format("its samples crowd at both ends of their range; {} --twos-complement, {}",
                          twos_complement_ ? "leave out" : "give", kOtherwise);
  } else if (count_ < kEnoughForTheMean) {
    return;
  } else if (bits == 4 && is_noise && std::abs(mean - (symmetric_ ? kHalfStep : -kHalfStep)) < kHalfStep / 2.0) {
    misfit_ = fmt::format("its samples' mean is {:+.1f}, which is half a step from zero; {} --symmetric, {}", mean,
                          symmetric_ ? "leave out" : "give", kOtherwise);
  } else if (is_noise) {
    misfit_.clear();
    state_ = State::sound;
    return;
  }
  state_ = State::looking_on;
  counts_ = {};
  count_ = 0;
  has_clipped_ = false;
}

}  // namespace tidelock::radio
