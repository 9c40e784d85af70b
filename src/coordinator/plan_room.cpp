#include "coordinator/plan_room.hpp"

#include <fmt/format.h>

#include "core/codec.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kSealBytes = 128;  // More than a log can grow by before its head hears that the plan is full.
constexpr std::size_t kWarningPercent = 75;
}  // namespace

// An eighth is left for new machines, and for the extra holders that segments have during repairs.
std::size_t PlanRoom::percent_used(const Plan& plan, std::size_t bytes) const {
  return 100 * (bytes + kSealBytes * plan.logs.size()) / (most_bytes_ - most_bytes_ / 8);
}

void PlanRoom::keep(Plan& next, const Plan& plan, std::size_t plan_bytes) {
  percent_ = plan.logs.empty() ? 0 : percent_used(plan, plan_bytes);
  next.full = percent_ >= 100;
  const bool starting = plan.logs.empty() && !next.logs.empty();
  if (!starting || percent_used(next, encode(next).size()) < 100) return;

  const std::size_t logs = next.logs.size();
  next = plan;
  next.state = RunState::failed;
  next.failure = fmt::format("{} feeds and outputs are more than the cluster's plan has room for", logs);
}

std::optional<std::string> PlanRoom::problem() const {
  if (percent_ >= 100) return std::string(kWhenFull);
  if (percent_ < kWarningPercent) return std::nullopt;
  return fmt::format("the plan is {}% full, and each failure adds to it; when it is full, input is refused", percent_);
}

}  // namespace tidelock
