#include "clock/clock.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidelock {
namespace {

constexpr double kMargin = 0.97;      // Of the slowest capacity, so that the slowest node can make up a stumble.
constexpr double kGainPerTick = 0.1;  // Of the occupancy error, corrected in one tick.
constexpr double kCatchUpPerS = 20;   // Of the lag behind the schedule.
constexpr double kCapacityMemoryS = 0.03;
constexpr Duration kBeaconLife = 150ms;
constexpr Duration kShortestSleep = 100us;  // Less than this costs more to sleep than it saves.
constexpr Duration kLongestBatch = 1ms;

}  // namespace

Clock::Clock(ClockSettings settings, double slack, Round round, Time now)
    : settings_(settings),
      slack_(slack),
      rounds_per_tick_(std::max(1.0, slack / 4)),
      phase_(static_cast<double>(round)),
      last_tick_(now) {
  // A slow schedule is not worth batching for.
  if (settings.rate > 0) rounds_per_tick_ = std::clamp(settings.rate * to_seconds(2ms), 1.0, rounds_per_tick_);
}

void Clock::note_work(Round rounds, Duration took) {
  const double keep = kCapacityMemoryS / (kCapacityMemoryS + to_seconds(took));
  worked_rounds_ = worked_rounds_ * keep + static_cast<double>(rounds);
  busy_s_ = busy_s_ * keep + std::max(to_seconds(took), 1e-9);
}

Round Clock::batch() const {
  return static_cast<Round>(std::clamp(capacity() * to_seconds(kLongestBatch), 1.0, std::max(1.0, 2 * slack_)));
}

void Clock::update_floor(Beacon heard, Duration elapsed) {
  const Duration age = std::chrono::microseconds(heard.age_us) + elapsed + 1us;
  heard = age < kBeaconLife ? Beacon{heard.capacity, static_cast<std::uint32_t>(age / 1us)} : Beacon{};
  floor_ = Beacon::slower({static_cast<float>(capacity()), 0}, heard);
}

double Clock::choose_rate(double error, double lag) const {
  double base = kMargin * floor_.capacity;
  if (settings_.rate > 0) base = std::min(base, settings_.rate + kCatchUpPerS * lag);
  return base * std::max(0.1, 1 + kGainPerTick * error / rounds_per_tick_);
}

Tick Clock::tick(const ClockReading& reading) {
  const auto round = static_cast<double>(reading.round);
  const Duration elapsed = reading.now - std::exchange(last_tick_, reading.now);
  double scheduled = static_cast<double>(kForever);
  Time next = reading.now;
  if (settings_.rate > 0) {
    scheduled = std::clamp(to_seconds(reading.now - reading.schedule_origin) * settings_.rate, 0.0, scheduled);
    const double wanted = std::max(round, std::floor(scheduled)) + rounds_per_tick_;
    if (scheduled < round + 4 * slack_) next = reading.schedule_origin + from_seconds(wanted / settings_.rate);
  }
  if (settings_.pacing != Pacing::elastic) return {static_cast<Round>(scheduled), next};

  update_floor(reading.heard, elapsed);
  // A stalled node does not save up its rounds, or it would come back with a burst.
  phase_ = std::min({phase_ + rate_ * to_seconds(elapsed), round + 2 * slack_ + 1, scheduled});
  rate_ = choose_rate(reading.error, std::max(0.0, scheduled - phase_));
  const Duration period = from_seconds(rounds_per_tick_ / std::max(rate_, 1e-3));
  if (capacity() == 0 || period < kShortestSleep) {
    phase_ = std::min(round + 2 * slack_ + 1, scheduled);
    return {static_cast<Round>(phase_), next};
  }
  return {static_cast<Round>(phase_), reading.now + std::min<Duration>(period, 100ms)};
}

}  // namespace tidelock
