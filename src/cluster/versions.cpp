#include "cluster/versions.hpp"

#include <ranges>

namespace tidelock {
namespace {

bool tail_is_beyond(const Plan& one, const Plan& other, LogId feed, const RoundSet& wanted) {
  const Tail& tail = one.logs[feed].tail;
  const LogLayout& theirs = other.logs[feed];
  if (tail.state == TailState::idle) return false;
  if (const auto end = theirs.epoch_ends.find(tail.epoch); end != theirs.epoch_ends.end()) {
    // A disk that was there when the end was chosen has had its say.
    if (!end->second.is_provisional || one.fenced_at == other.fenced_at) return false;
    return theirs.end_is_guessed || wanted.overlaps({end->second.round, std::max(end->second.round, tail.seen_end)});
  }
  return !other.seen.includes(tail.opened_in) && wanted.overlaps({tail.first, std::max(tail.first, tail.seen_end)});
}

bool segments_are_beyond(const LogLayout& ours, const LogLayout& theirs, const RoundSet& wanted) {
  const auto is_beyond = [&](const Segment& segment) {
    const Segment* same = theirs.find_segment(segment.epoch);
    const Round shared_end = std::min(segment.rounds.end, same != nullptr ? same->rounds.end : segment.rounds.first);
    return wanted.overlaps({shared_end, segment.rounds.end});
  };
  return ours.tail.first > theirs.tail.first || std::ranges::any_of(ours.sealed, is_beyond);
}

// Where the last epoch that both have ends in either.
Round last_common_round(const LogLayout& ours, const LogLayout& theirs) {
  std::vector<Segment> chain = ours.sealed;
  if (ours.tail.state != TailState::idle) chain.push_back(ours.tail.as_segment());
  for (const Segment& segment : chain | std::views::reverse) {
    if (!theirs.has_epoch(segment.epoch)) continue;
    const Segment* same = theirs.find_segment(segment.epoch);
    return std::min(segment.rounds.end, same != nullptr ? same->rounds.end : kForever);
  }
  return 0;
}

// A machine may have run nodes on epochs that began after its plan was saved, so every later end counts.
Round first_end_since(const LogLayout& ours, const LogLayout& theirs) {
  Round first = kForever;
  for (const auto& [epoch, end] : theirs.epoch_ends) {
    const bool is_ours = end.is_foreign ? ours.has_epoch(epoch) : !ours.epoch_ends.contains(epoch);
    if (is_ours) first = std::min(first, end.round);
  }
  return first;
}

}  // namespace

bool has_input_beyond(const Plan& one, const Plan& other) {
  const bool is_seen = other.seen.includes(one.last_served());
  if (one.logs.size() != other.logs.size()) return !is_seen && other.logs.empty();
  for (LogId feed = 0; feed < one.logs.size() && one.logs[feed].is_feed; ++feed) {
    if (is_seen && other.logs[feed].epoch_ends.empty()) continue;
    // What `other` has trimmed is given up, unless it did not know of a pin.
    RoundSet wanted = other.logs[feed].kept({0, kForever});
    for (const auto& [name, pin] : one.pins) {
      if (!other.seen.includes(pin.made)) wanted.add(pin.held);
    }
    wanted = wanted.within(one.logs[feed].kept({0, kForever}));
    if (tail_is_beyond(one, other, feed, wanted)) return true;
    if (!is_seen && segments_are_beyond(one.logs[feed], other.logs[feed], wanted)) return true;
  }
  return false;
}

bool covers(const Plan& plan, const Plan& version) {
  if (plan.state == RunState::deleted || version.state == RunState::deleted)
    return plan.state == RunState::deleted && plan.run == version.run;
  return plan.seen.includes(version.stamp()) && !has_input_beyond(version, plan);
}

std::vector<Round> common_input(const Plan& version, const Plan& plan) {
  std::vector<Round> ends;
  for (LogId feed = 0; feed < plan.logs.size() && plan.logs[feed].is_feed; ++feed) {
    const LogLayout& ours = version.logs.size() == plan.logs.size() ? version.logs[feed] : LogLayout{};
    ends.push_back(plan.seen.includes(version.last_served()) ? first_end_since(ours, plan.logs[feed])
                                                             : last_common_round(ours, plan.logs[feed]));
  }
  return ends;
}

}  // namespace tidelock
