#include "coordinator/checkpoints/pins.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {

constexpr int kMostPins = 1000;

const LogLayout* first_to_lack(const Plan& plan, Rounds rounds, bool only_feeds) {
  const auto lacks = [&](const LogLayout& log) { return (log.is_feed || !only_feeds) && !log.keeps(rounds); };
  const auto found = std::ranges::find_if(plan.logs, lacks);
  return found == plan.logs.end() ? nullptr : &*found;
}

const LogLayout* log_that_lacks(const Request& request, const Plan& plan, Rounds span) {
  if (!request.log) return first_to_lack(plan, span, false);
  return plan.logs[*request.log].keeps(span) ? nullptr : &plan.logs[*request.log];
}

std::optional<Round> start_for(Rounds span, const KeptCheckpoints& kept, const Plan& plan) {
  const std::optional<Round> cut = kept.before(span.first);
  return cut && first_to_lack(plan, {*cut, span.end}, true) == nullptr ? cut : std::nullopt;
}

std::ptrdiff_t own_pins(const Plan& plan) {
  return std::ranges::count_if(plan.pins, [](const auto& each) { return !each.second.owner; });
}

}  // namespace

std::string pin(const Request& request, const KeptCheckpoints& kept, Round fallback, Position position, Plan& plan) {
  Rounds span = request.span.within({0, kForever});
  if (request.name.empty() || span.empty()) return "a pin needs a name, and at least one round";
  if (request.log >= plan.logs.size()) return "the run has no such log";
  // An export that wants all there is cannot know how far trimming will have got when its request arrives.
  if (request.leased && span.first == 0 && log_that_lacks(request, plan, span) != nullptr) {
    const Round trimmed = request.log ? plan.logs[*request.log].kept({0, kForever}).runs().back().first
                                      : std::ranges::max(plan.logs, {}, &LogLayout::trimmed).trimmed;
    if (trimmed < span.end) span.first = trimmed;
  }
  if (plan.pins.contains(request.name)) {
    Pin& present = plan.pins.at(request.name);
    if (present.owner)
      return fmt::format("run {} already has a pin named {}, for a guest; choose another --name", plan.name,
                         request.name);
    if (present.span == span) {
      present.input = Pin::Input::held;
      return {};
    }
    return fmt::format("run {} already has a pin named {}, on other rounds", plan.name, request.name);
  }
  if (own_pins(plan) >= kMostPins) return fmt::format("a run has at most {} pins", kMostPins);
  if (const LogLayout* log = log_that_lacks(request, plan, span))
    return fmt::format("{} starts at round {}: earlier rounds were trimmed", log->title(), log->trimmed);

  // Input without its checkpoint is still worth keeping.
  const std::optional<Round> cut = start_for(span, kept, plan);
  const Round first = cut.value_or(std::min(fallback, span.first - std::min(span.first, kept.depth)));
  plan.pins[request.name] = {
      span, kept.held(first, span.end), cut, request.leased, {}, plan.stamp_at(position), Pin::Input::held};
  return {};
}

std::string why_no_room_for_astronomers(const Request& request, const Plan& plan) {
  if (request.verb != Verb::pin || plan.pins.contains(request.name) || own_pins(plan) < kMostPins / 2) return {};
  return fmt::format("this key may pin only while run {} has fewer than {} pins; ask an operator to unpin some",
                     plan.name, kMostPins / 2);
}

void steer_pins(Plan& plan, const KeptCheckpoints& kept, const RoundSet& safe_stretches, bool none_missing) {
  KeptCheckpoints safe = kept;
  safe.stretches = safe_stretches;
  for (auto& [name, pin] : plan.pins) {
    std::optional<Round> cut = pin.cut;
    const StretchId id = cut.value_or(0) / kept.stride;
    if (none_missing && cut != kept.blank && !kept.stretches.covers({id, id + 1}))
      cut = start_for(pin.span, kept, plan);
    // Until trimming has reached it, the earlier one costs nothing.
    const auto has_passed = [first = pin.held.first](const LogLayout& log) { return log.trimmed > first; };
    if (std::ranges::any_of(plan.logs, has_passed)) cut = std::max(cut, start_for(pin.span, safe, plan));
    if (std::exchange(pin.cut, cut) == cut) continue;
    pin.held.first = cut.value_or(pin.held.first);
  }
}

RoundSet lead_ins(const Plan& plan, Round offset) {
  RoundSet rounds;
  for (const auto& [name, pin] : plan.pins) {
    if (pin.held.first > 0) rounds.add({pin.held.first, pin.held.first + offset});
  }
  for (const auto& [name, pin] : plan.pins) {
    rounds.remove(pin.span);
    rounds.remove(pin.held.within({pin.held.first > 0 ? pin.held.first + offset : 0, kForever}));
  }
  return rounds;
}

}  // namespace tidelock
