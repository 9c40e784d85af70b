// Lets a machine's background work use what its live runs leave over: repair, scrubbing, freeing room, saving large
// checkpoints, and reading old rounds.
//
// It watches two costs, and knows what each is while the background is all but idle. If either grows beyond that, the
// rate is halved, and otherwise it creeps up. So trouble that the background does not cause soon stops holding it back.
// See journal/recovery/what-is-left-over.md.
#pragma once

#include <deque>
#include <optional>

#include "core/loop.hpp"

namespace tidelock {

// How the live runs fare on one machine. Both are zero if it has none.
struct Strain {
  Duration latency{};    // Of committing a frame.
  double shortfall = 0;  // The share of its scheduled rate that a run is missing.
};

class Throttle {
 public:
  static constexpr Duration kPeriod = 200ms;
  static constexpr double kLeastBytesPerS = 16 * kMiB;
  static constexpr Duration kLongestWait = 1s;  // Well within the patience of whoever asked.

  explicit Throttle(Loop& loop) : loop_(loop), refilled_at_(loop.now()), adjusted_at_(loop.now()) {}

  // Runs the task in its turn, perhaps at once. The task then says what it spends.
  void when_allowed(Task task);
  void spend(std::uint64_t bytes);
  // Call it once in each period.
  void adjust(const Strain& strain);

  std::optional<double> bytes_per_s() const { return rate_; }  // Nothing while there is no limit.
  bool is_at_least_rate() const { return rate_ == kLeastBytesPerS; }

 private:
  struct Waiter {
    Time deadline;
    Task task;
  };

  bool learn_and_judge(const Strain& strain, bool is_idle);
  void refill();
  void serve();

  Loop& loop_;
  std::optional<double> rate_;
  double balance_bytes_ = 0;
  Time refilled_at_;
  std::deque<Waiter> waiters_;
  bool serving_ = false;  // Now, or after a pause.

  std::uint64_t spent_bytes_ = 0;  // In this period.
  Time adjusted_at_;
  std::optional<Strain> usual_;
  Lifetime life_;
};

}  // namespace tidelock
