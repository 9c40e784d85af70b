#include "radio/stages/kurtosis.hpp"

#include <bit>
#include <cmath>

namespace tidelock::radio {
namespace {

constexpr std::size_t kLeastSpectra = 64;

double deviation_of(double m) { return 2 * m / std::sqrt((m - 1) * (m + 2) * (m + 3)); }

// The estimator is skewed, so this takes it for a gamma variable with its variance and skewness, by the cube root of
// Wilson and Hilferty.
double kurtosis_at(double spectra, double sigmas) {
  const double m = spectra;
  const double deviation = deviation_of(m);
  const double skew = 2 * (5 * m - 7) / ((m + 4) * (m + 5)) * std::sqrt((m + 2) * (m + 3) / (m - 1));
  const double root = 1 + skew * sigmas / 6 - skew * skew / 36;
  return 1 + deviation * 2 / skew * (root * root * root - 1);
}

// For few spectra the lower tail is nearer to a log-normal one. This is about exp(), with the same bits everywhere.
double kurtosis_below(double spectra, double sigmas) {
  double power = 1 + sigmas * deviation_of(spectra) / 16;
  for (int i = 0; i < 4; ++i) power *= power;
  return 1 / power;
}

}  // namespace

KurtosisFlagger::KurtosisFlagger(std::vector<bool> kept, double sigmas, bool short_windows)
    : kept_(std::move(kept)),
      short_windows_(short_windows),
      limits_(kWindowCells * kSpectraPerRound + 1, {0, 1}),
      window_(kWindowCells * kept_.size()),
      totals_(kept_.size()) {
  for (std::size_t count = kLeastSpectra; count < limits_.size(); ++count) {
    const auto m = static_cast<double>(count);
    const auto ratio = [&](double kurtosis) { return (kurtosis * (m - 1) / (m + 1) + 1) / m; };
    limits_[count] = {ratio(kurtosis_at(m, -sigmas)), ratio(kurtosis_at(m, sigmas)), ratio(kurtosis_below(m, sigmas))};
  }
}

// A saturated value counts as the least that it could have been.
KurtosisFlagger::Moments KurtosisFlagger::moments_of(const Cell& cell) {
  Moments moments;
  for (const std::int32_t both : std::bit_cast<std::array<std::int16_t, kSpectraPerRound>>(cell)) {
    const std::int32_t re = ((both & 0xFF) ^ 0x80) - 0x80;
    const std::int32_t im = both >> 8;
    const std::uint32_t is_there = both != std::bit_cast<std::int16_t>(kFlagged) ? 1 : 0;
    const std::uint32_t power = (re * re + im * im) & -is_there;
    moments.count += is_there;
    moments.sum += power;
    moments.squares += power * power;
  }
  return moments;
}

bool KurtosisFlagger::ends_with_a_carrier(std::uint64_t cell, std::size_t channel) const {
  Moments total;
  for (std::size_t cells = 1; cells <= kWindowCells / 2; ++cells) {
    const Moments& each = window_[(cell + 1 + kWindowCells - cells) % kWindowCells * totals_.size() + channel];
    total = {total.count + each.count, total.sum + each.sum, total.squares + each.squares};
    if (cells % (kWindowCells / 4) != 0) continue;
    const double scale = static_cast<double>(total.sum) * total.sum;
    if (static_cast<double>(total.squares) < limits_.at(total.count).least_if_short * scale) return true;
  }
  return false;
}

void KurtosisFlagger::flag(std::uint64_t cell, std::span<Cell> channels) {
  Moments* oldest = &window_[cell % kWindowCells * totals_.size()];
  for (std::size_t channel = 0; channel < totals_.size(); ++channel, ++oldest) {
    if (kept_[channel]) continue;
    const Moments newest = moments_of(channels[channel]);
    Moments& total = totals_[channel];
    total = {total.count + newest.count - oldest->count, total.sum + newest.sum - oldest->sum,
             total.squares + newest.squares - oldest->squares};
    *oldest = newest;
    const Limits& limits = limits_.at(total.count);
    const auto squares = static_cast<double>(total.squares);
    const double scale = static_cast<double>(total.sum) * total.sum;
    const bool is_like_noise = squares >= limits.least * scale && squares <= limits.most * scale;
    if (is_like_noise && !(short_windows_ && ends_with_a_carrier(cell, channel))) continue;
    // What was saturated is still counted as that, or a gain that is far too high would pass for a carrier.
    for (Sample& value : channels[channel]) value = value == kSaturated ? kSaturated : kFlagged;
  }
}

}  // namespace tidelock::radio
