#include "coordinator/survey.hpp"

namespace tidelock {

bool Survey::repeats(const Holder& holder, const std::vector<Holder>& others) {
  return std::ranges::any_of(others, [&](const Holder& other) {
    return other.machine == holder.machine || (other.shard == holder.shard && holder.shard != kWhole);
  });
}

Survey::Survey(const Plan& plan, const RunReports& reports, LogId log, const Segment& segment, Rounds rounds)
    : coverage(segment.code) {
  const Code code = segment.code;
  wants_wholes = code.is_mirror() || reports.workers() < code.w;
  most = wants_wholes ? Code::kMirrors : code.n;
  wanted = std::clamp<std::size_t>(reports.workers(), 2, most);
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

std::vector<Release> releases_for(MachineId machine, const Plan& plan, const RunReports& reports) {
  std::vector<Release> releases;
  if (reports.current(machine) == nullptr || !plan.has_started() || reports.calling_roll()) return releases;
  for (const Holding& holding : reports.current(machine)->holdings) {
    for (const EpochCopy& copy : holding.copies) {
      const Segment* segment = plan.logs[holding.log].find_segment(copy.epoch);
      if (segment == nullptr || std::ranges::count(segment->holders, Holder{machine, copy.shard}) > 0) continue;
      if (Survey(plan, reports, holding.log, *segment, segment->rounds).is_full())
        releases.push_back({holding.log, copy.epoch, copy.shard});
    }
  }
  return releases;
}

}  // namespace tidelock
