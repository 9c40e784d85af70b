#include "core/throttle.hpp"

#include <algorithm>
#include <utility>

namespace tidelock {
namespace {

constexpr double kFirstBytesPerS = 64 * kMiB;  // For work that begins after a lull.
constexpr double kGrowth = 1.25;
constexpr Duration kBurst = 10ms;
constexpr Duration kLongestPause = 20ms;  // The rate may rise meanwhile.
constexpr Duration kLatencySlack = 2ms;   // Beyond half as much again as is usual.
constexpr double kShortfallSlack = 0.1;

}  // namespace

void Throttle::when_allowed(Task task) {
  waiters_.push_back({loop_.now() + kLongestWait, std::move(task)});
  if (!serving_) serve();
}

void Throttle::spend(std::uint64_t bytes) {
  refill();
  spent_bytes_ += bytes;
  // What had to be let through late is forgiven.
  if (rate_) balance_bytes_ = std::max(balance_bytes_ - static_cast<double>(bytes), -*rate_ * to_seconds(kLongestWait));
}

void Throttle::refill() {
  const double elapsed_s = to_seconds(loop_.now() - std::exchange(refilled_at_, loop_.now()));
  balance_bytes_ = rate_ ? std::min(balance_bytes_ + *rate_ * elapsed_s, *rate_ * to_seconds(kBurst)) : 0;
}

void Throttle::serve() {
  serving_ = true;
  for (refill(); !waiters_.empty() && (balance_bytes_ >= 0 || waiters_.front().deadline <= loop_.now());) {
    const Task task = std::move(waiters_.front().task);
    waiters_.pop_front();
    task();
  }
  serving_ = !waiters_.empty();
  if (!serving_) return;
  const Duration pause = std::min(from_seconds(-balance_bytes_ / rate_.value()) + 1us, kLongestPause);
  loop_.after(pause, life_.guard([this] { serve(); }));
}

// Whether the live runs are worse off than usual.
bool Throttle::learn_and_judge(const Strain& strain, bool is_idle) {
  Strain& usual = usual_ ? *usual_ : usual_.emplace(strain);
  const bool suffers =
      strain.latency > usual.latency * 3 / 2 + kLatencySlack || strain.shortfall > usual.shortfall + kShortfallSlack;
  const auto learn = [&](auto& known, auto seen) {
    if (is_idle || seen < known) known += (seen - known) / (is_idle ? 4 : 16);
  };
  learn(usual.latency, strain.latency);
  learn(usual.shortfall, strain.shortfall);
  return suffers;
}

void Throttle::adjust(const Strain& strain) {
  refill();
  const Duration elapsed = std::max<Duration>(loop_.now() - std::exchange(adjusted_at_, loop_.now()), 1ms);
  const double used = static_cast<double>(std::exchange(spent_bytes_, 0)) / to_seconds(elapsed);
  if (strain.latency == 0ns && strain.shortfall == 0) return rate_.reset();

  const double rate = rate_.value_or(kFirstBytesPerS);
  if (learn_and_judge(strain, used <= 2 * kLeastBytesPerS || rate == kLeastBytesPerS)) {
    rate_ = std::max(kLeastBytesPerS, std::min(rate, used) / 2);
  } else {
    rate_ = std::min(rate * kGrowth, std::max({kFirstBytesPerS, 2 * used, rate / kGrowth}));
  }
}

}  // namespace tidelock
