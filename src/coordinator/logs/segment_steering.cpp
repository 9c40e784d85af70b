#include "coordinator/logs/segment_steering.hpp"

#include <set>

namespace tidelock {
namespace {

std::set<MachineId> hosts_of_the_newest_cells(const Plan& plan) {
  std::set<MachineId> hosts;
  for (NodeId node = 0; node < plan.placement.size() && plan.generation > 1; ++node) {
    if (plan.cell_with(node).began == plan.generation) hosts.insert(plan.placement[node]);
  }
  return hosts;
}

}  // namespace

bool SegmentSteering::awaited(const std::vector<Holder>& holders) const {
  return std::ranges::any_of(holders, [&](const Holder& holder) {
    return plan_.machines[holder.machine].up && !reports_.current(holder.machine);
  });
}

void SegmentSteering::steer(LogId log, Segment& segment) {
  if (awaited(segment.holders) || reports_.calling_roll()) return;
  const Survey survey(plan_, reports_, log, segment, segment.rounds);
  const RoundSet kept = plan_.logs[log].kept(segment.rounds);
  if (!survey.is_full()) {
    // A former holder is listed again if it has kept some of what cannot be read without it.
    const RoundSet missing = survey.coverage.readable().missing(kept);
    for (const Holder& stray : missing.empty() ? std::vector<Holder>{} : strays(log, segment)) {
      if (is_needless(stray, survey)) continue;  // It would be struck off again at once, and so on for ever.
      const auto helps = [&](Rounds run) { return reports_.copy_on(stray, log, segment.epoch)->overlaps(run); };
      if (std::ranges::any_of(missing.runs(), helps)) return segment.holders.push_back(stray);
    }
    const auto is_loading = [&](const Holder& holder) {
      return plan_.machines[holder.machine].up && reports_.copy_on(holder, log, segment.epoch) == nullptr;
    };
    if (std::ranges::none_of(segment.holders, is_loading) &&
        !survey.coverage.with_copies(2).covers(survey.coverage.readable().within(kept))) {
      for (const Holder& holder : std::span(survey.able).subspan(survey.complete.size()))
        pressing_repairs[holder.machine].push_back({log, segment.epoch, holder.shard});
    }
  }
  if (LogLayout& layout = plan_.logs[log]; !layout.reprieved.empty() && survey.is_full() && !plan_.unproven) {
    layout.reprieved.remove(segment.rounds.within({layout.trimmed, kForever}));  // They are kept without it.
    layout.found.add(kept);
    layout.found = layout.found.within(layout.reprieved);
  }
  note_losses(log, segment.rounds, survey);
  // Rounds that are computed again come to the head first.
  const Tail& tail = plan_.logs[log].tail;
  if (plan_.logs[log].recompute.overlaps(segment.rounds) && tail.state == TailState::open &&
      !segment.is_held_by(tail.head()))
    return segment.holders.push_back({tail.head(), kWhole});
  if (replace_cramped(log, segment, survey)) return;
  const std::vector<Holder> recruits = recruit(log, segment, survey);
  std::erase_if(segment.holders, [&](const Holder& holder) {
    if (is_needless(holder, survey)) return true;
    return reports_.is_leaving(holder.machine) && plan_.logs[log].lost.overlaps(segment.rounds) &&
           Survey::to_spare(plan_, reports_, log, segment, holder).is_full();
  });
  segment.holders.insert(segment.holders.end(), recruits.begin(), recruits.end());
}

// A repair that cannot fit does not begin. So such a holder would never finish, nor ever be found short of room.
bool SegmentSteering::replace_cramped(LogId log, Segment& segment, const Survey& survey) {
  if (survey.is_full()) return false;
  const Racks& racks = reports_.racks();
  for (const Holder& holder : survey.cramped) {
    Coverage rest(segment.code);
    for (const Holder& other : segment.holders) {
      const RoundSet* copy = reports_.copy_on(other, log, segment.epoch);
      if (copy != nullptr && other != holder) rest.add(other.shard, *copy);
    }
    const RoundSet has = reports_.copy_on(holder, log, segment.epoch)->within(plan_.logs[log].kept(segment.rounds));
    if (!rest.readable().covers(has) || plan_.logs[log].recompute.overlaps(segment.rounds)) continue;

    std::vector<Holder> others = survey.able;
    const bool is_second = std::erase(others, holder) == 0;
    const auto first = std::ranges::find(survey.surplus, holder.shard, &Holder::shard);
    if (is_second && std::ranges::count(survey.seconds, holder) == 0) continue;
    const MachineId other = ensembles_.pick_helper(
        is_second ? std::vector<Holder>{} : others, bytes_of(log, segment, holder.shard), [&](MachineId id) {
          return has_room(id, log, segment, holder.shard, survey) &&
                 std::ranges::count(segment.holders, Holder{id, holder.shard}) == 0 &&
                 (is_second ? racks.of(id) != racks.of(first->machine) : !survey.repeats({id, holder.shard}, others));
        });
    if (other == kNoMachine) continue;
    std::ranges::replace(segment.holders, holder, Holder{other, holder.shard});
    return true;
  }
  return false;
}

// One that is down stays listed until others have all that it had, since it may have the last sound copy of some round.
bool SegmentSteering::is_needless(const Holder& holder, const Survey& survey) const {
  if (std::ranges::count(survey.complete, holder) > 0 || std::ranges::count(survey.seconds, holder) > 0) return false;
  if (holder.shard != kWhole && std::ranges::count(survey.complete, holder.shard, &Holder::shard) > 0) return true;
  if (!survey.is_full()) return false;
  const bool replaced = holder.shard == kWhole && (!survey.wants_wholes || survey.complete.size() == survey.most);
  return replaced || reports_.is_retired(holder.machine);
}

// Copies that some machine has, and is not listed for.
std::vector<Holder> SegmentSteering::strays(LogId log, const Segment& segment) const {
  std::vector<Holder> found;
  for (MachineId id = 0; id < plan_.machines.size(); ++id) {
    for (Shard shard = 0;
         reports_.holding(id, log) != nullptr && shard <= (segment.code.is_mirror() ? kWhole : segment.code.n);
         ++shard) {
      const Holder holder{id, shard};
      if (reports_.copy_on(holder, log, segment.epoch) != nullptr && std::ranges::count(segment.holders, holder) == 0)
        found.push_back(holder);
    }
  }
  return found;
}

std::vector<Holder> SegmentSteering::recruit(LogId log, const Segment& segment, const Survey& survey) {
  if (survey.able.size() >= survey.wanted) return recruit_seconds(log, segment, survey);
  if (!plan_.any_up(segment.holders)) return {};
  std::vector<Holder> able = survey.able;
  for (const Holder& stray : strays(log, segment)) {
    const bool fits =
        survey.is_wanted_kind(stray) && reports_.takes_work(stray.machine) && !reports_.short_of_disk(stray.machine);
    if (fits && able.size() < survey.wanted && !survey.repeats(stray, able)) able.push_back(stray);
  }
  while (able.size() < survey.wanted) {
    Shard shard = survey.wants_wholes ? kWhole : 1;
    while (shard != kWhole && std::ranges::count(able, shard, &Holder::shard) > 0) ++shard;
    const auto pick_but = [&](const std::set<MachineId>& spared, bool must_fit = true) {
      return ensembles_.pick_helper(able, bytes_of(log, segment, shard), [&](MachineId id) {
        return !spared.contains(id) && !survey.repeats({id, shard}, able) &&
               (!must_fit || has_room(id, log, segment, shard, survey));
      });
    };
    // The emptiest machine has just been given the lost one's nodes, and a seal should not wait behind their backlog.
    const bool holds_log_up = segment.epoch == plan_.logs[log].tail.epoch;
    MachineId machine = holds_log_up ? pick_but(hosts_of_the_newest_cells(plan_)) : kNoMachine;
    if (machine == kNoMachine) machine = pick_but({});
    if (machine == kNoMachine) machine = pick_but({}, false);
    if (machine == kNoMachine) break;
    able.push_back({machine, shard});
  }
  std::erase_if(able, [&](const Holder& holder) { return std::ranges::count(segment.holders, holder) > 0; });
  return able.empty() ? recruit_seconds(log, segment, survey) : able;
}

std::vector<Holder> SegmentSteering::recruit_seconds(LogId log, const Segment& segment, const Survey& survey) {
  std::vector<Holder> recruits;
  for (const Holder& holder : survey.surplus) {
    if (std::ranges::count(survey.seconds, holder.shard, &Holder::shard) > 0) continue;
    const Racks& racks = reports_.racks();
    const MachineId machine = ensembles_.pick_helper({}, bytes_of(log, segment, holder.shard), [&](MachineId id) {
      return racks.of(id) != racks.of(holder.machine);
    });
    if (machine != kNoMachine) recruits.push_back({machine, holder.shard});
  }
  return recruits;
}

void SegmentSteering::note_losses(LogId log, Rounds rounds, const Survey& survey) {
  LogLayout& layout = plan_.logs[log];
  if (survey.is_full() && layout.lost.empty() && layout.suspect.empty()) return;
  const RoundSet kept = layout.kept(rounds);
  const RoundSet readable = survey.coverage.readable();
  // Reports are from different moments: one holder may have been mended just before another was damaged.
  RoundSet missing = survey.all_answered ? readable.missing(kept) : RoundSet{};
  missing.remove(layout.recompute);
  if (!layout.is_feed && !reports_.all_in()) return;  // Some machine may have a checkpoint to compute them from.
  RoundSet trimmed_elsewhere = missing.within(layout.suspect);
  trimmed_elsewhere.add(missing.within(layout.lost));
  trimmed_elsewhere = layout.found.missing(trimmed_elsewhere.within(layout.reprieved));
  for (const auto& [name, pin] : plan_.pins) trimmed_elsewhere.remove(pin.held);
  layout.end_reprieve(trimmed_elsewhere);
  for (RoundSet* each : {&missing, &layout.lost}) each->remove(trimmed_elsewhere);
  layout.lost.add(missing.within(layout.suspect));
  if (!layout.suspect.empty()) layout.suspect.remove(kept);
  layout.suspect.add(layout.lost.missing(missing));
  if (layout.lost.empty()) return;
  layout.lost.remove(readable.within(kept));
}

}  // namespace tidelock
