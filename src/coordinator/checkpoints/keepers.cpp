#include "coordinator/checkpoints/keepers.hpp"

namespace tidelock {
namespace {

// So many are looked at for one whose rack has no copy yet. Beyond that, a small rack would get a copy of everything.
constexpr std::size_t kChoices = 6;

// A guest's host may trim at any time, and does not wait for the guest's checkpoints.
bool trims(const Plan& plan) {
  return plan.options.retain != kForever || plan.options.guest ||
         std::ranges::any_of(plan.logs, [](const LogLayout& log) { return log.trimmed > 0; });
}

bool trims_input(const Plan& plan) {
  const auto may_go = [&](const LogLayout& log) { return log.is_feed && (!log.borrowed || plan.options.guest); };
  return trims(plan) && std::ranges::any_of(plan.logs, may_go);
}

// A checkpoint that stands in for trimmed input must survive what the input would have, with all its shards in place.
std::size_t usual_copies(const Plan& plan, const RunReports& reports) {
  if (plan.is_audit()) return 1;
  const Code code = reports.seats().code(trims(plan), reports.in_service());
  return (trims_input(plan) ? code.n : code.w) - code.k + 1;
}

// However few machines are up, or have room.
std::size_t fewest_copies(const Plan& plan, const RunReports& reports) {
  return plan.is_audit() ? 1 : Code::least_machines(trims_input(plan), reports.in_service());
}

}  // namespace

std::size_t copies_wanted(const Plan& plan, const RunReports& reports) {
  return std::max(usual_copies(plan, reports), fewest_copies(plan, reports));
}

// Trimming is what frees room, so it waits for more copies than there is room for only if input is at stake.
std::size_t copies_to_trim(const Plan& plan, const RunReports& reports, bool has_feed, std::size_t late) {
  std::size_t copies = usual_copies(plan, reports);
  // With nothing trimmed it still outlasts the losses that input is acknowledged for, or they would mean round 0.
  if (plan.options.is_original()) copies = std::max(copies, Code::least_machines(true, reports.in_service()));
  // As a log goes on without its slowest member, if no other machine can stand in.
  if (trims_input(plan) && copies > 2 && reports.roomy_seats().with(Keepers::most_in_a_rack(copies)) < copies + late)
    --copies;
  while (copies > 2 && reports.roomy_seats().with(Keepers::most_in_a_rack(copies)) < copies) --copies;
  return has_feed ? std::max(copies, fewest_copies(plan, reports)) : copies;
}

Keepers::Keepers(const RunReports& reports) : racks_(reports.racks()) {
  for (MachineId id = 0; id < racks_.machines(); ++id) {
    if (reports.latest(id) == nullptr || !reports.takes_work(id)) continue;
    workers_.add(id);
    if (!reports.short_of_disk(id)) roomy_.add(id);
  }
}

bool Keepers::are_enough(std::span<const MachineId> holders, std::size_t enough) const {
  std::size_t count = 0;
  for (std::size_t i = 0; i < holders.size(); ++i)
    count += racks_.beside(holders[i], holders.first(i)) < most_in_a_rack(enough) ? 1 : 0;
  return count >= enough;
}

MachineId Keepers::next(MachineId origin, std::span<const MachineId> holders, std::span<const MachineId> others,
                        std::size_t enough, Disk disk) const {
  const MachineSet& fit = disk == Disk::roomy ? roomy_ : workers_;
  MachineId best = kNoMachine;
  std::size_t fewest = most_in_a_rack(enough);
  std::size_t choices = 0;
  for (std::size_t step = 0; step < racks_.machines() && fewest > 0; ++step) {
    const MachineId id = racks_.away_from(origin, step);
    if (!fit.contains(id) || std::ranges::count(holders, id) > 0 || std::ranges::count(others, id) > 0) continue;
    if (const std::size_t beside = racks_.beside(id, holders); beside < fewest)
      std::tie(best, fewest) = std::pair(id, beside);
    if (++choices >= kChoices && best != kNoMachine) break;
  }
  return best;
}

}  // namespace tidelock
