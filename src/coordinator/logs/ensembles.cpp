#include "coordinator/logs/ensembles.hpp"

namespace tidelock {
namespace {

// A log that is being created has no members yet.
std::span<const Member> all_but_head(const Ensemble& ensemble) {
  return std::span(ensemble.members).subspan(ensemble.members.empty() ? 0 : 1);
}

}  // namespace

std::vector<Candidate> candidates(const Plan& plan, const RunReports& reports) {
  std::vector<Candidate> machines;
  machines.reserve(plan.machines.size());
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    const Machine& machine = plan.machines[id];
    const std::string host = machine.address.substr(0, machine.address.rfind(':'));
    machines.push_back({machine.name, machine.cores, reports.takes_work(id), host, machine.bandwidth,
                        reports.percent_kept(id) / 100.0, machine.rack, is_in_service(reports.cluster(), id)});
  }
  return machines;
}

bool is_crowded(const Ensemble& ensemble, const Racks& racks) {
  return racks.can_lose_one() && std::ranges::any_of(ensemble.members, [&](const Member& member) {
           return racks.beside(member.machine, ensemble.members, &Member::machine) > ensemble.code.losses();
         });
}

// The seats are counted afresh, since a disk may have filled since the failure detector counted them.
Ensembles::Ensembles(const Plan& plan, const Graph& graph, const RunReports& reports)
    : plan_(plan),
      graph_(graph),
      reports_(reports),
      in_service_(reports.in_service()),
      roomy_(reports.racks(), [&](MachineId id) { return has_room(id); }),
      settled_(reports.racks(), [&](MachineId id) { return has_room(id) && reports.settled(id); }) {}

bool Ensembles::is_too_weak(const LogLayout& log) const {
  return log.tail.ensemble.code.losses() + 1 < least_machines(log) || is_crowded(log.tail.ensemble, reports_.racks());
}

Account& Ensembles::account() {
  if (account_) return *account_;
  account_.emplace(graph_, candidates(plan_, reports_));
  account_->add_nodes(plan_.placement);
  for (const LogLayout& log : plan_.logs) {
    for (const Member& member : all_but_head(log.tail.ensemble))
      account_->add(member.machine, holding(log.frame_bytes, log.tail.ensemble.code));
  }
  return *account_;
}

Ensemble Ensembles::choose(const LogLayout& log, MachineId beside, bool is_needed) {
  for (const Member& member : all_but_head(log.tail.ensemble))
    account().add(member.machine, Load{} - holding(log.frame_bytes, log.tail.ensemble.code));
  Ensemble ensemble{.code = code_for(log, has_roomy_enough(log) ? roomy_ : reports_.seats())};
  std::vector<MachineId> wished = log.tail.ensemble.machines();
  wished.insert(wished.begin(), beside);
  const auto fits = [&](MachineId id) { return is_fit(log, id) || (is_needed && id == beside); };
  for (const MachineId id : account().add_ensemble(log.frame_bytes, ensemble.code, wished, fits))
    ensemble.members.push_back(plan_.member(id));
  return ensemble;
}

bool Ensembles::needs_seal(const LogLayout& log, MachineId beside, bool is_needed) const {
  const Tail& tail = log.tail;
  if (is_too_weak(log) && !can_open(log) && !reports_.calling_roll()) return true;
  const auto serves = [&](const Member& member) {
    return plan_.is_present(member) && (!is_bad(log, member.machine) || (is_needed && member.machine == beside));
  };
  // The log stays closed if etcd fails during the seal, which is likeliest soon after other trouble.
  const bool follows_node = tail.head() != beside && is_fit(log, beside) && reports_.is_calm();
  // One that is being drained goes on until a successor has taken its place.
  const auto can_go_on = [&](const Member& member) {
    const bool is_drained =
        plan_.is_present(member) && reports_.is_leaving(member.machine) && !reports_.short_of_disk(member.machine);
    return serves(member) || (is_drained && member != tail.ensemble.head());
  };
  // Full disks store nothing, so no successor could take in the one machine that has room for a copy.
  const auto is_full = [&](const Member& member) { return reports_.short_of_disk(member.machine); };
  const bool leaves_out_room = roomy() == 1 && settled_.machines() == 1 &&
                               std::ranges::all_of(tail.ensemble.members, is_full) &&
                               code_for(log, reports_.seats()).n > tail.ensemble.code.n;
  return follows_node || leaves_out_room || !std::ranges::all_of(tail.ensemble.members, can_go_on) ||
         (tail.successor && !std::ranges::all_of(tail.successor->ensemble.members, serves));
}

bool Ensembles::wants_successor(const LogLayout& log) const {
  if (!can_open(log)) return false;
  if (is_too_weak(log)) return true;
  const auto is_leaving = [&](const Member& member) { return reports_.is_leaving(member.machine); };
  if (std::ranges::any_of(all_but_head(log.tail.ensemble), is_leaving)) return true;  // A successor keeps the head.
  const Code code = log.tail.ensemble.code;
  // A newcomer must prove itself first, unless the log would survive one more loss with it.
  const Code best = code_for(log, roomy_);
  const bool is_safer = (code.is_mirror() && !best.is_mirror()) || best.losses() > code.losses();
  return is_safer || std::min(best.n, code_for(log, settled_).n) > code.n;
}

MachineId Ensembles::pick_helper(const std::vector<Holder>& holders, std::uint32_t bytes,
                                 const Account::Filter& is_eligible) {
  std::vector<MachineId> company(holders.size());
  std::ranges::transform(holders, company.begin(), &Holder::machine);
  const auto is_free = [&](MachineId id) {
    return has_room(id) && std::ranges::count(company, id) == 0 && is_eligible(id);
  };
  // This is asked in every step for as long as there is none.
  bool any = false;
  for (MachineId id = 0; id < plan_.machines.size() && !any; ++id) any = is_free(id);
  if (!any) return kNoMachine;
  const Load load = holding(bytes, Code{});
  account().fill(company, company.size() + 1, Code::kWidest, load, is_free);
  account().add(company.back(), load);
  return company.back();
}

}  // namespace tidelock
