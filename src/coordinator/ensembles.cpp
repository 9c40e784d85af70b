#include "coordinator/ensembles.hpp"

namespace tidelock {
namespace {
constexpr double kCrossings = 3.3;  // A coded feed's frame comes in, goes out as shards, and goes on from its node.
constexpr double kUsualBothWaysMbS = 1000;
constexpr double kMuchBusier = 1.25;
}  // namespace

Ensembles::Ensembles(const Plan& plan, const Graph& graph, const RunReports& reports)
    : plan_(plan), reports_(reports), load_(plan.machines.size()), heading_(load_.size()) {
  for (LogId log = 0; log < graph.log_count(); ++log) {
    if (Code::choose(graph.is_feed(log), reports.workers()).is_mirror()) continue;
    heading_[plan.placement[graph.log(log).node]] += kCrossings * graph.log(log).frame_bytes;
  }
  for (const LogLayout& log : plan.logs) add_load(log, log.tail.ensemble, 1);
  for (MachineId id = 0; id < plan.machines.size(); ++id) {
    if (!reports.takes_work(id)) continue;
    least_.network_mbit_s = std::min(least_.network_mbit_s, plan.machines[id].bandwidth.network_mbit_s);
    least_.disk_mb_s = std::min(least_.disk_mb_s, plan.machines[id].bandwidth.disk_mb_s);
    roomy_ += reports.short_of_disk(id) ? 0 : 1;
    settled_ += !reports.short_of_disk(id) && reports.settled(id) ? 1 : 0;
  }
}

void Ensembles::add_load(const LogLayout& log, const Ensemble& ensemble, double sign) {
  for (const Member& member : ensemble.members) load_[member.machine] += sign * log.frame_bytes / ensemble.code.k;
}

// Only for comparing one machine with another.
double Ensembles::time_for(MachineId id, double more_bytes) const {
  const auto [network_mbit_s, disk_mb_s] = plan_.machines[id].bandwidth;
  const double bytes = load_[id] + more_bytes;
  const double both_ways_mb_s = least_.network_mbit_s > 0 ? 2 * network_mbit_s / 8.0 : kUsualBothWaysMbS;
  return std::max((bytes + heading_[id]) / both_ways_mb_s, least_.disk_mb_s > 0 ? bytes / disk_mb_s : 0);
}

MachineId Ensembles::least_loaded(MachineId after, double more_bytes,
                                  const std::function<bool(MachineId)>& is_eligible) const {
  MachineId best = kNoMachine;
  // Ties go to those that follow the head, so that the ensembles overlap evenly.
  for (MachineId step = 1; step <= load_.size(); ++step) {
    const auto id = static_cast<MachineId>((after + step) % load_.size());
    if (is_eligible(id) && (best == kNoMachine || time_for(id, more_bytes) < time_for(best, more_bytes))) best = id;
  }
  return best;
}

Ensemble Ensembles::choose(const LogLayout& log, MachineId beside) {
  add_load(log, log.tail.ensemble, -1);
  Ensemble ensemble{.code = Code::choose(log.is_feed, roomy_ >= 2 ? roomy_ : reports_.workers())};
  const auto is_eligible = [&](MachineId id) { return is_fit(id) && !ensemble.includes(id); };
  std::vector<MachineId> preferred = log.tail.ensemble.machines();
  preferred.insert(preferred.begin(), beside);
  // A machine that has taken on a lost one's feed has no bandwidth left for the shards of others.
  const double shard_bytes = 1.0 * log.frame_bytes / ensemble.code.k;
  const MachineId spare = least_loaded(
      beside, shard_bytes, [&](MachineId id) { return is_fit(id) && std::ranges::count(preferred, id) == 0; });
  const auto is_overworked = [&](MachineId id) {
    return !ensemble.code.is_mirror() && id != beside && spare != kNoMachine &&
           time_for(id, shard_bytes) > kMuchBusier * time_for(spare, shard_bytes);
  };
  for (const MachineId id : preferred) {
    if (ensemble.members.size() < ensemble.code.n && is_eligible(id) && !is_overworked(id))
      ensemble.members.push_back(plan_.member(id));
  }
  while (ensemble.members.size() < ensemble.code.n)
    ensemble.members.push_back(plan_.member(least_loaded(beside, shard_bytes, is_eligible)));
  add_load(log, ensemble, 1);
  return ensemble;
}

bool Ensembles::needs_seal(const LogLayout& log, MachineId beside) const {
  const Tail& tail = log.tail;
  const auto serves = [&](const Member& member) { return plan_.is_present(member) && !is_bad(member.machine); };
  // The log stays closed if etcd fails during the seal, which is likeliest soon after other trouble.
  const bool follows_node = tail.head() != beside && is_fit(beside) && reports_.is_calm();
  return follows_node || !std::ranges::all_of(tail.ensemble.members, serves) ||
         (tail.successor && !std::ranges::all_of(tail.successor->ensemble.members, serves));
}

bool Ensembles::can_widen(const LogLayout& log) const {
  const Code code = log.tail.ensemble.code;
  // A newcomer must prove itself first, unless the log would survive one more loss with it.
  const bool is_safer = code.is_mirror() && !Code::choose(log.is_feed, roomy_).is_mirror();
  return is_safer || Code::choose(log.is_feed, settled_).n > code.n;
}

MachineId Ensembles::pick_helper(const std::vector<MachineId>& taken, double bytes) {
  const auto is_free = [&](MachineId id) {
    return reports_.takes_work(id) && !reports_.short_of_disk(id) && std::ranges::count(taken, id) == 0;
  };
  const MachineId best = least_loaded(0, bytes, is_free);
  if (best != kNoMachine) load_[best] += bytes;
  return best;
}

}  // namespace tidelock
