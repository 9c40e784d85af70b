#include "coordinator/runs/schedule.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {
constexpr Duration kSlack = 100ms;  // So that a machine with a fast clock does not keep pulling it forward.
constexpr Duration kAgreement = 1s;
constexpr double kLiveSeconds = 2;  // Input that is no further from UTC is live.
}  // namespace

std::string why_rate_is_too_low(double rate, Round round) {
  const double least = static_cast<double>(round) / to_seconds(kOldestSchedule);
  if (rate == 0 || rate >= least) return {};
  return fmt::format("a rate of {} is too low for a run that is at round {}; give --rate {:.2g} or more", rate, round,
                     1.1 * least);
}

// Each report is late by its own delay, so the one that puts the origin earliest is nearest to the truth.
void Schedule::hear(const Report& report, const ScheduleReport& told) {
  if (settled_ || date_ns_ == 0) return;
  const Time now = loop_.now();
  by_wall_clock_[report.machine.name] = now - Duration(report.unix_ns - date_ns_);
  if (told.origin_unix_ns != date_ns_) return;
  origin_ = std::min(origin_.value_or(now), now - Duration(told.age_ns));
}

// For when every agent has restarted. Nothing unless three quarters of the machines agree.
std::optional<Time> Schedule::by_wall_clocks() const {
  std::vector<Time> origins;
  origins.reserve(by_wall_clock_.size());
  for (const auto& [name, origin] : by_wall_clock_) origins.push_back(origin);
  if (origins.empty()) return std::nullopt;
  std::ranges::sort(origins);
  const Time median = origins[origins.size() / 2];
  const std::size_t agreeing =
      std::ranges::count_if(origins, [&](Time each) { return abs(each - median) < kAgreement; });
  return 4 * agreeing >= 3 * origins.size() ? std::optional(median) : std::nullopt;
}

void Schedule::update(const Plan& plan, bool calling_roll, Round furthest) {
  const Time now = loop_.now();
  if (std::exchange(date_ns_, plan.origin_unix_ns) != plan.origin_unix_ns) {
    // This process has just written that date. Its wall clock is read once, so a later jump does not matter.
    origin_ = now - (loop_.unix_time() - Duration(date_ns_));
    settled_ = true;
  }
  if (!settled_ && !calling_roll && (origin_ || by_wall_clock_.size() >= 2)) {
    origin_ = origin_.value_or(by_wall_clocks().value_or(now));
    settled_ = true;
  }
  // No node runs a round that is not due. If nothing else is known, the schedule therefore goes on from there.
  if (const double rate = plan.options.clock.rate; origin_ && rate > 0) {
    const Time latest = now - from_seconds(static_cast<double>(furthest) / rate);
    if (*origin_ > latest + kSlack) origin_ = latest;
  }
}

void Schedule::keep_up_with_live_input(Plan& plan, const Graph& graph, const Progress& progress) {
  if (!start_s_) start_s_.emplace(start_time_of(graph));
  const bool is_its_own = plan.options.is_original() && !plan.options.guest;
  if (!*start_s_ || !is_its_own || !plan.under_way() || plan.options.clock.rate != graph.rate) return;
  const auto start_s = static_cast<double>(**start_s_);
  const double leeway_s = plan.options.from > 0 ? to_seconds(kSlack) : 2 * kLiveSeconds;  // It follows another.
  if (start_s <= 0 || to_seconds(Duration(plan.origin_unix_ns)) < start_s + leeway_s) return;
  for (LogId feed = 0; graph.is_feed(feed); ++feed) {
    const double sampled_s = start_s + static_cast<double>(progress.committed(feed)) / graph.rate;
    if (std::abs(sampled_s - to_seconds(loop_.unix_time())) < kLiveSeconds)
      plan.origin_unix_ns = Duration(**start_s_ * 1s).count();
  }
}

std::optional<Duration> Schedule::age() const {
  if (date_ns_ == 0 || !origin_) return std::nullopt;
  // The agents would refuse more, and with it all that they are told of every other run.
  return std::clamp(loop_.now() - *origin_, -kOldestSchedule, kOldestSchedule);
}

}  // namespace tidelock
