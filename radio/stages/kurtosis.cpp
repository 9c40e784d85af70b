#include "radio/stages/kurtosis.hpp"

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

KurtosisFlagger::KurtosisFlagger(std::vector<bool> kept, double sigmas, bool short_windows, const Kernels& kernels)
    : kernels_(kernels),
      kept_(std::move(kept)),
      short_windows_(short_windows),
      limits_(kWindowCells * kSpectraPerRound + 1, {0, 1}),
      window_(kWindowCells * kept_.size()),
      totals_(kept_.size()),
      newest_(kept_.size()) {
  for (std::size_t count = kLeastSpectra; count < limits_.size(); ++count) {
    const auto m = static_cast<double>(count);
    const auto ratio = [&](double kurtosis) { return (kurtosis * (m - 1) / (m + 1) + 1) / m; };
    limits_[count] = {ratio(kurtosis_at(m, -sigmas)), ratio(kurtosis_at(m, sigmas)), ratio(kurtosis_below(m, sigmas))};
  }
}

bool KurtosisFlagger::ends_with_a_carrier(const Rows& rows, std::size_t channel) const {
  constexpr std::size_t kQuarter = kWindowCells / 4;
  Moments total;
  for (std::size_t first = 0; first < rows.size(); first += kQuarter) {
#pragma GCC unroll 4
    for (std::size_t row = first; row < first + kQuarter; ++row) {
      const Moments& each = rows[row][channel];
      total = {total.count + each.count, total.sum + each.sum, total.squares + each.squares};
    }
    const double scale = static_cast<double>(total.sum) * total.sum;
    if (static_cast<double>(total.squares) < limits_.at(total.count).least_if_short * scale) return true;
  }
  return false;
}

void KurtosisFlagger::flag(std::uint64_t cell, std::span<Cell> channels) {
  kernels_.take_moments(channels.first(newest_.size()), newest_.data());
  Rows rows;
  for (std::size_t age = 0; age < rows.size(); ++age)
    rows[age] = &window_[(cell + kWindowCells - age) % kWindowCells * totals_.size()];
  Moments* oldest = &window_[cell % kWindowCells * totals_.size()];
  for (std::size_t channel = 0; channel < totals_.size(); ++channel, ++oldest) {
    if (kept_[channel]) continue;
    const Moments newest = newest_[channel];
    Moments& total = totals_[channel];
    total = {total.count + newest.count - oldest->count, total.sum + newest.sum - oldest->sum,
             total.squares + newest.squares - oldest->squares};
    *oldest = newest;
    const Limits& limits = limits_.at(total.count);
    const auto squares = static_cast<double>(total.squares);
    const double scale = static_cast<double>(total.sum) * total.sum;
    const bool is_like_noise = squares >= limits.least * scale && squares <= limits.most * scale;
    if (is_like_noise && !(short_windows_ && ends_with_a_carrier(rows, channel))) continue;
    // What was saturated is still counted as that, or a gain that is far too high would pass for a carrier.
    for (Sample& value : channels[channel]) value = value == kSaturated ? kSaturated : kFlagged;
  }
}

}  // namespace tidelock::radio
