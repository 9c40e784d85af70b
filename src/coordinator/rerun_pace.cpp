#include "coordinator/rerun_pace.hpp"

#include <cmath>

namespace tidelock {
namespace {

constexpr int kForgetting = 200;             // A least delay rises by so small a part of the time that passes.
constexpr Duration kLongestBacklog = 100ms;  // That is taken for normal.
constexpr Duration kFeedPatience = 2s;       // Feeds that stay late while re-runs give way have reasons of their own.

constexpr Duration kTarget = 40ms;
constexpr Duration kDoubling = 600ms;  // The pace doubles in this time with no excess,
constexpr Duration kHalving = 150ms;   // and halves in this with twice the target.
constexpr double kLeastShare = 0.05;   // Of a stretch a second, so that it gets there in the end.
constexpr double kFirstShare = 0.25;
constexpr Duration kBurst = 100ms;  // It cannot save up for more.

Duration above_least(Duration delay, Duration& least, Duration elapsed) {
  least = std::min(delay, least + elapsed / kForgetting);
  return delay - least;
}

}  // namespace

void Lateness::update(Time now, const Plan& plan, const Graph& graph, const Progress& progress, Duration schedule_age) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const double scheduled_rate = plan.options.clock.rate;
  const double rate = scheduled_rate > 0 ? scheduled_rate : graph.rate;
  excess_ = 0ms;
  if (rate <= 0 || (scheduled_rate <= 0 && graph.feeds.empty()) || graph.outputs.empty()) return;

  auto due = static_cast<double>(plan.options.rounds);
  if (scheduled_rate > 0) due = std::min(due, to_seconds(schedule_age) * rate);
  double fed = due;
  double saved = due;
  for (LogId log = 0; log < plan.logs.size(); ++log) {
    double& least = graph.is_feed(log) ? fed : saved;
    least = std::min(least, static_cast<double>(progress.committed(log)));
  }
  least_backlog_ = std::min(least_backlog_, kLongestBacklog);
  excess_ = above_least(from_seconds(std::max(0.0, fed - saved) / rate), least_backlog_, elapsed);
  if (scheduled_rate > 0) excess_ += excess_wait(now, from_seconds((due - fed) / rate), elapsed);
}

// For a while after feeds have been found late by themselves, whatever they do is taken for normal.
Duration Lateness::excess_wait(Time now, Duration wait, Duration elapsed) {
  if (now - feeds_on_time_at_ > kFeedPatience) feeds_on_time_at_ = now + kFeedPatience;
  if (now < feeds_on_time_at_) least_wait_ = wait;
  const Duration excess = above_least(wait, least_wait_, elapsed);
  if (excess < kTarget) feeds_on_time_at_ = std::max(feeds_on_time_at_, now);
  return excess;
}

void RerunPace::update(Time now, Round front, Round stride, std::optional<Duration> excess) {
  const double elapsed = to_seconds(std::min<Duration>(now - std::exchange(updated_at_, now), kBurst));
  if (!excess) {
    rate_ = 0;
    ceiling_ = kForever;
    return;
  }
  const auto reached = static_cast<double>(front);
  if (rate_ == 0) std::tie(rate_, allowed_) = std::pair(kFirstShare * static_cast<double>(stride), reached);

  const double room = 1 - to_seconds(*excess) / to_seconds(kTarget);
  const double most_ahead = std::max(1.0, rate_ * to_seconds(kBurst));
  // A pace that it does not keep up with says nothing about a higher one.
  const bool is_held_back = allowed_ - reached < 0.75 * most_ahead;
  if (room < 0 || is_held_back) rate_ *= std::exp2(room * elapsed / to_seconds(room < 0 ? kHalving : kDoubling));
  rate_ = std::max(rate_, kLeastShare * static_cast<double>(stride));
  allowed_ = std::clamp(allowed_ + rate_ * elapsed, reached, reached + std::max(1.0, rate_ * to_seconds(kBurst)));
  ceiling_ = static_cast<Round>(allowed_);
}

}  // namespace tidelock
