#include "cli/common/span_options.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "cli/common/guest_flags.hpp"
#include "cli/common/leap_seconds.hpp"
#include "core/utc.hpp"

namespace tidelock::cli {
namespace {

struct Timeline {
  Duration origin{};  // Of round 0, since 1970.
  double rate = 0;
  bool is_sampled = true;  // A digitiser counts every second that passes, and a schedule goes by the wall clock.
};

// Unless the graph says when its input was sampled, a round's time is when it was due.
Timeline timeline_of(const Plan& plan, const Graph& graph) {
  if (const auto start = start_time_of(graph)) return {from_seconds(static_cast<double>(*start)) / 1s * 1s, graph.rate};
  if (const auto& guest = plan.options.guest; guest && guest->start) return {*guest->start * 1s, guest->rate};
  if (plan.options.clock.rate > 0 && plan.origin_unix_ns != 0 && plan.has_had_one_schedule())
    return {Duration(plan.origin_unix_ns), plan.options.clock.rate, false};
  throw BadInput(fmt::format(
      "run {} has not kept to one schedule, and its graph has no `start`; give rounds instead of times", plan.name));
}

}  // namespace

Rounds results_of(const Graph& graph, Rounds sampled) {
  for (const Instrument* instrument : Instrument::all()) sampled = instrument->output_rounds(graph, sampled);
  return sampled;
}

Round parse_round(const std::string& text, const Plan& plan, const Graph& graph, bool round_up) {
  Round round = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), round);
  if (error == std::errc() && end == text.data() + text.size() && round <= kForever) return round;
  const std::optional<Duration> time = read_utc(text);
  if (!time)
    throw BadInput(fmt::format("'{}' is neither a round nor a time in UTC, such as 2027-03-01T14:00:02.5", text));
  const Timeline timeline = timeline_of(plan, graph);
  if (*time < timeline.origin) throw BadInput(fmt::format("{} is before run {} began", text, plan.name));
  constexpr double kRoundingError = 1e-4;
  const double utc_s = to_seconds(*time - timeline.origin);
  const double elapsed_s = timeline.is_sampled ? LeapSeconds::elapsed()(timeline.origin / 1s, utc_s) : utc_s;
  const double rounds = std::min(elapsed_s * timeline.rate, 1e18);
  return static_cast<Round>(round_up ? std::ceil(rounds - kRoundingError) : rounds + kRoundingError);
}

std::pair<std::optional<Round>, std::optional<Round>> SpanOptions::resolve_with_results(const Plan& plan,
                                                                                        const Graph& graph) const {
  auto [first, end] = resolve(plan, graph);
  if (end && *end > first.value_or(0) && read_utc(to)) end = std::max(*end, results_of(graph, {0, *end}).end);
  return {first, end};
}

}  // namespace tidelock::cli
