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
    feed.is_given_up = std::ranges::count(reports.latest(tail.head())->silent_feeds, log) > 0;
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
  find_array_round(plan, graph, reports);
}

// The median, which neither one more dead antenna nor one with a wrong clock can move. An antenna is a feed with the
// same frames as those that have receivers.
void Silences::find_array_round(const Plan& plan, const Graph& graph, const RunReports& reports) {
  array_round_ = 0;
  const auto has_receivers = [&](LogId log) {
    const Tail& tail = plan.logs[log].tail;
    return plan.listed.contains(log) ||
           (tail.state == TailState::open && reports.receiver(tail.head(), log) != nullptr);
  };
  LogId received = 0;
  while (received < feeds_.size() && !has_receivers(received)) ++received;
  if (received == feeds_.size()) return;
  const std::uint32_t frame_bytes = plan.logs[received].frame_bytes;
  std::vector<Round> ends;
  for (LogId log = 0; log < feeds_.size(); ++log) {
    const bool is_antenna = plan.logs[log].frame_bytes == frame_bytes && !plan.logs[log].borrowed &&
                            !graph.nodes[graph.log(log).node].is_attended();
    if (is_antenna && !feeds_[log].is_given_up) ends.push_back(feeds_[log].end);
  }
  if (ends.empty()) return;
  const auto middle = ends.begin() + std::ssize(ends) / 2;
  std::ranges::nth_element(ends, middle);
  array_round_ = *middle;
}

}  // namespace tidelock
