// How fast a removed file's blocks are freed. A file system that discards what it frees keeps the disk from other work
// meanwhile, so freeing runs just a little faster than writing: it never falls behind, and never comes in bursts.
// See journal/frames/live-tier.md.
#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "core/types.hpp"

namespace tidelock {

class RemovalPace {
 public:
  static constexpr std::uint64_t kStepBytes = 2 * kMiB;
  using Clock = std::chrono::steady_clock;

  // When a removal was asked for. All that is written from then on pays for it, and nothing from before.
  struct Ticket {
    Clock::time_point asked_at;
    std::uint64_t allowed = 0;
  };

  // Any thread may call these four.
  Ticket ask() const { return {Clock::now(), allowed_}; }
  void note_written(std::uint64_t bytes) { allowed_ += bytes + bytes / 8; }
  // The removals asked for so far no longer wait.
  void hurry() { hurried_at_ = Clock::now(); }
  // See Disk::pace_removals.
  std::uint64_t limit(std::optional<double> bytes_per_s) {
    seconds_per_byte_ = bytes_per_s ? 1 / *bytes_per_s : 0;
    return unpaid_.exchange(0);
  }

  // One thread calls it, before each step. With little being written it goes on all the same, and the sooner the longer
  // ago the removal was asked for. Says whether writes had paid for the step.
  bool await_turn(std::uint64_t bytes, const Ticket& ticket) {
    if (ticket.asked_at <= hurried_at_.load()) return false;
    const Clock::time_point now = Clock::now();
    const auto is_patient = [&] {
      const Duration limited = std::min(kLongestLimit, from_seconds(seconds_per_byte_ * static_cast<double>(bytes)));
      const Duration patience = kLongestPause - (now - ticket.asked_at) / (kMostLag / kLongestPause);
      return Clock::now() < now + std::max(patience, limited) && ticket.asked_at > hurried_at_.load();
    };
    freed_ = std::max(freed_, ticket.allowed);
    const auto paid = [&] { return freed_ <= allowed_ + kStepBytes; };
    while (!paid() && is_patient()) std::this_thread::sleep_for(kPoll);
    if (!paid()) return unpaid_ += bytes, false;  // No debt builds up.
    freed_ += bytes;
    return true;
  }

 private:
  static constexpr Duration kPoll = 8ms;
  static constexpr Duration kLongestPause = 25ms;
  static constexpr Duration kLongestLimit = 1s;
  static constexpr Duration kMostLag = 30s;

  std::atomic<std::uint64_t> allowed_ = 0;
  std::atomic<Clock::time_point> hurried_at_{};
  std::atomic<double> seconds_per_byte_ = 0;
  std::atomic<std::uint64_t> unpaid_ = 0;
  std::uint64_t freed_ = 0;
};

}  // namespace tidelock
