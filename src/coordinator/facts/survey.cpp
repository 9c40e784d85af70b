#include "coordinator/facts/survey.hpp"

#include "log/record.hpp"

namespace tidelock {

bool Survey::repeats(const Holder& holder, const std::vector<Holder>& others) const {
  if (racks_->beside(holder.machine, others, &Holder::machine) >= most_in_a_rack) return true;
  return std::ranges::any_of(others, [&](const Holder& other) {
    return other.machine == holder.machine || (other.shard == holder.shard && holder.shard != kWhole);
  });
}

Survey::Survey(const Plan& plan, const RunReports& reports, LogId log, const Segment& segment, Rounds rounds,
               bool only_wholes, const RoundSet& ignored)
    : coverage(segment.code), racks_(&reports.racks()) {
  const Code code = segment.code;
  wants_wholes = only_wholes || code.is_mirror() || reports.workers() < code.w;
  most = wants_wholes ? Code::kMirrors : code.n;
  // Machines that are away do not make fewer copies enough for what cannot be made again.
  const bool is_irreplaceable = plan.logs[log].is_irreplaceable();
  const std::size_t in_service = reports.in_service();
  const bool takes_a_fourth = segment.rounds.end < kForever || code.w > Code::kMirrors;
  if (is_irreplaceable && code.is_mirror() && in_service >= Code::kLeastCoded && takes_a_fourth) ++most;
  wanted = std::clamp(reports.workers(), Code::least_machines(is_irreplaceable, in_service), most);
  const Seats& seats = reports.roomy_seats();
  const bool is_too_wide = !wants_wholes && seats.width(is_irreplaceable, in_service) < wanted;
  most_in_a_rack = seats.limit_for(wanted, is_too_wide ? code.n - code.k : code.losses());
  const RoundSet kept = ignored.missing(plan.logs[log].kept(rounds));
  kept_rounds = kept.count();

  std::vector<Holder> done;
  std::vector<Holder> fetching;
  bool is_loading = false;
  for (const Holder& holder : segment.holders) {
    const RoundSet* copy = reports.copy_on(holder, log, segment.epoch);
    const bool is_gone =
        !plan.machines[holder.machine].up && reports.cluster().standing(holder.machine) == Standing::forgotten;
    all_answered &= copy != nullptr || is_gone;
    is_loading |= copy == nullptr && plan.machines[holder.machine].up;
    if (copy != nullptr) coverage.add(holder.shard, *copy);
    if (reports.is_leaving(holder.machine) || !is_wanted_kind(holder)) continue;
    if (copy != nullptr && copy->covers(kept)) {
      (!repeats(holder, complete) && complete.size() < most ? complete : done).push_back(holder);
    } else if (plan.machines[holder.machine].up && !reports.short_of_disk(holder.machine)) {
      fetching.push_back(holder);
      const Round lacking = copy == nullptr ? 0 : copy->missing(kept).count();
      if (lacking > 0 &&
          !reports.has_room_to_repair(holder.machine, copy_bytes(plan.logs[log], code, holder.shard, lacking)))
        cramped.push_back(holder);
    }
  }
  able = complete;
  for (const Holder& holder : fetching) {
    if (!repeats(holder, able)) able.push_back(holder);
  }
  if (!racks_->can_lose_one()) return;
  k_ = wants_wholes ? 1 : code.k;
  // No copy is ever complete where a round is lost, or only on machines that are down. The other rounds still have to
  // outlast a rack.
  const bool has_a_hole = complete.size() < k_ && !is_loading && !coverage.readable().covers(kept);
  const std::vector<Holder>& firsts = has_a_hole || plan.logs[log].lost.overlaps(rounds) ? able : complete;
  // Holders that no disk has room for cannot make up for a rack.
  const std::size_t expected = std::max({k_, firsts.size(), std::min(wanted, std::max(able.size(), seats.machines()))});
  find_seconds(expected - k_, firsts, done, fetching);
}

Survey Survey::to_spare(const Plan& plan, const RunReports& reports, LogId log, const Segment& segment,
                        const Holder& holder) {
  const RoundSet& lost = plan.logs[log].lost;
  const Holding* holding = reports.holding(holder.machine, log);
  const EpochCopy* copy = holding == nullptr ? nullptr : holding->find(segment.epoch, holder.shard);
  const bool has_none = copy != nullptr && !copy->has_remains && copy->rounds.within(lost).empty();
  return {plan, reports, log, segment, segment.rounds, false, has_none ? lost : RoundSet{}};
}

void Survey::find_seconds(std::size_t spares, std::span<const Holder> firsts, const std::vector<Holder>& done,
                          const std::vector<Holder>& fetching) {
  for (std::size_t i = 0; i < firsts.size(); ++i) {
    const Holder& holder = firsts[i];
    if (racks_->beside(holder.machine, firsts.first(i), &Holder::machine) < spares) continue;
    surplus.push_back(holder);
    const auto is_second = [&](const Holder& other) {
      return other.shard == holder.shard && racks_->of(other.machine) != racks_->of(holder.machine);
    };
    if (const auto second = std::ranges::find_if(done, is_second); second != done.end()) {
      seconds.push_back(*second);
      complete_seconds_.push_back(*second);
      continue;
    }
    lacks_seconds = true;
    if (const auto second = std::ranges::find_if(fetching, is_second); second != fetching.end())
      seconds.push_back(*second);
  }
}

bool Survey::outlasts_a_rack() const {
  return std::ranges::all_of(complete, [&](const Holder& lost) {
    const auto is_left = [&](const Holder& holder) { return racks_->of(holder.machine) != racks_->of(lost.machine); };
    const auto can_be_had = [&](const Holder& holder) {
      const auto stands_in = [&](const Holder& second) { return second.shard == holder.shard && is_left(second); };
      return is_left(holder) || std::ranges::any_of(complete_seconds_, stands_in);
    };
    return std::cmp_greater_equal(std::ranges::count_if(complete, can_be_had), k_);
  });
}

std::vector<SpareCopy> spare_copies(MachineId machine, const Plan& plan, const RunReports& reports) {
  std::vector<SpareCopy> spares;
  if (reports.current(machine) == nullptr || !plan.has_started() || reports.calling_roll()) return spares;
  for (const Holding& holding : reports.current(machine)->holdings) {
    for (const EpochCopy& copy : holding.copies) {
      const Segment* segment = plan.logs[holding.log].find_segment(copy.epoch);
      if (segment == nullptr || std::ranges::count(segment->holders, Holder{machine, copy.shard}) > 0) continue;
      const Survey survey = Survey::to_spare(plan, reports, holding.log, *segment, {machine, copy.shard});
      if (!survey.is_full()) continue;
      SpareCopy& spare = spares.emplace_back(SpareCopy{{holding.log, copy.epoch, copy.shard}});
      if (!copy.rounds.empty()) {
        spare.heirs = survey.complete;
        spare.heirs.insert(spare.heirs.end(), survey.seconds.begin(), survey.seconds.end());
      }
      spare.may_go = std::ranges::all_of(spare.heirs, [&](const Holder& heir) {
        return reports.holding(heir.machine, holding.log)->find(copy.epoch, heir.shard)->read_back_end == kForever;
      });
    }
  }
  return spares;
}

std::uint64_t copy_bytes(const LogLayout& log, Code code, Shard shard, Round rounds) {
  return rounds * RecordFormat(0, 0, 0, code.shard_bytes(shard, log.frame_bytes)).record_bytes();
}

CopiesByMachine unfit_repairs(const Plan& plan, const RunReports& reports) {
  CopiesByMachine copies;
  for (LogId log = 0; log < plan.logs.size() && !reports.calling_roll(); ++log) {
    const LogLayout& layout = plan.logs[log];
    for (const Segment& segment : layout.sealed) {
      const std::uint64_t most_bytes = copy_bytes(layout, segment.code, kWhole, segment.rounds.count());
      const auto is_roomy = [&](const Holder& holder) {
        return reports.has_room_to_repair(holder.machine, most_bytes);
      };
      if (std::ranges::all_of(segment.holders, is_roomy)) continue;
      const Survey survey(plan, reports.lenient(), log, segment, segment.rounds);
      if (survey.is_full() || survey.cramped.empty()) continue;
      Coverage others(segment.code);
      for (const Holder& holder : segment.holders) {
        const RoundSet* copy = reports.copy_on(holder, log, segment.epoch);
        if (copy != nullptr && copy->covers(layout.kept(segment.rounds))) others.add(holder.shard, *copy);
      }
      const bool may_go = others.with_copies(2).covers(layout.kept(segment.rounds));
      for (const Holder& holder : survey.cramped) {
        std::vector<CopyName>& names = copies[holder.machine];
        if (may_go) names.push_back({log, segment.epoch, holder.shard});
      }
    }
  }
  return copies;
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
