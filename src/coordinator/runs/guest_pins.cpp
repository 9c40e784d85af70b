#include "coordinator/runs/guest_pins.hpp"

#include <fmt/format.h>

namespace tidelock {
namespace {

constexpr Round kSpareRecords = 2;  // Before the one that is due, in case that reaches no disk.

std::string name_on_host(const Plan& guest, const std::string& pin) { return guest.name + "-" + pin; }

std::string free_name(const Plan& host, const std::string& wanted) {
  std::string name = wanted;
  for (int number = 2; host.pins.contains(name); ++number) name = fmt::format("{}-{}", wanted, number);
  return name;
}

// The pin that has the name may be somebody else's. If none has, the operator has let the input go.
void adopt(const PinOwner& owner, const std::string& name, Pin& pin, Plan& host) {
  const auto named = host.pins.find(name);
  pin.input = named == host.pins.end() ? Pin::Input::let_go : Pin::Input::held;
  if (named == host.pins.end()) return;
  Pin& theirs = named->second;
  if (!theirs.owner && theirs.span.first <= pin.span.first && theirs.span.end == pin.held.end) theirs.owner = owner;
}

Round logged_by(const Plan& host, const Plan& guest, const Progress& progress) {
  Round end = 0;
  for (const LogLayout& log : host.logs) {
    if (log.is_feed && guest.options.guest->follows(log.name)) end = std::max(end, log.written_end());
  }
  for (LogId log = 0; log < guest.logs.size(); ++log) {
    if (guest.logs[log].borrowed) end = std::max(end, progress.committed(log));
  }
  return end;
}

// Of the checkpoints that the span will be run from, once the guest has got there.
Round first_cut_due(Rounds span, const Plan& guest, const CutShape& shape, Round spare) {
  const StretchId due = (span.first - std::min(span.first, shape.depth())) / guest.stride;
  return (due - std::min(due, spare)) * guest.stride;
}

}  // namespace

// A version of the guest that has not heard of the pin, as during a recovery, has not let it go.
void release_unpinned_input(const Plan& guest, Plan& host) {
  std::erase_if(host.pins, [&](const auto& theirs) {
    const std::optional<PinOwner>& owner = theirs.second.owner;
    if (!owner || owner->guest != guest.run) return false;
    const auto own = guest.pins.find(owner->pin);
    if (own != guest.pins.end() && own->second.made == owner->made) return false;
    return guest.state == RunState::deleted || guest.seen.includes(owner->made);
  });
}

void hold_pinned_input(Plan& guest, const RunSteering& steering, Plan& host, Position position) {
  if (host.state == RunState::deleted) return;
  release_unpinned_input(guest, host);
  // The guest's checkpoint before a pin of the host's own may be earlier than the host's.
  for (auto& [name, pin] : host.pins) {
    const Rounds shared = pin.span.within({guest.options.guest->from, guest.most_rounds});
    if (pin.owner || pin.leased || shared.empty() || !guest.has_started()) continue;
    const Round due = first_cut_due(shared, guest, steering.cuts().shape(), 0);
    pin.held.first = std::min(pin.held.first, std::max(due, guest.options.guest->cut()));
  }
  for (auto& [name, pin] : guest.pins) {
    if (pin.leased) continue;  // An export has a lease on the host too.
    const PinOwner owner{guest.run, pin.made, name};
    if (pin.input == Pin::Input::by_name) adopt(owner, name_on_host(guest, name), pin, host);
    if (pin.input != Pin::Input::held) continue;

    // Of rounds that are still to come it holds only those near the span, for the guest may never get there.
    const Round due = first_cut_due(pin.span, guest, steering.cuts().shape(), kSpareRecords);
    auto found = std::ranges::find_if(host.pins, [&](const auto& each) { return each.second.owner == owner; });
    if (found == host.pins.end()) {
      const Round first = logged_by(host, guest, steering.progress()) >= due ? 0 : due;
      const Pin fresh{.span = {first, pin.held.end}, .made = host.stamp_at(position), .owner = owner};
      found = host.pins.emplace(free_name(host, name_on_host(guest, name)), fresh).first;
    }
    Pin& theirs = found->second;
    theirs.span.first = std::max(pin.held.first, std::min(due, theirs.span.first));
    if (theirs.cut > theirs.span.first) theirs.cut.reset();
    if (!theirs.cut) theirs.held = {theirs.span.first, std::max(theirs.held.end, theirs.span.end)};
  }
}

void let_input_go(const PinOwner& owner, Plan& guest, RunId host) {
  const auto own = guest.pins.find(owner.pin);
  const bool is_its_host = guest.options.guest && guest.options.guest->host == host;  // And not a fork of that.
  if (is_its_host && own != guest.pins.end() && own->second.made == owner.made) own->second.input = Pin::Input::let_go;
}

std::string why_input_is_gone(const Guest& guest, const Plan& host, Rounds span) {
  for (const LogLayout& log : host.logs) {
    if (log.is_feed && guest.follows(log.name) && !log.keeps(span.within({0, kForever})))
      return fmt::format("{} starts at round {}: earlier rounds were trimmed", log.title(), log.trimmed);
  }
  return {};
}

}  // namespace tidelock
