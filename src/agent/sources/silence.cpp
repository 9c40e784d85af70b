#include "agent/sources/silence.hpp"

#include <algorithm>

namespace tidelock {
namespace {
constexpr Duration kTimeToFlag = 400ms;  // From the decision until a reader has the output.
constexpr Duration kLongestTrail = 2s;
constexpr double kPauseMargin = 1.5;
}  // namespace

void Silence::note_heard(Round first, Round end, Time now) {
  if (limit_ == 0s || rate_ <= 0) return;
  if (now - period_began_at_ > longest_) {
    lags_ = {Lags{}, lags_[0]};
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

Round Silence::flag_end(Duration silent_for, Round next, Time now) {
  if (limit_ == 0s || rate_ <= 0 || array_.empty()) return 0;
  const Duration patience = std::max(limit_ - kTimeToFlag, longest_pause());
  if (silent_for < (is_flagging_ ? 1ns : patience)) return 0;
  const Duration trail = std::max(std::min(limit_ - kTimeToFlag, kLongestTrail), longest_pause());
  if (!is_flagging_) {
    const Round array = array_.back().second;
    const Duration lead = is_known_ ? lateness_ + trail / 2 : std::max(longest_, limit_);
    const bool has_waited = is_array_done_ && now - array_.back().first > lead;
    if (array <= next || (time_of(array - next) < lead && !has_waited)) return 0;
    is_flagging_ = is_known_ = true;
  }
  const auto later = std::ranges::upper_bound(array_, now - lateness_ - trail, {}, &std::pair<Time, Round>::first);
  return later == array_.begin() ? 0 : std::prev(later)->second;
}

}  // namespace tidelock
