#include "coordinator/pins.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {

constexpr std::size_t kMostPins = 1000;

const LogLayout* first_to_lack(const Plan& plan, Rounds rounds, bool only_feeds) {
  const auto lacks = [&](const LogLayout& log) { return (log.is_feed || !only_feeds) && !log.keeps(rounds); };
  const auto found = std::ranges::find_if(plan.logs, lacks);
  return found == plan.logs.end() ? nullptr : &*found;
}

}  // namespace

std::string pin(const Request& request, const KeptCheckpoints& kept, Sequence sequence, Plan& plan) {
  const Rounds span = request.span.within({0, kForever});
  if (request.name.empty() || span.empty()) return "a pin needs a name, and at least one round";
  if (plan.pins.contains(request.name)) {
    if (plan.pins.at(request.name).span == span) return {};
    return fmt::format("run {} already has a pin named {}, on other rounds", plan.name, request.name);
  }
  if (plan.pins.size() >= kMostPins) return fmt::format("a run has at most {} pins", kMostPins);
  if (const LogLayout* log = first_to_lack(plan, span, false))
    return fmt::format("{} starts at round {}: earlier rounds were trimmed", log->title(), log->trimmed);

  // For rounds that are still to come, the checkpoint is too.
  KeptCheckpoints foreseen = kept;
  if (!plan.ended() && !kept.stretches.empty()) foreseen.stretches.add({kept.stretches.end(), kForever});
  // Input without its checkpoint is still worth keeping.
  std::optional<Round> cut = foreseen.before(span.first);
  if (cut && first_to_lack(plan, {*cut, span.end}, true) != nullptr) cut.reset();
  plan.pins[request.name] = {span, kept.held(cut.value_or(span.first - std::min(span.first, kept.depth)), span.end),
                             cut, request.leased};
  plan.pinned_at = sequence;
  return {};
}

void unpin(const std::string& name, Sequence sequence, Plan& plan) {
  if (plan.pins.erase(name) > 0) plan.pinned_at = sequence;
}

}  // namespace tidelock
