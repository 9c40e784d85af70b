#include "agent/sources/source_pace.hpp"

#include <algorithm>
#include <cmath>

namespace tidelock {
namespace {

constexpr Duration kLongestLookBack = 30s;
constexpr double kTolerance = 0.1;
constexpr double kStepBackS = 0.25;
constexpr double kAwaitedSeconds = 60;           // A recording may be played in real time, and begin this early.
constexpr double kWrongClockSeconds = 1500;      // Less than any error of date or time zone.
constexpr double kWrongDateSeconds = 12 * 3600;  // The night would be over before it came to round 0.

}  // namespace

// The first half of its life is left out, since it begins with a burst of what had gathered in its pipe.
void SourcePace::note(std::int64_t round, Time now) {
  if (!recent_.empty() && recent_.back().round == round) return;
  recent_.push_back({round, now});
  first_ = first_.value_or(recent_.back());
  const Time since = now - std::min<Duration>((now - first_->time) / 2, kLongestLookBack);
  while (recent_.size() > 2 && recent_[1].time <= since) recent_.pop_front();
}

// A busy host only makes marks late, so each half of the time is judged by its promptest.
bool SourcePace::keeps_time(double rate) const {
  const auto lag_s = [&](const Mark& mark) { return to_seconds(mark.time) - static_cast<double>(mark.round) / rate; };
  const auto middle = recent_.begin() + std::ssize(recent_) / 2;
  const double drift_s = lag_s(*std::ranges::min_element(middle, recent_.end(), {}, lag_s)) -
                         lag_s(*std::ranges::min_element(recent_.begin(), middle, {}, lag_s));
  return std::abs(drift_s) < kTolerance * to_seconds(recent_.back().time - recent_.front().time) / 2;
}

bool SourcePace::stays_behind(Round log_end, double rate, bool is_live) const {
  if (rate == 0 || recent_.size() < 2) return false;
  const auto seconds = [&](std::int64_t rounds) { return static_cast<double>(rounds) / rate; };
  const Mark& latest = recent_.back();
  const double behind_s = seconds(std::min(-first_->round, static_cast<std::int64_t>(log_end) - latest.round));
  if (behind_s <= kAwaitedSeconds) return false;
  const double pace = seconds(latest.round - recent_.front().round) / to_seconds(latest.time - recent_.front().time);
  if (behind_s > (is_live ? kWrongClockSeconds : kWrongDateSeconds) && keeps_time(rate)) return true;
  // A recording may be read at any pace, and its files may overlap. Only a clock that is stuck goes round each second.
  int steps_back = 0;
  for (std::size_t i = 1; i < recent_.size(); ++i)
    steps_back += seconds(recent_[i - 1].round - recent_[i].round) > kStepBackS ? 1 : 0;
  return std::abs(pace) < kTolerance && steps_back > 1 && steps_back * 2s > latest.time - recent_.front().time;
}

}  // namespace tidelock
