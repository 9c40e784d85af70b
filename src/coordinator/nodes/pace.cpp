#include "coordinator/nodes/pace.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidelock {
namespace {
constexpr Duration kShortWindow = 400ms;
constexpr int kShortWindowsInALongOne = 4;
constexpr int kShortWindowsInTheLongest = 8;
constexpr double kAllInTheLongest = 0.97;
constexpr Duration kLately = 3s;
constexpr Duration kUsualHalfLife = 2min;
constexpr double kNearlyAll = 0.88;  // Reports come at uneven times, which blurs a short window's rate.
// With no schedule some machine is always the limit, and the rate moves with it.
constexpr double kSlowedFlatOut = 0.4;
}  // namespace

void Pace::note(Time now, std::optional<Round> round, Duration report_period) {
  const Duration window = std::max(kShortWindow, 8 * report_period);
  usual_rate_ *= std::exp2(-to_seconds(now - std::exchange(noted_at_, now)) / to_seconds(kUsualHalfLife));
  if (!round || (!samples_.empty() && *round < samples_.back().second)) samples_.clear();
  if (round) samples_.emplace_back(now, *round);
  while (samples_.size() > 1 && now - samples_[1].first >= kShortWindowsInTheLongest * window) samples_.pop_front();

  usual_rate_ = std::max(usual_rate_, rate_over(kShortWindowsInALongOne * window).value_or(0));
  if (is_scheduled()) usual_rate_ = std::min(usual_rate_, scheduled_rate_);
  const std::optional<double> rate = rate_over(window);
  rate_ = rate.value_or(0);
  state_ = rate ? judge() : State::unknown;
  shortfall_ = find_shortfall(window);
  if (state_ == State::unknown) unknown_at_ = now;
  if (state_ == State::on_schedule) on_schedule_at_ = now;
}

double Pace::due_rate() const { return is_scheduled() ? scheduled_rate_ : kSlowedFlatOut * usual_rate_; }

bool Pace::is_newly_troubled() const {
  return noted_at_ < on_schedule_at_ + kLately ||
         (is_scheduled() && state_ == State::slowed && noted_at_ > unknown_at_ + kLately / 2);
}

std::optional<double> Pace::rate_over(Duration window) const {
  const auto after = std::ranges::upper_bound(samples_, noted_at_ - window, {}, &std::pair<Time, Round>::first);
  if (after == samples_.begin()) return std::nullopt;
  const auto [then, round] = *std::prev(after);
  return static_cast<double>(samples_.back().second - round) / to_seconds(noted_at_ - then);
}

double Pace::find_shortfall(Duration window) const {
  if (state_ == State::slowed || state_ == State::too_slow)
    return 1 - rate_ / (is_scheduled() ? scheduled_rate_ : usual_rate_);
  if (state_ != State::on_schedule) return 0;
  const double share = std::max(rate_over(kShortWindowsInALongOne * window).value_or(scheduled_rate_),
                                rate_over(kShortWindowsInTheLongest * window).value_or(scheduled_rate_)) /
                       scheduled_rate_;
  return share < kAllInTheLongest && kNearlyAll * rate_ < scheduled_rate_ ? 1 - share : 0;
}

Pace::State Pace::judge() const {
  if (!is_scheduled()) return rate_ < kSlowedFlatOut * usual_rate_ ? State::slowed : State::flat_out;
  if (rate_ >= kNearlyAll * scheduled_rate_) return State::on_schedule;
  // One that never could keep up is going flat out too.
  const double share = usual_rate_ >= kNearlyAll * scheduled_rate_ ? 1 : kSlowedFlatOut;
  return rate_ < share * usual_rate_ ? State::slowed : State::too_slow;
}

}  // namespace tidelock
