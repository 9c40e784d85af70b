#include "cli/common/span_options.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <ctime>

namespace tidelock::cli {
namespace {

// Since 1970.
std::optional<Duration> parse_utc(std::string text) {
  if (text.ends_with('Z')) text.pop_back();
  std::tm time{};
  const char* const rest = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S", &time);
  if (rest == nullptr || time.tm_year < 70 || time.tm_year > 210) return std::nullopt;
  const std::string_view fraction = rest;
  if (!fraction.empty() && (fraction[0] != '.' || fraction.find_first_not_of("0123456789", 1) != std::string::npos))
    return std::nullopt;
  const std::tm written = time;
  const std::int64_t seconds = timegm(&time);  // It would take the 31st of April for the 1st of May.
  if (time.tm_mday != written.tm_mday || time.tm_sec != written.tm_sec) return std::nullopt;
  return seconds * 1s + Duration(std::llround(1e9 * std::stod("0" + std::string(fraction))));
}

struct Timeline {
  Duration origin{};  // Of round 0, since 1970.
  double rate = 0;
};

// Unless the graph says when its input was sampled, a round's time is when it was due.
Timeline timeline_of(const Plan& plan, const Graph& graph) {
  if (const auto start = start_time_of(graph)) return {from_seconds(static_cast<double>(*start)) / 1s * 1s, graph.rate};
  if (plan.options.clock.rate > 0 && plan.origin_unix_ns != 0 && plan.has_had_one_schedule())
    return {Duration(plan.origin_unix_ns), plan.options.clock.rate};
  throw BadInput(fmt::format(
      "run {} has not kept to one schedule, and its graph has no `start`; give rounds instead of times", plan.name));
}

}  // namespace

Round parse_round(const std::string& text, const Plan& plan, const Graph& graph, bool round_up) {
  Round round = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), round);
  if (error == std::errc() && end == text.data() + text.size() && round <= kForever) return round;
  const std::optional<Duration> time = parse_utc(text);
  if (!time)
    throw BadInput(fmt::format("'{}' is neither a round nor a time in UTC, such as 2027-03-01T14:00:02.5", text));
  const Timeline timeline = timeline_of(plan, graph);
  if (*time < timeline.origin) throw BadInput(fmt::format("{} is before run {} began", text, plan.name));
  constexpr double kRoundingError = 1e-4;
  const double rounds = std::min(to_seconds(*time - timeline.origin) * timeline.rate, 1e18);
  return static_cast<Round>(round_up ? std::ceil(rounds - kRoundingError) : rounds + kRoundingError);
}

}  // namespace tidelock::cli
