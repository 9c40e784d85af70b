#include "coordinator/feeds/silences.hpp"

namespace tidelock {
namespace {
constexpr Duration kLeastSilence = 5s;  // Longer than a failover.
}  // namespace

void Silences::update(const Plan& plan, const Graph& graph, const RunReports& reports, Time now) {
  if (!is_logging(plan.state) || !plan.options.is_original() || plan.options.synthetic) return feeds_.clear();
  feeds_.resize(graph.feeds.size(), {.heard_at = now});
  Feed liveliest{.heard_at = -kNever};
  for (LogId log = 0; log < feeds_.size(); ++log) {
    const Tail& tail = plan.logs[log].tail;
    const Holding* head = tail.state == TailState::open ? reports.holding(tail.head(), log) : nullptr;
    Feed& feed = feeds_[log];
    if (tail.state != TailState::open && !feed.is_silent) feed.heard_at = now;  // Its antenna is not to blame.
    if (head == nullptr || graph.nodes[graph.log(log).node].is_attended()) continue;
    if (std::exchange(feed.epoch, tail.epoch) != tail.epoch) feed.samples = feed.flagged = 0;
    feed.end = std::max(head->committed, tail.first + head->flagged);
    const Round samples = feed.end - tail.first - head->flagged;
    feed.is_being_flagged |= std::exchange(feed.flagged, head->flagged) < head->flagged;
    if (std::exchange(feed.samples, samples) < samples) feed.heard_at = now, feed.is_being_flagged = false;
    if (feed.heard_at > liveliest.heard_at) liveliest = feed;
  }
  for (LogId log = 0; log < feeds_.size(); ++log) {
    Feed& feed = feeds_[log];
    const bool is_expected = plan.options.sources.contains(log) || feed.is_being_flagged;  // Senders may take turns.
    feed.is_silent = is_expected && feed.epoch && feed.heard_at + kLeastSilence < liveliest.heard_at &&
                     feed.end + 1 < std::min(liveliest.end, plan.options.rounds);
  }
}

}  // namespace tidelock
