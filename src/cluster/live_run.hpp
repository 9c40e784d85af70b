// Tells a run that follows the sky from one that is fed a recording.
#pragma once

#include <algorithm>
#include <cmath>

#include "cluster/plan.hpp"
#include "graph/graph.hpp"

namespace tidelock {

// Whether it was first submitted before a recording of it could have been finished. `start_s` is since 1970.
inline bool is_live_run(const Plan& plan, std::int64_t start_s) {
  const std::chrono::microseconds submitted(plan.first_submitted_at != 0 ? plan.first_submitted_at : plan.submitted_at);
  const double rate = plan.options.clock.rate;
  const double late_s = rate > 0 ? static_cast<double>(plan.options.from) / rate : 0;
  return to_seconds(submitted - 1min) < static_cast<double>(start_s) + late_s;
}

inline constexpr Duration kStaleStart = 1h;

// For a new run. Live receivers would first log all the time since its start as flags, so that is probably a mistake.
// They take no stamps for live that are over a week after it.
inline std::string why_start_is_stale(const Graph& graph, const RunOptions& options, Duration unix_time) {
  const std::optional<std::int64_t> start_s = start_time_of(graph);
  const auto is_receiver = [](const auto& entry) { return entry.second.kind == SourceKind::receiver; };
  if (!start_s || !options.is_original() || options.synthetic || options.guest || options.from > 0) return {};
  const double age_s = to_seconds(unix_time) - static_cast<double>(*start_s);
  if (age_s <= to_seconds(kStaleStart) || age_s > 7 * 86400 || std::ranges::none_of(options.sources, is_receiver))
    return {};
  return "the graph's start was " + std::to_string(std::lround(age_s / 60)) +
         " minutes ago, and its receivers would log all that time as flags; write it again with a later --start";
}

}  // namespace tidelock
