#include "coordinator/feeds/silences.hpp"

namespace tidelock {
namespace {

constexpr Duration kLeastSilence = 5s;  // Longer than a failover.

template <class Value>
Value upper_median(std::vector<Value>& values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

bool has_receivers(const Plan& plan, const RunReports& reports, LogId log) {
  const Tail& tail = plan.logs[log].tail;
  return plan.listed.contains(log) || (tail.state == TailState::open && reports.receiver(tail.head(), log) != nullptr);
}

}  // namespace

void Silences::update(const Plan& plan, const Graph& graph, const RunReports& reports, const Progress& progress,
                      const std::map<LogId, Round>& limits, Time now) {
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
    const Round before = std::exchange(feed.end, std::max(head->committed, tail.first + head->flagged));
    const Round samples = feed.end - tail.first - head->flagged;
    feed.is_being_flagged |= std::exchange(feed.flagged, head->flagged) < head->flagged;
    if (std::exchange(feed.samples, samples) < samples) {
      feed.heard_at = now;
      feed.is_being_flagged = feed.is_given_up = false;
    }
    feed.is_given_up |= std::ranges::count(reports.latest(tail.head())->silent_feeds, log) > 0;
    const SourceReport* source = reports.source(tail.head(), log);
    const Round due = source == nullptr ? plan.options.rounds
                                        : plan.rounds_due(log, progress.nodes[graph.log(log).node].round, kNever);
    const bool is_held_back = feed.end >= std::min(due, limits.contains(log) ? limits.at(log) : kForever);
    feed.is_awaited = (is_held_back && !feed.is_given_up) || (source != nullptr && source->is_catching_up);
    if (feed.end > before || feed.is_awaited) feed.moved_at = now;
    if (feed.heard_at > liveliest.heard_at) liveliest = feed;
  }
  for (LogId log = 0; log < feeds_.size(); ++log) {
    Feed& feed = feeds_[log];
    const bool is_expected = plan.options.sources.contains(log) || feed.is_being_flagged;  // Senders may take turns.
    const bool has_lasted = is_expected && feed.heard_at + kLeastSilence < liveliest.heard_at;
    // A sender is told so before the first flags; see radio/cli/flag_watch.hpp.
    const bool is_warned = feed.is_given_up && !has_receivers(plan, reports, log);
    feed.is_silent =
        feed.epoch && (has_lasted || is_warned) && feed.end + 1 < std::min(liveliest.end, plan.options.rounds);
  }
  find_array_round(plan, graph, reports);
}

// The median, which neither one more dead antenna nor one with a wrong clock can move. An antenna is a feed with the
// same frames as those that have receivers, or else as the first.
void Silences::find_array_round(const Plan& plan, const Graph& graph, const RunReports& reports) {
  array_round_ = 0;
  std::vector<LogId> logs;
  for (LogId log = 0; log < feeds_.size(); ++log) {
    if (!plan.logs[log].borrowed && !graph.nodes[graph.log(log).node].is_attended()) logs.push_back(log);
  }
  const auto received = std::ranges::find_if(logs, [&](LogId log) { return has_receivers(plan, reports, log); });
  std::vector<Round> ends;
  std::vector<Time> moves;
  for (const LogId log : logs) {
    const LogId antenna = received != logs.end() ? *received : logs.front();
    if (plan.logs[log].frame_bytes != plan.logs[antenna].frame_bytes || feeds_[log].is_given_up) continue;
    ends.push_back(feeds_[log].end);
    moves.push_back(feeds_[log].moved_at);
  }
  if (ends.empty()) return;
  array_round_ = upper_median(ends);
  array_moved_at_ = upper_median(moves);
}

void Silences::tell(MachineId head, const Plan& plan, Time now, RunDirective& directive) const {
  directive.array_round = array_round_;
  directive.array_quiet_ms = (now - std::max(array_moved_at_, now - 24h)) / 1ms;
  for (LogId log = 0; log < feeds_.size(); ++log) {
    if (feeds_[log].is_awaited && plan.logs[log].tail.head() == head) directive.awaited_feeds.push_back(log);
  }
}

}  // namespace tidelock
