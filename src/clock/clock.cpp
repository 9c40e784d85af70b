#include "clock/clock.hpp"

#include <cmath>
#include <utility>

#include "clock/periods.hpp"
#include "clock/ticks.hpp"

namespace tidelock {
namespace {

constexpr double kMargin = 0.97;     // Of the slowest capacity, so that the slowest node can make up a stumble.
constexpr double kGain = 0.4;        // The share of the error that is corrected before the correction can be seen.
constexpr double kCatchUpPerS = 20;  // Of the lag behind the schedule.

constexpr double kSlowest = 0.1;  // A clock's range, as multiples of the shared rate.
constexpr double kFastest = 2;
constexpr double kSlowestAsked = 0.25;  // Of the schedule's rate, while the feeds get ahead.

constexpr double kHysteresis = 1.5;  // Against starting to steer, which loses a tick.
constexpr Duration kShortestTurn = 100us;
constexpr Duration kLongestTurn = 1ms;
constexpr Round kTightLead = 16;

Duration longest_tick(const ClockSettings& settings, const ClockSite& site) {
  const double factor = static_cast<double>(site.least_rest) / frames_to_steer(settings.rate);
  return kLongestTick * static_cast<int>(std::clamp<double>(factor, 1, period_factor(settings)));
}

// A power of two, so that the ticks of nodes with different links still fall together.
Round coasting_step(double rate, double slack) {
  return std::bit_floor(static_cast<Round>(std::clamp(rate * to_seconds(kLongestTick), 1.0, std::max(1.0, slack))));
}

}  // namespace

Clock::Clock(ClockSettings settings, ClockSite site, Round round, Time now)
    : settings_(settings),
      site_(site),
      longest_tick_(longest_tick(settings, site)),
      coasting_step_(coasting_step(settings.rate, site.slack)),
      phase_(static_cast<double>(round)),
      last_tick_(now) {}

Round Clock::rounds_per_tick() const {
  const double most = coasting() ? 2 * site_.slack : std::ceil(1.5 * step_);
  return static_cast<Round>(
      std::clamp(capacity() * to_seconds(kLongestTurn * (longest_tick_ / kLongestTick)), 1.0, most));
}

// A loop that holds only a few frames would run one node at a time, if each took them all at once.
Round Clock::rounds_per_turn() const {
  if (site_.least_lead >= kTightLead) return kForever;
  return std::max(site_.least_lead, static_cast<Round>(capacity() * to_seconds(kShortestTurn)));
}

double Clock::scheduled_at(const ClockReading& reading) const {
  constexpr auto kAll = static_cast<double>(kForever);
  if (settings_.rate == 0) return kAll;
  const double due = to_seconds(reading.now - reading.schedule_origin) * settings_.rate;
  return std::clamp(due + static_cast<double>(site_.lead), 0.0, kAll);
}

// When the schedule allows the rounds below this one.
Time Clock::time_of(double round, const ClockReading& reading) const {
  if (settings_.rate == 0) return reading.now;
  return reading.schedule_origin + from_seconds((round - static_cast<double>(site_.lead)) / settings_.rate) + 1us;
}

double Clock::choose_step(double rate, double slack) const {
  const double wanted = std::min(slack / kTicksPerSlack, rate * to_seconds(longest_tick_));
  return std::max({1.0, wanted, rate * shortest_tick_s(site_.nodes_per_core) * (coasting() ? kHysteresis : 1)});
}

Steering Clock::why_no_step_fits(double rate, double slack) const {
  if (site_.slack < 2 || choose_step(rate, slack) <= site_.slack / 2) return Steering::no_room;
  return site_.nodes_per_core > 1 ? Steering::crowded : Steering::too_fast;
}

// All nodes step at the same moments, so each finds the frames of the step before waiting for it.
Tick Clock::coast(const ClockReading& reading, Steering why) {
  const Round due = static_cast<Round>(scheduled_at(reading)) / coasting_step_ * coasting_step_;
  steering_ = why;
  rate_ = 0;
  phase_ = static_cast<double>(std::min({due, reading.possible, reading.round + rounds_per_tick()}));
  return {due, time_of(static_cast<double>(due + coasting_step_), reading)};
}

void Clock::update_floor(const LinkReading& links, Duration elapsed) {
  // A low claim is held for a while, and fades here. If it faded on its way, far nodes would see it rise the most.
  const double claimed = capacity() * leeway_.factor(links, elapsed);
  least_claim_ = Beacon::slower({static_cast<float>(claimed)}, least_claim_.aged(elapsed));
  const Beacon own{claimed > 0 ? static_cast<float>(least_claim_.limit()) : 0};
  // On average, a neighbour spoke half a tick ago.
  const auto with_own = [&](Beacon heard) { return Beacon::slower(own, heard.aged(elapsed / 2)); };
  floor_ = {with_own(links.heard.slowest), links.heard.link, with_own(links.heard.otherwise)};
}

Tick Clock::tick(const ClockReading& reading) {
  if (settings_.pacing != Pacing::elastic) return coast(reading, Steering::no_clock);
  const Duration elapsed = reading.now - std::exchange(last_tick_, reading.now);
  update_floor(reading.links, elapsed);
  if (capacity() == 0) return coast(reading, Steering::starting);
  if (reading.round < site_.replays_to) return coast(reading, Steering::replaying);

  const auto round = static_cast<double>(reading.round);
  const double scheduled = scheduled_at(reading);
  const double owed = std::max(0.0, std::floor(phase_) - round);
  // A stalled node does not save up its rounds, or it would come back with a burst.
  const double furthest = std::min(scheduled, static_cast<double>(reading.possible) + step_);
  phase_ = std::min(std::max(round, phase_ + rate_ * to_seconds(elapsed)), furthest);

  const double behind = scheduled - settings_.rate * to_seconds(reading.feed_lag) - phase_;
  const double asked = std::max(settings_.rate + kCatchUpPerS * behind, kSlowestAsked * settings_.rate);
  const double shared_rate = std::min(asked, kMargin * floor_.slowest.limit());
  const double free_slack = std::min(site_.slack, reading.links.free_slack);
  step_ = choose_step(shared_rate, free_slack);
  if (step_ > free_slack / 2) return coast(reading, why_no_step_fits(shared_rate, free_slack));
  steering_ = reading.feed_lag > 0s ? Steering::by_feeds : Steering::by_schedule;
  if (shared_rate < asked) steering_ = Steering::by_slowest;

  // Rounds that are due already must not be asked for a second time.
  double error = site_.slack * reading.links.pull / std::max(1, reading.links.links);
  error -= std::clamp(error, 0.0, owed);
  const double gain = kGain * shared_rate / (step_ + reading.links.in_flight);
  rate_ = std::clamp(shared_rate + gain * error, kSlowest * shared_rate, kFastest * shared_rate);

  const double due = std::floor(phase_);
  const Time next =
      phase_ == scheduled ? time_of(due + std::round(step_), reading) : reading.now + from_seconds(step_ / shared_rate);
  return {static_cast<Round>(due), std::max(next, time_of(due + 1, reading))};
}

}  // namespace tidelock
