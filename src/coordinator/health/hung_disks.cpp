#include "coordinator/health/hung_disks.hpp"

namespace tidelock {
namespace {

constexpr Duration kSlow = 2s;
constexpr Duration kMostPatience = 60s;
constexpr Duration kPatienceMemory = 600s;
constexpr std::size_t kMachinesPerStraggler = 20;  // Among many disks, a few are always slow.

}  // namespace

void HungDisks::update(const ClusterRecord& cluster, const std::vector<const Report*>& reports, Time now) {
  records_.resize(reports.size());
  std::size_t workers = 0;
  std::size_t slow = 0;
  std::size_t quick = 0;
  for (MachineId id = 0; id < reports.size(); ++id) {
    if (reports[id] == nullptr || reports[id]->machine.cores == 0) continue;
    ++workers;
    if (reports[id]->disk_wait() >= kSlow) records_[id].slow_until = now + kLeastPatience;
    if (cluster.machines[id].up) ++(now < records_[id].slow_until ? slow : quick);
  }
  const bool somewhere_better = quick >= std::max<std::size_t>(2, slow);
  const bool in_company = slow > 1 + workers / kMachinesPerStraggler;

  const std::set<MachineId> before = std::exchange(set_aside_, {});
  for (MachineId id = 0; id < reports.size(); ++id) {
    if (reports[id] == nullptr || reports[id]->machine.cores == 0) continue;
    Record& record = records_[id];
    const Duration wait = reports[id]->disk_wait();
    if (now - record.taken_back_at > kPatienceMemory) record.patience = kLeastPatience;
    // One that is down already costs nothing to keep down, and a new coordinator knows no more of it than that.
    const bool hung = cluster.machines[id].up && !before.contains(id)
                          ? somewhere_better && wait >= (in_company ? kMostPatience : record.patience)
                          : wait >= kLeastPatience;
    if (hung && workers - set_aside_.size() > 2) {
      set_aside_.insert(id);
    } else if (!hung && before.contains(id)) {
      record.patience = std::min(2 * record.patience, kMostPatience);
      record.taken_back_at = now;
    }
  }
}

}  // namespace tidelock
