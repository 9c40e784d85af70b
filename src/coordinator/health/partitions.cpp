#include "coordinator/health/partitions.hpp"

#include "cluster/grace.hpp"
#include "coordinator/health/sides.hpp"

namespace tidelock {
namespace {

// When a partition heals, complaints outlive it until the next ping.
Duration stale_complaint(const Roll& roll) { return 1s + grace_for_peers(roll.size()) / 2; }

// Complaints that overload causes come and go. One that has stood this many times as long is of a partition.
constexpr int kLastingComplaint = 4;
constexpr std::size_t kLossesSurvived = 2;
constexpr Duration kTimeToFailOver = 2s;

bool is_awaited_by_a_seal(const Plan& plan, MachineId machine) {
  return std::ranges::any_of(plan.logs, [&](const LogLayout& log) {
    return log.tail.is_being_sealed() && log.tail.ensemble.includes(machine);
  });
}

// Whether it has yet to fetch rounds that the plan gives it, perhaps from the far side of the partition.
bool is_mending(const Plan& plan, MachineId machine, const Report& report) {
  const RunReport* share = report.share_of(plan.run);
  for (LogId id = 0; id < plan.logs.size(); ++id) {
    const LogLayout& log = plan.logs[id];
    const Holding* holding = share == nullptr ? nullptr : share->holding(id);
    const auto lacks = [&](const Segment& segment, const RoundSet& rounds) {
      return std::ranges::any_of(segment.holders, [&](const Holder& holder) {
        if (holder.machine != machine || rounds.empty()) return false;
        const RoundSet* copy = holding == nullptr ? nullptr : holding->copy_of(segment.epoch, holder.shard);
        return copy == nullptr || !copy->covers(rounds);
      });
    };
    for (const Segment& segment : log.sealed) {
      if (lacks(segment, log.kept(segment.rounds))) return true;
    }
    if (log.tail.state == TailState::copying && lacks(log.tail.as_segment(), log.kept(log.tail.copy))) return true;
  }
  return false;
}

// Few of the pairs that are cut off are known, so two that have no complaint of each other may yet be on opposite
// sides. Those that have lost the same machine are likely on one side, and go next, unless they are likelier to be the
// cause.
std::vector<MachineId> side_by_side(std::vector<MachineId> order,
                                    const std::map<MachineId, std::vector<MachineId>>& peers_of) {
  std::set<MachineId> gone;
  std::set<MachineId> allies;
  const auto is_likely_cause = [&](MachineId id) {
    return std::ranges::any_of(peers_of.at(id), [&](MachineId peer) {
      return !gone.contains(peer) && peers_of.at(id).size() > 2 * peers_of.at(peer).size();
    });
  };
  for (auto next = order.begin(); next != order.end(); ++next) {
    auto best = std::find_if(next, order.end(), [&](MachineId id) {
      return allies.contains(id) && !gone.contains(id) && !is_likely_cause(id);
    });
    if (best != order.end()) std::rotate(next, best, std::next(best));
    if (gone.contains(*next)) continue;
    for (const MachineId peer : peers_of.at(*next)) {
      if (gone.insert(peer).second) allies.insert(peers_of.at(peer).begin(), peers_of.at(peer).end());
    }
  }
  return order;
}

}  // namespace

void Partitions::gather(const ClusterRecord& cluster, const Roll& roll, Time now) {
  const std::map<Partition, Time> before = std::exchange(since_, {});
  deaf_.clear();
  for (MachineId id = 0; id < roll.size(); ++id) {
    if (roll[id] == nullptr || roll[id]->unreachable.empty()) continue;
    for (MachineId peer = 0; peer < roll.size(); ++peer) {
      if (roll[peer] == nullptr || std::ranges::count(roll[id]->unreachable, roll[peer]->machine.incarnation) == 0)
        continue;
      const Partition partition = std::minmax(id, peer);
      since_[partition] = before.contains(partition) ? before.at(partition) : now;
      // Its peers have stopped watching it, and so do not complain too.
      if (cluster.percent_kept(id) < 100 || (!cluster.machines[id].up && !roll[id]->hears_coordinator)) continue;
      if (now - since_[partition] >= stale_complaint(roll) && roll[peer]->unreachable.empty()) deaf_.insert(peer);
    }
  }
}

// While the machines that would stay could not keep the logs open, those that have had no turn yet go first. If no side
// could, the order is left as it is.
void Partitions::favour_a_fit_side(std::vector<MachineId>& order, const ClusterMap& map, const Roll& roll,
                                   Time now) const {
  std::map<MachineId, std::vector<MachineId>> peers_of;
  for (const auto& [partition, since] : since_) {
    if (now - since < stale_complaint(roll)) continue;
    peers_of[partition.first].push_back(partition.second);
    peers_of[partition.second].push_back(partition.first);
  }
  if (peers_of.empty()) return;
  const Racks racks = racks_of(map);
  std::vector<MachineId> trial = order;
  for (auto untried_end = trial.end(); untried_end != trial.begin();) {
    std::set<MachineId> gone;
    for (const MachineId id : trial) {
      if (!gone.contains(id)) gone.insert(peers_of[id].begin(), peers_of[id].end());
    }
    const auto is_at_hand = [&](MachineId id) {
      return roll[id] != nullptr && !roll[id]->disk_full && !gone.contains(id);
    };
    if (can_keep_logs_open(map, racks, is_at_hand)) return void(order = trial);
    untried_end = std::stable_partition(trial.begin(), untried_end, [&](MachineId id) { return gone.contains(id); });
  }
}

void Partitions::update(const ClusterMap& map, Roll& roll, Time now) {
  gather(map, roll, now);
  std::map<MachineId, int> partitions_of;
  std::map<MachineId, std::vector<MachineId>> peers_of;
  for (const auto& [partition, since] : since_) {
    peers_of[partition.first].push_back(partition.second);
    peers_of[partition.second].push_back(partition.first);
    if (now - since >= stale_complaint(roll)) ++partitions_of[partition.first], ++partitions_of[partition.second];
  }
  // One that is in several partitions is their likely cause. One that is down already costs nothing to keep down, and
  // one that a seal waits for costs the most. The peer of one that is mending may have the only copy.
  const auto worth = [&](MachineId id) {
    const Machine& machine = map.machines[id];
    bool awaited = false;
    bool mending = false;
    std::size_t nodes = 0;
    for (const auto& [run, plan] : map.runs) {
      awaited |= is_awaited_by_a_seal(plan, id);
      mending |= is_mending(plan, id, *roll[id]);
      if (plan.computes()) nodes += std::ranges::count(plan.placement, id);
    }
    return std::tuple(-std::max(partitions_of[id], 1), !is_beyond(id), machine.up, !roll[id]->disk_full,
                      !seems_deaf(id), machine.name == map.coordinator.name, awaited, !mending, nodes);
  };

  std::vector<std::pair<decltype(worth(0)), MachineId>> ranking;
  ranking.reserve(peers_of.size());
  for (const auto& [id, peers] : peers_of) ranking.emplace_back(worth(id), id);
  std::ranges::sort(ranking, std::greater{});
  std::vector<MachineId> order;
  order.reserve(ranking.size());
  for (const auto& [value, id] : ranking) order.push_back(id);
  order = side_by_side(std::move(order), peers_of);
  favour_a_fit_side(order, map, roll, now);

  // The worthiest stays, and all that it cannot reach go. So none goes for the sake of one that goes too, and of two
  // groups that have lost each other, one is left whole.
  const auto age = [&](MachineId one, MachineId other) { return now - since_.at(std::minmax(one, other)); };
  const auto is_at_work = [&](MachineId id) { return map.machines[id].up && !is_beyond(id); };
  std::set<MachineId> kept;
  std::map<MachineId, MachineId> set_aside;  // Each with one that it is cut off from.
  const std::size_t heard = roll.present();
  for (const MachineId id : order) {
    if (set_aside.contains(id)) continue;
    kept.insert(id);
    for (const MachineId peer : peers_of.at(id)) {
      if (kept.contains(peer) || heard - set_aside.size() <= 2) continue;
      if (!is_at_work(peer) || age(id, peer) >= stale_complaint(roll)) set_aside.try_emplace(peer, id);
    }
  }
  // So many new complaints may mean overload, which fewer machines would only make worse.
  const std::size_t sudden = std::ranges::count_if(set_aside, [&](const auto& pair) {
    return is_at_work(pair.first) && age(pair.first, pair.second) < kLastingComplaint * stale_complaint(roll);
  });
  if (sudden > std::max<std::size_t>(2, heard / 3))
    std::erase_if(set_aside, [&](const auto& pair) { return is_at_work(pair.first); });
  exclude(set_aside, roll, now);
}

void Partitions::exclude(const std::map<MachineId, MachineId>& set_aside, Roll& roll, Time now) {
  std::erase_if(aside_since_, [&](const auto& each) { return !set_aside.contains(each.first); });
  std::vector<MachineId> beyond;
  const std::size_t missing = set_aside.size() + roll.size() - roll.present();
  for (const auto& [id, peer] : set_aside) {
    const Time since = aside_since_.try_emplace(id, now).first->second;
    if (is_beyond(id) || (missing > kLossesSurvived && now - since >= kTimeToFailOver)) {
      beyond.push_back(id);
    } else {
      roll.exclude(id, {Exclusion::Cause::cut_off, peer});
    }
  }
  beyond_ = std::move(beyond);
}

}  // namespace tidelock
