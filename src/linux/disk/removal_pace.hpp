// How fast a removed file's blocks are freed. A file system that discards what it frees keeps the disk from other work
// meanwhile, so freeing runs just a little faster than writing: it never falls behind, and never comes in bursts.
// See journal/live-tier.md.
#pragma once

#include <atomic>
#include <thread>

#include "core/types.hpp"

namespace tidelock {

class RemovalPace {
 public:
  static constexpr std::uint64_t kStepBytes = 2 * kMiB;
  using Clock = std::chrono::steady_clock;

  // Any thread may call these two.
  void note_written(std::uint64_t bytes) { allowed_ += bytes + bytes / 8; }
  // The removals asked for so far no longer wait.
  void hurry() { hurried_at_ = Clock::now(); }

  // One thread calls it, before each step. With little being written it goes on all the same, and the sooner the longer
  // ago the removal was `asked_at`.
  void await_turn(std::uint64_t bytes, Clock::time_point asked_at) {
    if (asked_at <= hurried_at_.load()) return;
    const Clock::time_point now = Clock::now();
    const auto patience = kLongestPause - (now - asked_at) / (kMostLag / kLongestPause);
    while (freed_ > allowed_ + kStepBytes && Clock::now() < now + patience) std::this_thread::sleep_for(kPoll);
    // Neither credit nor debt builds up.
    const std::uint64_t allowed = allowed_;
    freed_ = std::clamp(freed_, allowed - std::min(allowed, kStepBytes), allowed + kStepBytes) + bytes;
  }

 private:
  static constexpr Duration kPoll = 2ms;
  static constexpr Duration kLongestPause = 25ms;
  static constexpr Duration kMostLag = 30s;

  std::atomic<std::uint64_t> allowed_ = 0;
  std::atomic<Clock::time_point> hurried_at_{};
  std::uint64_t freed_ = 0;
};

}  // namespace tidelock
