// Sends frames to an `input` node's log, through any failure.
#pragma once

#include "client/cluster_view.hpp"
#include "log/writer.hpp"

namespace tidelock {

class FeedClient : public LogWriter {
 public:
  FeedClient(ClusterView& view, LogId log, Round first, std::size_t window_bytes = kLogWindowBytes)
      : LogWriter(view.access(), log, first, window_bytes, view.sender_of(log)),
        ticker_(view.loop(), 25ms, [this, &view, log] {
          view.check_run_exists();
          follow(view.plan().options.clock);
          if (finds_log_idle()) view.wake_feed(log);
          // Hundreds of feeds on a saturated disk all wait a little. Those that have lost their head wait for ever.
          if (!connected() || waited() > 4 * view.plan().report_period()) view.hurry();
          if (has_lost_its_head() && !settled() && waited() < kLongestFailover) view.rush();
        }) {
    view.note_writer(log);
  }

 private:
  static constexpr Duration kLongestFailover = 3s;

  Ticker ticker_;
};

// What to tell the user.
inline std::string explain(const Refused& refused) {
  const std::string round = std::to_string(refused.round);
  if (refused.reason == Refusal::gap && refused.round < refused.confirmed) {
    return "rounds " + round + " to " + std::to_string(refused.confirmed - 1) +
           " were acknowledged and have been lost with their disks; send the same bytes again with --from " + round;
  }
  switch (refused.reason) {
    case Refusal::gap: return "the feed ends at round " + round + ", so this would leave a gap; use --from " + round;
    case Refusal::conflict:
      return "the feed already has other bytes for round " + round + ", and they cannot be changed";
    case Refusal::trimmed:
      return "rounds below " + round +
             " were acknowledged and have been trimmed, so they cannot be compared; use --from " + round;
    case Refusal::fenced:
      return "the cluster has started another source for this feed, and takes no more from this one";
    default: return "this key is read-only";
  }
}

}  // namespace tidelock
