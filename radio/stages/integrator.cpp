#include "radio/stages/integrator.hpp"

#include <algorithm>
#include <cstring>

namespace tidelock::radio {
namespace {

// The tiles' 32-bit sums are moved to 64-bit ones before they can overflow.
constexpr std::uint32_t kCarrySpectra = 1 << 16;
static_assert(std::int64_t{kCarrySpectra} * 2 * 127 * 127 <= INT32_MAX && kCarrySpectra % kBatchSpectra == 0);

// A small array's sums stay in the cache, and its engine may have thousands of channels.
constexpr std::size_t kSmallArray = 64;

std::size_t batches_at_once(std::size_t inputs) { return inputs <= 1024 ? 2 : kMostBatches; }

bool reaches_minimum(const Series& series) {
  std::uint8_t found = 0;  // No early exit, so that the loop is vectorised.
  for (const std::byte part : std::as_bytes(std::span(series))) found |= part == std::byte{0x80};
  return found != 0;
}

// Eight samples at a time, which every CPU can do.
BadSpectra take_out(std::size_t input, Series& series, std::uint32_t& saturated) {
  using Lanes = std::int16_t __attribute__((vector_size(16)));
  using Parts = std::int8_t __attribute__((vector_size(16)));
  Lanes bits = {};
  Lanes counts = {};
  for (std::size_t first = 0; first < kBatchSpectra; first += 8) {
    Lanes samples;
    std::memcpy(&samples, &series[first], sizeof samples);
    const auto at_minimum = reinterpret_cast<Lanes>(reinterpret_cast<Parts>(samples) == -128);
    const Lanes good = at_minimum == 0;
    bits = bits << 1 | (~good & 1);
    counts -= ~good & (at_minimum != -1);
    samples &= good;
    std::memcpy(static_cast<void*>(&series[first]), &samples, sizeof samples);
  }
  for (std::size_t lane = 0; lane < 8; ++lane) saturated += counts[lane];
  BadSpectra bad = {input};
  std::memcpy(bad.bits, &bits, sizeof bad.bits);
  return bad;
}

}  // namespace

Integrator::Integrator(std::size_t inputs)
    : inputs_(inputs), batch_(divide_up(inputs, kInputMultiple) * kInputMultiple), saturated_(inputs) {
  std::size_t tiles = 0;
  for (std::size_t strip = 0; strip < batch_.size(); strip += kTileInputs) tiles += batch_.size() - strip;
  tiles_.resize(tiles);
  waiting_ = {.inputs = batch_.size(), .room = batches_at_once(inputs)};
}

void Integrator::add_batch(std::size_t spectra) {
  if (spectra_ != 0 && spectra_ % kCarrySpectra == 0) carry();
  if (spectra < kBatchSpectra) {
    for (Series& series : batch_) std::ranges::fill(std::span(series).subspan(spectra), Sample{});
  }
  take_out_bad_spectra();
  spectra_ += spectra;
  if (inputs_ <= kFewInputs && kernels_.multiply_few != nullptr)
    return kernels_.multiply_few(std::span(batch_).first(inputs_), tiles_.data());
  if (batch_.size() <= kSmallArray) {
    FactorLine lines[kSmallArray * kMostFactorBytes / sizeof(FactorLine)];
    const bool are_small = kernels_.split(batch_, {lines, batch_.size(), 1, 0});
    return kernels_.cross_multiply({lines, batch_.size(), 1, 1, are_small}, tiles_.data());
  }
  lines_.resize(waiting_.room * batch_.size() * kernels_.factor_bytes / sizeof(FactorLine));
  waiting_.lines = lines_.data();
  waiting_.are_small &= kernels_.split(batch_, waiting_);
  if (++waiting_.batches == waiting_.room) multiply();
}

void Integrator::multiply() {
  if (waiting_.batches > 0) kernels_.cross_multiply(waiting_, tiles_.data());
  waiting_.batches = 0;
  waiting_.are_small = true;
}

// The sums are exact, so it does not show when they were made, and a checkpoint fits any kernels.
void Integrator::state(State& state) {
  multiply();
  state(batch_, tiles_, carried_, both_bad_, saturated_, spectra_);
}

// Zeroes them and counts them. Only pairs of inputs that both have some cost any time.
void Integrator::take_out_bad_spectra() {
  if (!kernels_.reaches_limits({batch_[0].data(), inputs_ * kBatchSpectra})) return;
  bad_.clear();
  for (std::size_t input = 0; input < inputs_; ++input) {
    if (reaches_minimum(batch_[input])) bad_.push_back(take_out(input, batch_[input], saturated_[input]));
  }
  if (bad_.empty()) return;
  both_bad_.resize(baseline_count(inputs_));
  kernels_.count_both_bad(bad_, both_bad_.data());
}

template <class Visit>
void Integrator::drain_tiles(Visit visit) {
  multiply();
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

template <class Baseline, class Count>
void Integrator::finish_as(std::span<Baseline> baselines, std::span<Count> saturated) {
  using Part = decltype(Baseline::re);
  const auto bad = [&](std::size_t first, std::size_t second) {
    return both_bad_.empty() ? 0 : both_bad_[baseline_index(first, second)];
  };
  drain_tiles([&](std::size_t first, std::size_t second, Sum sum) {
    const std::size_t baseline = baseline_index(first, second);
    const Sum earlier = carried_.empty() ? Sum{} : carried_[baseline];
    baselines[baseline] = {static_cast<Part>(earlier.re + sum.re), static_cast<Part>(earlier.im + sum.im),
                           spectra_ - bad(first, first) - bad(second, second) + bad(first, second)};
  });
  carried_.clear();
  both_bad_.clear();
  std::ranges::copy(saturated_, saturated.begin());
  std::ranges::fill(saturated_, 0);
  spectra_ = 0;
}

void Integrator::finish(std::span<Visibility> baselines, std::span<std::uint32_t> saturated) {
  finish_as(baselines, saturated);
}

void Integrator::finish(std::span<ExactVisibility> baselines, std::span<std::int64_t> saturated) {
  finish_as(baselines, saturated);
}

}  // namespace tidelock::radio
