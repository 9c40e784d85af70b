#include "agent/sources/silence.hpp"

#include <algorithm>

namespace tidelock {
namespace {
constexpr Duration kTimeToFlag = 400ms;  // From the decision until a reader has the output.
constexpr Duration kLongestMargin = 1s;
constexpr Duration kFirstPeriod = 1s;
constexpr double kPauseMargin = 1.5;
}  // namespace

void Silence::note_heard(Round first, Round end, Time now) {
  if (limit_ == 0s || rate_ <= 0) return;
  // A stream often begins with what had gathered. If it comes in bursts, the next says so again.
  if (!first_heard_at_) period_began_at_ = first_heard_at_.emplace(now);
  const bool is_first_period = period_began_at_ == first_heard_at_;
  if (now - period_began_at_ > (is_first_period ? kFirstPeriod : longest_)) {
    lags_ = {Lags{}, is_first_period ? Lags{} : lags_[0]};
    period_began_at_ = now;
  }
  lags_[0].most = std::max(lags_[0].most, to_seconds(now) - static_cast<double>(first) / rate_);
  lags_[0].least = std::min(lags_[0].least, to_seconds(now) - static_cast<double>(end) / rate_);
  const Round array = array_.empty() ? 0 : array_.back().second;
  lateness_ = std::min(time_of(array - std::min(array, end)), longest_);
  is_known_ = true;
  is_flagging_ = false;
}

void Silence::note_array(Round round, bool is_last, Time now) {
  is_array_done_ = is_last;
  if (array_.empty() || array_.back().second != round) array_.emplace_back(now, round);
  while (array_.size() > 1 && array_[1].first < now - 2 * longest_) array_.pop_front();
}

Duration Silence::longest_pause() const {
  const double spread_s = std::max(lags_[0].most, lags_[1].most) - std::min(lags_[0].least, lags_[1].least);
  return std::min(from_seconds(kPauseMargin * std::max(0.0, spread_s)), longest_);
}

Round Silence::array_at(Time time) const {
  const auto later = std::ranges::upper_bound(array_, time, {}, &std::pair<Time, Round>::first);
  return later == array_.begin() ? 0 : std::prev(later)->second;
}

bool Silence::is_left_behind(Round next, Duration lead, Time now) const {
  if (!is_known_) return array_at(now - longest_) > next;
  const Round array = array_at(now);
  return array > next && (is_array_done_ || time_of(array - next) >= lead);
}

Round Silence::flag_end(Duration silent_for, Round next, Time now) {
  if (limit_ == 0s || rate_ <= 0 || silent_for == 0s) return 0;
  // Other machines are tried in turn for a silent stream, and each has heard nothing only since it began.
  silent_since_ = std::min(silent_since_, now - silent_for);
  const Duration patience = std::max(limit_ - kTimeToFlag, longest_pause());
  const Duration margin = std::max(std::min((limit_ - kTimeToFlag) / 2, kLongestMargin), longest_pause() / 2);
  if (!is_flagging_ && (now - silent_since_ < patience || !is_left_behind(next, lateness_ + margin, now))) return 0;
  is_flagging_ = is_known_ = true;
  // The array's round is old already when it gets here, so a trail as long as the patience would exceed that.
  return array_at(now - lateness_ - std::max(margin, longest_pause()));
}

}  // namespace tidelock
