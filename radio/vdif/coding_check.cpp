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
// Samplers of 2 bits put a third of their values in the outer codes, which the wrong sign bit makes two thirds.
constexpr double kMostOuterOfTwoBits = 0.55;
constexpr std::int64_t kEnoughOfTwoBits = 4000;  // To tell that share to within 0.008.
constexpr const char* kOtherwise = "or if the samples really are so, give --trust-coding";

}  // namespace

std::int64_t CodingCheck::count_between(int lowest, int highest) const {
  return std::accumulate(counts_.begin() + 128 + lowest, counts_.begin() + 129 + highest, std::int64_t{0});
}

void CodingCheck::see(ByteView values, std::uint32_t bits, bool is_clipped) {
  if (state_ == State::sound || bits == 1) return;
  for (const std::byte value : values) ++counts_[std::to_integer<std::size_t>(value) ^ 0x80];
  count_ += std::ssize(values);
  has_clipped_ |= is_clipped;
  const std::int64_t enough = bits == 2 ? kEnoughOfTwoBits : kEnoughForTheSign;
  if (count_ < (misfit_.empty() ? enough : kMostCounted)) return;

  const Finding finding = bits == 2 ? judge_two_bits() : judge(bits);
  if (finding == Finding::too_few) return;
  if (finding == Finding::sound) misfit_.clear();
  state_ = finding == Finding::sound ? State::sound : State::looking_on;
  counts_ = {};
  count_ = 0;
  has_clipped_ = false;
}

CodingCheck::Finding CodingCheck::blame_the_sign() {
  misfit_ = fmt::format("its samples crowd at both ends of their range; {} --twos-complement, {}",
                        twos_complement_ ? "leave out" : "give", kOtherwise);
  return Finding::not_sound;
}

CodingCheck::Finding CodingCheck::judge_two_bits() {
  const std::array codes = {count_between(-127, -17), count_between(-16, 0), count_between(1, 16),
                            count_between(17, 127)};
  const std::int64_t outer = codes.front() + codes.back();
  if (static_cast<double>(outer) > kMostOuterOfTwoBits * static_cast<double>(count_) &&
      8 * std::min(codes.front(), codes.back()) > outer)
    return blame_the_sign();
  return 50 * std::ranges::min(codes) > count_ ? Finding::sound : Finding::not_sound;
}

CodingCheck::Finding CodingCheck::judge(std::uint32_t bits) {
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

  if (static_cast<double>(low + high) > kMostOuterToInner * static_cast<double>(inner) &&
      8 * std::min(low, high) > low + high && 8 * (low + high) > count_)
    return blame_the_sign();
  if (count_ < kEnoughForTheMean) return Finding::too_few;
  if (bits == 4 && is_noise && std::abs(mean - (symmetric_ ? kHalfStep : -kHalfStep)) < kHalfStep / 2.0) {
    misfit_ = fmt::format("its samples' mean is {:+.1f}, which is half a step from zero; {} --symmetric, {}", mean,
                          symmetric_ ? "leave out" : "give", kOtherwise);
    return Finding::not_sound;
  }
  return is_noise ? Finding::sound : Finding::not_sound;
}

}  // namespace tidelock::radio
