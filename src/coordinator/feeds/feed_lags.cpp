#include "coordinator/feeds/feed_lags.hpp"

#include "log/writer.hpp"

namespace tidelock {
namespace {
constexpr Duration kLogJitter = 34ms;          // Beyond a batch.
constexpr Duration kLongestAllowance = 500ms;  // As in FeedLag.
constexpr double kLongestS = 1e9;              // So that a schedule of a round a century overflows nothing.

Duration time_for(Round rounds, double rate) {
  return from_seconds(std::min(static_cast<double>(rounds) / rate, kLongestS));
}
}  // namespace

// Whoever gives a feed deep links has chosen slack over latency, so its frames may wait for longer too.
void FeedLags::update(const Plan& plan, const Graph& graph, const CutShape& shape, const Progress& progress,
                      Duration schedule_age, Time now) {
  const double rate = plan.options.clock.rate;
  if (rate == 0 || plan.options.clock.pacing != Pacing::elastic) return parts_.clear();
  std::vector<Round> committed(shape.parts, kForever);
  std::vector<std::uint32_t> deepest(shape.parts);
  for (LogId log = 0; log < graph.log_count(); ++log) {
    if (!graph.is_feed(log)) continue;
    const NodeId node = graph.log(log).node;
    const PartId part = shape.part[node];
    committed[part] = std::min(committed[part], progress.committed(log));
    for (const LinkId link : graph.nodes[node].links) deepest[part] = std::max(deepest[part], graph.links[link].bound);
  }
  parts_.resize(shape.parts);
  began_at_ = std::min(began_at_, now);
  bool have_been_watched = true;
  for (PartId part = 0; part < shape.parts; ++part) {
    const bool awaited = committed[part] > 0 && committed[part] < plan.options.rounds;
    if (!awaited) {
      parts_[part] = {};
      continue;
    }
    const Duration batch = period_factor(plan.options.clock) * kShortestFeedPeriod;
    const Duration allowance = batch + kLogJitter + 2 * plan.report_period() + time_for(deepest[part], rate);
    parts_[part].note(schedule_age - time_for(committed[part], rate), allowance, now);
    have_been_watched &= now - began_at_ > std::min(allowance, kLongestAllowance);
  }
  are_known_ |= have_been_watched;
}

std::vector<std::int64_t> FeedLags::lags_ns() const {
  std::vector<std::int64_t> lags;
  if (!are_known_) return lags;
  lags.reserve(parts_.size());
  for (const FeedLag& part : parts_) lags.push_back(part.lag().count());
  return lags;
}

Duration FeedLags::longest() const { return parts_.empty() ? 0ns : std::ranges::max(parts_, {}, &FeedLag::lag).lag(); }

}  // namespace tidelock
