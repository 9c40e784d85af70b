#include "radio/stages/integrator.hpp"

#include <algorithm>

namespace tidelock::radio {
namespace {

// The tiles' 32-bit sums are moved to 64-bit ones before they can overflow.
constexpr std::uint32_t kCarrySpectra = 1 << 16;
static_assert(std::int64_t{kCarrySpectra} * 2 * 127 * 127 <= INT32_MAX && kCarrySpectra % kBatchSpectra == 0);

bool reaches_minimum(const Series& series) {
  std::uint8_t found = 0;  // No early exit, so that the loop is vectorised.
  for (const std::byte part : std::as_bytes(std::span(series))) found |= part == std::byte{0x80};
  return found != 0;
}

}  // namespace

Integrator::Integrator(std::size_t inputs)
    : inputs_(inputs), batch_(divide_up(inputs, kInputMultiple) * kInputMultiple) {
  std::size_t tiles = 0;
  for (std::size_t strip = 0; strip < batch_.size(); strip += kTileInputs) tiles += batch_.size() - strip;
  tiles_.resize(tiles);
  flags_.reserve(inputs);
}

void Integrator::add_batch() {
  if (spectra_ != 0 && spectra_ % kCarrySpectra == 0) carry();
  take_out_flags();
  kernels_.cross_multiply(batch_, tiles_.data());
  spectra_ += kBatchSpectra;
}

// Zeroes flagged samples and counts them. Only pairs of inputs that both have flags cost any time.
void Integrator::take_out_flags() {
  flags_.clear();
  for (std::size_t input = 0; input < inputs_; ++input) {
    if (!reaches_minimum(batch_[input])) continue;
    Flags& flags = flags_.emplace_back(Flags{input, {}});
    for (std::size_t t = 0; t < kBatchSpectra; ++t) {
      Sample& sample = batch_[input][t];
      flags.spectra[t] = sample == kFlagged;
      sample = flags.spectra[t]
                   ? Sample{}
                   : Sample{std::max<std::int8_t>(sample.re, -127), std::max<std::int8_t>(sample.im, -127)};
    }
    both_flagged_.resize(baseline_count(inputs_));
    for (const Flags& first : flags_) {
      both_flagged_[baseline_index(first.input, input)] += (first.spectra & flags.spectra).count();
    }
  }
}

template <class Visit>
void Integrator::drain_tiles(Visit visit) {
  Tile* tile = tiles_.data();
  for (std::size_t strip = 0; strip < batch_.size(); strip += kTileInputs) {
    for (std::size_t second = strip; second < batch_.size(); ++second, ++tile) {
      for (std::size_t first = strip; first < strip + kTileInputs && first <= second && second < inputs_; ++first) {
        visit(first, second, Sum{tile->re[first - strip], tile->im[first - strip]});
      }
      *tile = {};
    }
  }
}

void Integrator::carry() {
  carried_.resize(baseline_count(inputs_));
  drain_tiles([&](std::size_t first, std::size_t second, Sum sum) {
    Sum& total = carried_[baseline_index(first, second)];
    total = {total.re + sum.re, total.im + sum.im};
  });
}

void Integrator::finish(std::span<Visibility> baselines) {
  const auto flagged = [&](std::size_t first, std::size_t second) {
    return both_flagged_.empty() ? 0 : both_flagged_[baseline_index(first, second)];
  };
  drain_tiles([&](std::size_t first, std::size_t second, Sum sum) {
    const std::size_t baseline = baseline_index(first, second);
    const Sum earlier = carried_.empty() ? Sum{} : carried_[baseline];
    baselines[baseline] = {static_cast<float>(earlier.re + sum.re), static_cast<float>(earlier.im + sum.im),
                           spectra_ - flagged(first, first) - flagged(second, second) + flagged(first, second)};
  });
  carried_.clear();
  both_flagged_.clear();
  spectra_ = 0;
}

}  // namespace tidelock::radio
