#include "coordinator/facts/survey.hpp"

namespace tidelock {

bool Survey::repeats(const Holder& holder, const std::vector<Holder>& others) {
  return std::ranges::any_of(others, [&](const Holder& other) {
    return other.machine == holder.machine || (other.shard == holder.shard && holder.shard != kWhole);
  });
}

Survey::Survey(const Plan& plan, const RunReports& reports, LogId log, const Segment& segment, Rounds rounds,
               bool only_wholes)
    : coverage(segment.code) {
  const Code code = segment.code;
  wants_wholes = only_wholes || code.is_mirror() || reports.workers() < code.w;
  most = wants_wholes ? Code::kMirrors : code.n;
  // Machines that are away do not make fewer copies enough for input.
  wanted = std::clamp(reports.workers(), Code::least_machines(plan.logs[log].is_feed, reports.in_service()), most);
  const RoundSet kept = plan.logs[log].kept(rounds);

  std::vector<Holder> fetching;
  for (const Holder& holder : segment.holders) {
    const RoundSet* copy = reports.copy_on(holder, log, segment.epoch);
    all_answered &= copy != nullptr;
    if (copy != nullptr) coverage.add(holder.shard, *copy);
    if (reports.is_leaving(holder.machine) || !is_wanted_kind(holder)) continue;
    if (copy != nullptr && copy->covers(kept)) {
      if (!repeats(holder, complete) && complete.size() < most) complete.push_back(holder);
    } else if (plan.machines[holder.machine].up && !reports.short_of_disk(holder.machine)) {
      fetching.push_back(holder);
    }
  }
  able = complete;
  for (const Holder& holder : fetching) {
    if (!repeats(holder, able)) able.push_back(holder);
  }
}

std::vector<SpareCopy> spare_copies(MachineId machine, const Plan& plan, const RunReports& reports) {
  std::vector<SpareCopy> spares;
  if (reports.current(machine) == nullptr || !plan.has_started() || reports.calling_roll()) return spares;
  for (const Holding& holding : reports.current(machine)->holdings) {
    for (const EpochCopy& copy : holding.copies) {
      const Segment* segment = plan.logs[holding.log].find_segment(copy.epoch);
      if (segment == nullptr || std::ranges::count(segment->holders, Holder{machine, copy.shard}) > 0) continue;
      const Survey survey(plan, reports, holding.log, *segment, segment->rounds);
      if (!survey.is_full()) continue;
      SpareCopy& spare = spares.emplace_back(SpareCopy{{holding.log, copy.epoch, copy.shard}});
      if (!copy.rounds.empty()) spare.heirs = survey.complete;
      spare.may_go = std::ranges::all_of(spare.heirs, [&](const Holder& heir) {
        return reports.holding(heir.machine, holding.log)->find(copy.epoch, heir.shard)->read_back_end == kForever;
      });
    }
  }
  return spares;
}

CopiesByMachine copies_to_read_back(const Plan& plan, const RunReports& reports) {
  CopiesByMachine copies;
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    for (const SpareCopy& spare : spare_copies(id, plan, reports.lenient())) {
      for (const Holder& heir : spare.heirs)
        copies[heir.machine].push_back({spare.name.log, spare.name.epoch, heir.shard});
    }
  }
  return copies;
}

}  // namespace tidelock
