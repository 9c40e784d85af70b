#include "coordinator/health/hung_disks.hpp"

namespace tidelock {
namespace {

constexpr Duration kSlow = 2s;
constexpr Duration kMostPatience = 60s;
constexpr Duration kPatienceIfOutOfLogs = 20s;  // No commit waits for it, and it has a queue to work off.
constexpr Duration kPatienceMemory = 600s;
constexpr std::size_t kMachinesPerStraggler = 20;  // Among many disks, a few are always slow.

}  // namespace

void HungDisks::update(const ClusterRecord& cluster, Roll& roll, Time now) {
  records_.resize(roll.size());
  std::size_t workers = 0;
  std::size_t slow = 0;
  std::size_t quick = 0;
  for (MachineId id = 0; id < roll.size(); ++id) {
    if (roll[id] == nullptr || roll[id]->machine.cores == 0) continue;
    ++workers;
    if (roll[id]->disk_wait() >= kSlow) records_[id].slow_until = now + kLeastPatience;
    if (cluster.machines[id].up) ++(now < records_[id].slow_until ? slow : quick);
  }
  const bool somewhere_better = quick >= std::max<std::size_t>(2, slow);
  const bool in_company = slow > 1 + workers / kMachinesPerStraggler;

  for (MachineId id = 0; id < roll.size(); ++id) {
    Record& record = records_[id];
    const bool was_hung = std::exchange(record.is_hung, false);
    if (roll[id] == nullptr || roll[id]->machine.cores == 0) continue;
    const Duration wait = roll[id]->disk_wait();
    if (now - record.taken_back_at > kPatienceMemory) record.patience = kLeastPatience;
    const bool is_out_of_logs = cluster.stragglers.contains(id) && cluster.stragglers.at(id).loses_only_logs();
    const Duration patience =
        in_company ? kMostPatience : std::max(record.patience, is_out_of_logs ? kPatienceIfOutOfLogs : 0s);
    // One that is down already costs nothing to keep down, and a new coordinator knows no more of it than that.
    const bool hung =
        cluster.machines[id].up && !was_hung ? somewhere_better && wait >= patience : wait >= kLeastPatience;
    if (hung && workers > 2) {
      --workers;
      record.is_hung = true;
      roll.exclude(id, {Exclusion::Cause::hung_disk});
    } else if (!hung && was_hung) {
      record.patience = std::min(2 * record.patience, kMostPatience);
      record.taken_back_at = now;
    }
  }
}

}  // namespace tidelock
