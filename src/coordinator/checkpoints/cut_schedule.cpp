#include "coordinator/checkpoints/cut_schedule.hpp"

#include <algorithm>
#include <utility>

namespace tidelock {
namespace {

constexpr double kStateBytesPerS = 200e6;  // The slowest copying of a snapshot that is given an equal rest.
constexpr Round kMostUnderWay = 8;
constexpr std::size_t kStateBytesUnderWay = 16 * kMiB;  // Of one node, unless a single snapshot is larger.
constexpr Round kLeastLead = 8;
constexpr int kMostMisses = 12;
constexpr Duration kRateWindow = 100ms;

}  // namespace

CutSchedule::CutSchedule(Round depth, std::size_t state_bytes, Duration shortest_period)
    : depth_(depth),
      most_under_way_(std::clamp<Round>(kStateBytesUnderWay / (state_bytes + 1), 1, kMostUnderWay)),
      shortest_period_(shortest_period),
      longest_period_(std::max(shortest_period, from_seconds(static_cast<double>(state_bytes) / kStateBytesPerS))) {}

Round CutSchedule::rounds_in(Duration time) const {
  return static_cast<Round>(std::min(rate_ * to_seconds(time), 1e15));
}

void CutSchedule::note_front(Time now, Round front) {
  front_ = front;
  const bool has_crossed = !under_way_.empty() && front >= under_way_.front() + depth_;
  crossed_at_ = has_crossed ? std::min(crossed_at_, now) : kNever;
  if (sample_) {
    const auto [then, front_then] = *sample_;
    if (now - then < kRateWindow) return;
    rate_ = static_cast<double>(front - std::min(front, front_then)) / to_seconds(now - then);
    on_track_ = true;
  }
  sample_ = {now, front};
}

// After copying a large state, the machines rest for as long as that took.
void CutSchedule::finish_before(Time now, Round cut) {
  if (std::erase_if(under_way_, [&](Round each) { return each < cut; }) == 0) return;
  misses_ = 0;
  const Duration took = now - std::min(now, std::exchange(crossed_at_, kNever));
  rest_until_ = now + std::min(took, longest_period_) - shortest_period_;
}

void CutSchedule::abandon(const std::vector<Round>& missed) {
  const auto was_missed = [&](Round cut) { return std::ranges::count(missed, cut) > 0; };
  if (std::erase_if(under_way_, was_missed) > 0) misses_ = std::min(misses_ + 1, kMostMisses);
}

void CutSchedule::name_next(Time now, Duration notice, Round held) {
  if (now < rest_until_) return;
  const Duration ahead = std::max(shortest_period_, notice);
  const Round lead = std::max(kLeastLead << misses_, rounds_in(ahead));
  const Round next = std::max(front_, held) + lead + lead * misses_ / 2;
  // A cut that was named during a burst, such as a replay, can be minutes away at the present rate.
  if (now - named_at_ >= 2 * ahead) std::erase_if(under_way_, [&](Round cut) { return cut > next + lead; });

  const Round allowed = std::min(most_under_way_, 1 + depth_ / lead);
  // A cut is under way while the front comes up to it, while it crosses the graph, and while its snapshots are stored.
  const Round spacing = (lead + depth_ + lead) / allowed;
  if (!under_way_.empty() && (under_way_.size() >= allowed || next < under_way_.back() + std::max<Round>(1, spacing)))
    return;
  under_way_.push_back(next);
  named_at_ = now;
}

}  // namespace tidelock
