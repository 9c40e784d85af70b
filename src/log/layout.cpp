#include "log/layout.hpp"

#include <fmt/format.h>

#include "core/suggest.hpp"

namespace tidelock {

std::vector<MachineId> Tail::holders() const {
  if (state == TailState::idle) return {};
  std::vector<MachineId> machines = members();
  machines.insert(machines.end(), spares.begin(), spares.end());
  if (state != TailState::copying) return machines;
  for (const Holder& holder : next) {
    if (std::ranges::count(machines, holder.machine) == 0) machines.push_back(holder.machine);
  }
  return machines;
}

const Segment* LogLayout::find_segment(Epoch epoch) const {
  const auto found = std::ranges::lower_bound(sealed, epoch, {}, &Segment::epoch);
  return found != sealed.end() && found->epoch == epoch ? &*found : nullptr;
}

Segment LogLayout::segment_of(Round round) const {
  TL_ASSERT(round >= trimmed);
  for (const Segment& segment : sealed) {
    if (round < segment.rounds.end) return segment;
  }
  return {tail.epoch, {tail.first, kForever}, tail.holders()};
}

Round LogLayout::least_sure_end() const {
  return catching_up() ? std::ranges::max(abandoned, {}, &Abandoned::ceiling).ceiling : 0;
}

std::string LogLayout::title() const { return (is_feed ? "feed " : "output ") + name; }

bool Directory::is_at_rest() const {
  return ended() && std::ranges::all_of(logs, [&](const LogLayout& log) {
           const auto may_be_alive = [&](const Holder& then) { return holder(then.machine) == then; };
           return log.tail.state == TailState::idle || std::ranges::none_of(log.tail.pair, may_be_alive);
         });
}

LogId Directory::find_log(const std::string& name, bool is_feed) const {
  std::vector<std::string> names;
  for (LogId log = 0; log < logs.size(); ++log) {
    if (logs[log].is_feed != is_feed) continue;
    if (logs[log].name == name) return log;
    names.push_back(logs[log].name);
  }
  throw BadInput(
      fmt::format("the graph has no {} '{}'; {}", is_feed ? "input node" : "output", name, suggest(name, names)));
}

bool Directory::any_up(const std::vector<MachineId>& ids) const {
  return std::ranges::any_of(ids, [&](MachineId id) { return machines[id].up; });
}

}  // namespace tidelock
