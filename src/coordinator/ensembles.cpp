#include "coordinator/ensembles.hpp"

namespace tidelock {

Ensembles::Ensembles(const Plan& plan, const RunReports& reports)
    : plan_(plan), reports_(reports), load_(plan.machines.size()) {
  for (const LogLayout& log : plan.logs) add_load(log, log.tail.ensemble, 1);
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (!reports.takes_work(id)) continue;
    roomy_ += reports.short_of_disk(id) ? 0 : 1;
    settled_ += !reports.short_of_disk(id) && reports.settled(id) ? 1 : 0;
  }
}

void Ensembles::add_load(const LogLayout& log, const Ensemble& ensemble, double sign) {
  for (const Member& member : ensemble.members) load_[member.machine] += sign * log.frame_bytes / ensemble.code.k;
}

MachineId Ensembles::least_loaded(MachineId after, const std::function<bool(MachineId)>& is_eligible) const {
  MachineId best = kNoMachine;
  // Ties go to those that follow the head, so that the ensembles overlap evenly.
  for (MachineId step = 1; step <= load_.size(); ++step) {
    const auto id = static_cast<MachineId>((after + step) % load_.size());
    if ((best == kNoMachine || load_[id] < load_[best]) && is_eligible(id)) best = id;
  }
  return best;
}

Ensemble Ensembles::choose(const LogLayout& log, MachineId beside) {
  add_load(log, log.tail.ensemble, -1);
  Ensemble ensemble{.code = Code::choose(log.is_feed, roomy_ >= 2 ? roomy_ : reports_.workers())};
  const auto is_eligible = [&](MachineId id) { return is_fit(id) && !ensemble.includes(id); };
  std::vector<MachineId> preferred = log.tail.ensemble.machines();
  preferred.insert(preferred.begin(), beside);
  for (const MachineId id : preferred) {
    if (ensemble.members.size() < ensemble.code.n && is_eligible(id)) ensemble.members.push_back(plan_.member(id));
  }
  while (ensemble.members.size() < ensemble.code.n)
    ensemble.members.push_back(plan_.member(least_loaded(beside, is_eligible)));
  add_load(log, ensemble, 1);
  return ensemble;
}

bool Ensembles::can_improve(const LogLayout& log, MachineId beside) const {
  const Ensemble& ensemble = log.tail.ensemble;
  const auto serves = [&](const Member& member) { return plan_.is_present(member) && !is_bad(member.machine); };
  // A newcomer must prove itself first, unless the log would survive one more loss with it.
  const bool is_safer = ensemble.code.is_mirror() && !Code::choose(log.is_feed, roomy_).is_mirror();
  // The log stays closed if etcd fails during the seal, which is likeliest soon after other trouble.
  const bool follows_node = ensemble.head().machine != beside && is_fit(beside) && reports_.is_calm();
  return is_safer || follows_node || !std::ranges::all_of(ensemble.members, serves) ||
         Code::choose(log.is_feed, settled_).n > ensemble.code.n;
}

MachineId Ensembles::pick_helper(const std::vector<MachineId>& taken, double bytes) {
  const auto is_free = [&](MachineId id) {
    return reports_.takes_work(id) && !reports_.short_of_disk(id) && std::ranges::count(taken, id) == 0;
  };
  const MachineId best = least_loaded(0, is_free);
  if (best != kNoMachine) load_[best] += bytes;
  return best;
}

}  // namespace tidelock
