#include "log/layout.hpp"

#include <fmt/format.h>

#include "core/suggest.hpp"

namespace tidelock {

std::vector<Holder> Ensemble::holders() const {
  std::vector<Holder> all;
  for (std::size_t member = 0; member < members.size(); ++member) all.push_back(holder(member));
  return all;
}

std::vector<MachineId> Ensemble::machines() const {
  std::vector<MachineId> all;
  for (const Member& member : members) all.push_back(member.machine);
  return all;
}

Segment Tail::as_segment() const {
  Segment segment{epoch, {first, kForever}, {}, ensemble.code};
  if (state != TailState::idle) segment.holders = ensemble.holders();
  segment.holders.insert(segment.holders.end(), helpers.begin(), helpers.end());
  return segment;
}

RoundSet LogLayout::kept(Rounds rounds) const {
  RoundSet left = pinned.within(rounds);
  left.add(rounds.within({trimmed, kForever}));
  return left;
}

void LogLayout::trim(Round end, RoundSet held) {
  if (!reprieved.empty()) reprieved.remove({0, end});
  held.add(reprieved);
  end = std::max(end, trimmed);
  pinned = kept({0, end}).within(held);
  trimmed = end;
}

void LogLayout::end_reprieve(const RoundSet& gone) {
  if (gone.empty()) return;
  const Round end = std::max(gone.end(), trimmed);
  reprieved.add({trimmed, end});
  reprieved.remove(gone);
  pinned = gone.missing(kept({0, end}));
  trimmed = end;
  trimmed_under = 0;
}

bool LogLayout::is_held_by(MachineId id) const {
  return tail.as_segment().is_held_by(id) || (tail.successor && tail.successor->ensemble.includes(id)) ||
         (returned && returned->is_held_by(id)) ||
         std::ranges::any_of(sealed, [&](const Segment& each) { return each.is_held_by(id); });
}

const Segment* LogLayout::find_segment(Epoch epoch) const {
  const auto found = std::ranges::lower_bound(sealed, epoch, {}, &Segment::epoch);
  return found != sealed.end() && found->epoch == epoch ? &*found : nullptr;
}

Segment LogLayout::segment_of(Round round) const {
  TL_ASSERT(keeps({round, round + 1}));
  for (const Segment& segment : sealed) {
    if (round < segment.rounds.end) return segment;
  }
  return tail.as_segment();
}

Round LogLayout::least_sure_end() const {
  Round end = returned ? returned->rounds.end : 0;
  for (const Abandoned& old : abandoned) end = std::max(end, old.ceiling);
  return end;
}

void LogLayout::owe(Epoch epoch, Ensemble ensemble, Round end) {
  for (Member& member : ensemble.members) member.disk = 0;
  Abandoned owed{epoch, std::move(ensemble), end};
  if (std::ranges::count(abandoned, owed) == 0) abandoned.push_back(std::move(owed));
}

std::string LogLayout::title() const { return (is_feed ? "feed " : "output ") + name; }

Round Directory::owed_end() const {
  return logs.empty() ? 0 : std::ranges::max_element(logs, {}, &LogLayout::owed_end)->owed_end;
}

bool Directory::is_at_rest() const {
  return !under_way() && std::ranges::all_of(logs, [&](const LogLayout& log) {
    const auto may_be_alive = [&](const Member& then) { return member(then.machine) == then; };
    return log.tail.state == TailState::idle || std::ranges::none_of(log.tail.ensemble.members, may_be_alive);
  });
}

LogId Directory::find_log(const std::string& name, bool is_feed) const {
  std::vector<std::string> names;
  for (LogId log = 0; log < logs.size(); ++log) {
    if (logs[log].is_feed != is_feed) continue;
    if (logs[log].name == name && logs[log].borrowed)
      throw BadInput(logs[log].title() + " belongs to the run that `tidelock status` names; give that with --run");
    if (logs[log].name == name) return log;
    names.push_back(logs[log].name);
  }
  throw BadInput(
      fmt::format("the graph has no {} '{}'; {}", is_feed ? "input node" : "output", name, suggest(name, names)));
}

std::optional<LogId> Directory::find_same_log(const LogLayout& other) const {
  const auto found = std::ranges::find_if(logs, [&](const LogLayout& log) {
    return !log.borrowed && log.is_feed == other.is_feed && log.name == other.name &&
           log.frame_bytes == other.frame_bytes;
  });
  return found == logs.end() ? std::nullopt : std::optional<LogId>(found - logs.begin());
}

bool Directory::any_up(const std::vector<Holder>& holders) const {
  return std::ranges::any_of(holders, [&](const Holder& holder) { return machines[holder.machine].up; });
}

bool Directory::can_vouch(const Ensemble& ensemble) const {
  const std::size_t present =
      std::ranges::count_if(ensemble.members, [&](const Member& then) { return is_present(then); });
  return is_present(ensemble.head()) || present >= ensemble.code.veto();
}

}  // namespace tidelock
