#include "coordinator/logs/pledges.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kLeastPledging = 16;  // Machines in service.

std::size_t count_machines(const Plan& plan, auto is_so) {
  std::size_t count = 0;
  for (MachineId id = 0; id < plan.machines.size(); ++id) count += is_so(id) ? 1 : 0;
  return count;
}

bool is_own_feed(const LogLayout& log) { return log.is_feed && !log.borrowed; }

bool is_bystander(const Plan& plan, MachineId id) {
  return plan.pledges.binding.bystanders.contains(plan.machines[id].name);
}

bool stays_coded(const Plan& plan, const RunReports& reports, const Ensembles& ensembles) {
  if (reports.in_service() < kLeastPledging) return false;
  if (reports.calling_roll() || reports.alive() < Pledge::kDisks) return plan.pledges.given.is_coded;
  return std::ranges::all_of(plan.logs, [&](const LogLayout& log) {
    if (!is_own_feed(log)) return true;
    const Tail& tail = log.tail;
    std::size_t k = ensembles.next_code(log).k;
    if (tail.state != TailState::idle) k = std::min<std::size_t>(k, tail.ensemble.code.k);
    if (tail.successor) k = std::min<std::size_t>(k, tail.successor->ensemble.code.k);
    return k >= Pledge::kDisks;
  });
}

// `forget` is no way round this: such a disk may return, with the pledge still given.
void release_withdrawn(Plan& plan, const RunReports& reports) {
  Pledges& pledges = plan.pledges;
  const auto knows = [&](MachineId id) { return reports.has_saved(id, pledges.since); };
  if (count_machines(plan, knows) >= Pledge::kDisks) pledges.binding.is_coded = pledges.given.is_coded;
  if (count_machines(plan, [&](MachineId id) { return knows(id) && !is_bystander(plan, id); }) > 0)
    pledges.binding.bystanders = pledges.given.bystanders;
}

}  // namespace

void steer_pledges(Plan& plan, const RunReports& reports, const Ensembles& ensembles) {
  if (plan.unproven || std::ranges::none_of(plan.logs, is_own_feed)) return;
  Pledge wanted{plan.under_way() && stays_coded(plan, reports, ensembles)};
  for (const Machine& machine : plan.machines) {
    if (machine.cores > 0) continue;
    const auto names_it = [&, id = plan.find_machine(machine.name)](const LogLayout& log) {
      return is_own_feed(log) && log.tail.state != TailState::idle &&
             (log.tail.ensemble.includes(id) || (log.tail.successor && log.tail.successor->ensemble.includes(id)));
    };
    if (std::ranges::none_of(plan.logs, names_it)) wanted.bystanders[machine.name] = machine.disk;
  }
  Pledges& pledges = plan.pledges;
  if (wanted != pledges.given) {
    pledges.binding.add(wanted);
    pledges.given = std::move(wanted);
    pledges.since = reports.cluster().sequence() + 1;
  }
  if (pledges.binding != pledges.given) release_withdrawn(plan, reports);
}

bool pledge_allows(const Plan& plan, LogId log, const Ensemble& ensemble) {
  const auto stands_by = [&](const Member& member) { return is_bystander(plan, member.machine); };
  return !plan.logs[log].is_feed || (!(plan.pledges.binding.is_coded && ensemble.code.is_mirror()) &&
                                     std::ranges::none_of(ensemble.members, stands_by));
}

bool pledge_allows_taking_in(const Plan& plan, const RunReports& reports, LogId log) {
  const auto knows = [&](MachineId id) {
    const Holding* holding = reports.holding(id, log);
    return reports.has_saved(id, plan.version.sequence) || (holding != nullptr && holding->fence_saved);
  };
  return !plan.logs[log].is_feed || !plan.pledges.binding.is_coded || count_machines(plan, knows) >= Pledge::kDisks;
}

Awaited awaited_by_pledge(const Plan& plan, const RunReports& reports) {
  const auto is_closed = [](const LogLayout& log) { return is_own_feed(log) && log.tail.state != TailState::open; };
  if (plan.unproven || !plan.under_way() || reports.calling_roll() || std::ranges::none_of(plan.logs, is_closed))
    return Awaited::nothing;
  const auto can_write = [&](MachineId id) { return reports.can_write(id); };
  if (plan.pledges.binding.is_coded && count_machines(plan, can_write) < Pledge::kDisks) return Awaited::fourth_machine;
  const bool lacks_others =
      count_machines(plan, [&](MachineId id) { return can_write(id) && !is_bystander(plan, id); }) == 0;
  return lacks_others && plan.pledges.binding.bystanders != plan.pledges.given.bystanders ? Awaited::earlier_worker
                                                                                          : Awaited::nothing;
}

}  // namespace tidelock
