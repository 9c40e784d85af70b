#include "coordinator/runs/rerun_pace.hpp"

#include <cmath>

namespace tidelock {
namespace {

constexpr int kForgetting = 200;             // A least delay rises by so small a part of the time that passes.
constexpr Duration kLongestBacklog = 100ms;  // That is taken for normal.
constexpr Duration kFeedPatience = 2s;       // Feeds that stay late while re-runs give way have reasons of their own.

constexpr Duration kSmoothing = 300ms;
constexpr Duration kLongestSwing = 1200ms;  // A stream whose rate must be proven comes a second at a time.

constexpr Duration kTarget = 50ms;
constexpr Duration kDoubling = 600ms;  // The pace doubles in this time with no excess,
constexpr Duration kHalving = 150ms;   // and halves in this with twice the target.
constexpr double kLeastShare = 0.05;   // Of a stretch a second, so that it gets there in the end.
constexpr double kFirstShare = 0.25;
constexpr Duration kBurst = 100ms;  // It cannot save up for more.

}  // namespace

Duration UsualDelay::excess(Duration delay, Duration elapsed) {
  const double weight = std::min(1.0, to_seconds(elapsed) / to_seconds(kSmoothing));
  mean = mean ? *mean + from_seconds(weight * to_seconds(delay - *mean)) : delay;
  least = std::min(*mean, least + elapsed / kForgetting);

  current = {std::min(current.trough, delay), std::max(current.peak, delay)};
  if ((watched += elapsed) >= kLongestSwing) {
    const Duration rise = std::exchange(watched, {}) / kForgetting;
    last = std::exchange(current, {});
    usual = usual ? Swing{std::min(last.trough, usual->trough + rise), std::min(last.peak, usual->peak + rise)} : last;
  }
  if (!usual || usual->peak - usual->trough < 2 * kLongestBacklog) return delay - least;
  return std::max(std::min(last.trough, current.trough) - usual->trough, delay - usual->peak);
}

void Lateness::update(Time now, const Plan& plan, const Graph& graph, const CutShape& shape, const Rest& rest,
                      const Progress& progress, Duration schedule_age, Duration feed_lag) {
  const Duration elapsed = now - std::exchange(updated_at_, now);
  const double scheduled_rate = plan.options.clock.rate;
  const double rate = scheduled_rate > 0 ? scheduled_rate : graph.rate;
  excess_ = 0ms;
  if (rate <= 0 || (scheduled_rate <= 0 && graph.feeds.empty()) || graph.outputs.empty()) return;

  auto due = static_cast<double>(plan.options.rounds);
  if (scheduled_rate > 0) due = std::min(due, to_seconds(schedule_age) * rate);
  double fed = due;
  for (LogId log = 0; graph.is_feed(log); ++log) fed = std::min(fed, static_cast<double>(progress.committed(log)));
  const double aim = due - to_seconds(feed_lag) * rate;  // The clocks leave the rest waiting.
  double backlog = 0;
  for (LogId log = graph.feeds.size(); log < plan.logs.size(); ++log) {
    const NodeId node = graph.log(log).node;
    const Round most_lead = plan.options.clock.pacing == Pacing::barrier ? 0 : shape.offset[node];
    const double possible = std::min({aim + static_cast<double>(rest.lead(node)), fed + static_cast<double>(most_lead),
                                      static_cast<double>(plan.options.rounds)});
    backlog = std::max(backlog, possible - static_cast<double>(progress.committed(log)));
  }
  backlog_.least = std::min(backlog_.least, kLongestBacklog);
  // While no input flows there is no backlog, which says nothing of what is usual.
  if (backlog > 0) excess_ = backlog_.excess(from_seconds(backlog / rate), elapsed);
  // A feed that has fallen silent gets later all the time, however far re-runs give way.
  if (std::exchange(fed_, fed) != fed) fed_at_ = now;
  if (now - fed_at_ > kFeedPatience) wait_ = {};
  if (scheduled_rate > 0) excess_ += excess_wait(now, from_seconds((due - fed) / rate), elapsed);
  if (now - fed_at_ > kFeedPatience && fed < due) excess_ = 0ms;
}

// For a while after feeds have been found late by themselves, whatever they do is taken for normal.
Duration Lateness::excess_wait(Time now, Duration wait, Duration elapsed) {
  if (now - feeds_on_time_at_ > kFeedPatience) feeds_on_time_at_ = now + kFeedPatience;
  if (now < feeds_on_time_at_) wait_.forget();
  const Duration excess = wait_.excess(wait, elapsed);
  if (excess < kTarget) feeds_on_time_at_ = std::max(feeds_on_time_at_, now);
  return excess;
}

void RerunPace::update(Time now, Round front, Round stride, std::optional<Duration> excess) {
  const double passed = to_seconds(now - std::exchange(updated_at_, now));
  const double elapsed = std::min(passed, to_seconds(kBurst));
  if (!excess) {
    rate_ = 0;
    ceiling_ = kForever;
    return;
  }
  const auto reached = static_cast<double>(front);
  const auto stretch = static_cast<double>(stride);
  // What it is owed does not lapse while reports, directives or its nodes are slow, up to a stretch.
  owed_ = rate_ == 0 ? reached : std::clamp(owed_ + kLeastShare * stretch * passed, reached, reached + stretch);
  if (rate_ == 0) std::tie(rate_, allowed_) = std::pair(kFirstShare * stretch, reached);

  const double room = std::clamp(1 - to_seconds(*excess) / to_seconds(kTarget), -2.0, 1.0);
  const double most_ahead = std::max(1.0, rate_ * to_seconds(kBurst));
  // A pace that it does not keep up with says nothing about a higher one.
  const bool is_held_back = allowed_ - reached < 0.75 * most_ahead;
  if (room < 0 || is_held_back) rate_ *= std::exp2(room * elapsed / to_seconds(room < 0 ? kHalving : kDoubling));
  rate_ = std::max(rate_, kLeastShare * stretch);
  allowed_ = std::clamp(allowed_ + rate_ * elapsed, reached, reached + std::max(1.0, rate_ * to_seconds(kBurst)));
  ceiling_ = static_cast<Round>(std::max(allowed_, owed_));
}

}  // namespace tidelock
