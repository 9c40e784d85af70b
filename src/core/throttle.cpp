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
// Shares of a network's limit.
constexpr double kMostFilled = 0.9;
constexpr double kLeastLeftover = 0.04;
constexpr double kProbeStep = 0.005;

}  // namespace

void TokenBucket::when_allowed(Task task) {
  waiters_.push_back({loop_.now() + kLongestWait, std::move(task)});
  if (!serving_) serve();
}

void TokenBucket::spend(std::uint64_t bytes) {
  refill();
  spent_bytes_ += bytes;
  // What had to be let through late is forgiven.
  if (rate_) balance_bytes_ = std::max(balance_bytes_ - static_cast<double>(bytes), -*rate_ * to_seconds(kLongestWait));
}

void TokenBucket::refill() {
  const double elapsed_s = to_seconds(loop_.now() - std::exchange(refilled_at_, loop_.now()));
  balance_bytes_ = rate_ ? std::min(balance_bytes_ + *rate_ * elapsed_s, *rate_ * to_seconds(kBurst)) : 0;
}

void TokenBucket::serve() {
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

double TokenBucket::take_used_bytes_per_s() {
  refill();
  const Duration elapsed = std::max<Duration>(loop_.now() - std::exchange(counted_at_, loop_.now()), 1ms);
  return static_cast<double>(std::exchange(spent_bytes_, 0)) / to_seconds(elapsed);
}

void Leftover::adjust(const Gauge& gauge) {
  own_bytes_per_s_ += (take_used_bytes_per_s() - own_bytes_per_s_) / 2;
  const bool is_held_back = rate_ && own_bytes_per_s_ > *rate_ / 2;
  probe_ = is_held_back && !gauge.is_full ? probe_ + kProbeStep : 0;
  if (gauge.limit == 0) return rate_.reset();
  const double live = std::max(0.0, gauge.used - own_bytes_per_s_);
  const double spare = gauge.is_full ? 0 : (kMostFilled + probe_) * gauge.limit - live;
  rate_ = std::max(kLeastLeftover * gauge.limit, spare);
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
  const double used = take_used_bytes_per_s();
  if (strain.latency == 0ns && strain.shortfall == 0) return rate_.reset();

  const double rate = rate_.value_or(kFirstBytesPerS);
  if (learn_and_judge(strain, used <= 2 * kLeastBytesPerS || rate == kLeastBytesPerS)) {
    rate_ = std::max(kLeastBytesPerS, std::min(rate, used) / 2);
  } else {
    rate_ = std::min(rate * kGrowth, std::max({kFirstBytesPerS, 2 * used, rate / kGrowth}));
  }
}

}  // namespace tidelock
