#include "coordinator/checkpoints/cut_schedule.hpp"

#include <algorithm>
#include <bit>
#include <numbers>
#include <utility>

namespace tidelock {
namespace {

constexpr double kStateBytesPerS = 200e6;  // What copying one node's snapshots may cost.
constexpr std::size_t kCostlyBytes = 1 * kMiB;
constexpr std::size_t kMostPending = 16;
constexpr std::size_t kPendingBytes = 32 * kMiB;  // Of one node, unless two snapshots are more.
constexpr Round kLeastPeriod = 8;
constexpr Duration kRateWindow = 100ms;
constexpr int kMostSlowing = 32;
constexpr double kTolerance = 1.6;  // A little over the ratio of a rounding, so that the period does not flap.
constexpr double kCatchingUp = 4;   // A run that is less ahead of its schedule's rate will soon be back at it.

Duration time_to_copy(std::uint64_t bytes) { return from_seconds(static_cast<double>(bytes) / kStateBytesPerS); }

Round nearest_power_of_two(double rounds) { return std::bit_floor(static_cast<Round>(rounds * std::numbers::sqrt2)); }

}  // namespace

// The cuts that lie between the first node and the last must fit among those that are kept.
CutSchedule::CutSchedule(Round depth, std::size_t state_bytes, Duration shortest_interval)
    : most_pending_(std::clamp<std::size_t>(kPendingBytes / (state_bytes + 1), 2, kMostPending)),
      least_period_(std::max(kLeastPeriod, depth * 4 / 3 / most_pending_)),
      least_interval_(std::max(shortest_interval, time_to_copy(state_bytes))),
      is_costly_(state_bytes >= kCostlyBytes) {}

Round CutSchedule::rounds_in(Duration time) const {
  return static_cast<Round>(std::min(rate_ * to_seconds(time), 1e15));
}

// If cuts come to nothing, they come too fast for somebody.
double CutSchedule::ideal_period(double rate) const {
  const Duration time = std::clamp(fruitless_ / 2, interval_, kMostSlowing * interval_);
  return std::max(static_cast<double>(least_period_), std::min(rate * to_seconds(time), 1e15));
}

void CutSchedule::expect(double rate, Duration notice, std::uint64_t load_bytes) {
  least_interval_ = std::max(least_interval_, notice);
  interval_ = std::max(least_interval_, time_to_copy(load_bytes));
  if (!changed_at_) period_ = nearest_power_of_two(ideal_period(rate));
}

// The period rises at once, and falls by halves: a graph that stands still will soon go on as fast as before.
void CutSchedule::note(Time now, const Reading& reading, double scheduled_rate) {
  if (!sample_) sample_ = {now, reading};
  const bool is_racing = reading.front >= sample_->second.front + 2 * period_;
  if (now - sample_->first < (is_racing ? kRateWindow : std::max(kRateWindow, interval_ / 2))) return;
  const auto [then, before] = *std::exchange(sample_, std::pair(now, reading));
  rate_ = static_cast<double>(reading.front - std::min(reading.front, before.front)) / to_seconds(now - then);
  on_track_ = true;
  if (reading.back > std::max(before.back, sparse_until_)) fruitless_ += now - then;
  if (reading.done > before.done) fruitless_ = {};

  const double ideal = ideal_period(rate_ < kCatchingUp * scheduled_rate ? std::min(rate_, scheduled_rate) : rate_);
  const double ratio = ideal / static_cast<double>(period_);
  if (!changed_at_ || ratio > kTolerance) {
    period_ = nearest_power_of_two(ideal);
    changed_at_ = now;
  } else if (ratio < 1 / kTolerance && now - *changed_at_ >= interval_) {
    period_ /= 2;
    sparse_until_ = reading.front;
    changed_at_ = now;
  }
}

}  // namespace tidelock
