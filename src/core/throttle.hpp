// Lets a machine's background work use what its live runs leave over: repair, scrubbing, freeing room, saving large
// checkpoints, and reading old rounds.
//
// It watches two costs, and knows what each is while the background is all but idle. If either grows beyond that, the
// rate is halved, and otherwise it creeps up. So trouble that the background does not cause soon stops holding it back.
// What crosses the network must also fit in what live frames leave of its measured speed, each way.
// See journal/recovery/what-is-left-over.md and journal/recovery/an-order-of-bytes.md.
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

// Lets tasks through in turn, at a rate in bytes.
class TokenBucket {
 public:
  static constexpr Duration kLongestWait = 1s;  // Well within the patience of whoever asked.

  explicit TokenBucket(Loop& loop) : loop_(loop), refilled_at_(loop.now()), counted_at_(loop.now()) {}

  // Runs the task in its turn, perhaps at once. The task then says what it spends.
  void when_allowed(Task task);
  void spend(std::uint64_t bytes);
  std::optional<double> bytes_per_s() const { return rate_; }  // Nothing while there is no limit.

 protected:
  double take_used_bytes_per_s();  // Since the last call. Call it before the rate changes.

  std::optional<double> rate_;

 private:
  struct Waiter {
    Time deadline;
    Task task;
  };

  void refill();
  void serve();

  Loop& loop_;
  double balance_bytes_ = 0;
  Time refilled_at_;
  std::deque<Waiter> waiters_;
  bool serving_ = false;  // Now, or after a pause.
  std::uint64_t spent_bytes_ = 0;
  Time counted_at_;
  Lifetime life_;
};

// What background work may have of one direction of the network. Frames that are catching up fill it, and so go first.
class Leftover : public TokenBucket {
 public:
  struct Gauge {
    double used = 0;   // Bytes a second, by all work.
    double limit = 0;  // 0 if none has shown, or the machine has no live run.
    bool is_full = false;
  };

  using TokenBucket::TokenBucket;
  void adjust(const Gauge& gauge);  // Once in each of the throttle's periods.

 private:
  double own_bytes_per_s_ = 0;  // Over about as long as a gauge's `used`.
  double probe_ = 0;            // The share of the limit by which it is trying whether that still holds.
};

class Throttle : public TokenBucket {
 public:
  static constexpr Duration kPeriod = 200ms;
  static constexpr double kLeastBytesPerS = 16 * kMiB;

  explicit Throttle(Loop& loop) : TokenBucket(loop), sending(loop), receiving(loop) {}

  // Call it once in each period.
  void adjust(const Strain& strain);
  bool is_at_least_rate() const { return rate_ == kLeastBytesPerS; }

  // Background work that crosses the network takes its turn at the throttle, and then at one of these.
  Leftover sending;
  Leftover receiving;

 private:
  bool learn_and_judge(const Strain& strain, bool is_idle);

  std::optional<Strain> usual_;
};

}  // namespace tidelock
