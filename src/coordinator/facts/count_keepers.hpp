// The counts that status gives must not go back, even if etcd and a disk are lost together, or the folder is read
// without etcd. To put them in the plan would change it all the time. So three machines, the keepers, are told to have
// them on their disks, and a status goes out once two do. Their reports bring the counts back.
#pragma once

#include <deque>

#include "coordinator/facts/link_counts.hpp"
#include "coordinator/facts/progress.hpp"

namespace tidelock {

class CountKeepers {
 public:
  explicit CountKeepers(Loop& loop) : loop_(loop) {}

  // Chooses the keepers, and hears what they have.
  void update(const Plan& plan, const RunReports& reports);
  // Each of these adds to what is to be kept.
  void note_processes(const Plan& plan, const Progress& progress);
  void note_peaks(const Plan& plan, const Peaks& peaks);
  void note_ends(const Plan& plan, const Progress& progress);
  // `done` runs once two keepers have all of that, or when they have taken too long.
  void await(Task done);

  std::vector<MachineId> with_orders() const;
  std::optional<ShownCounts> take_order_for(MachineId id);

 private:
  struct Keeper {
    std::uint64_t kept = 0;  // By serial.
    std::uint64_t sent = 0;
    Time sent_at{};
  };
  struct Waiter {
    std::uint64_t serial = 0;
    Time since{};
    Task done;
  };

  bool has_order_for(MachineId id) const;
  void advance();
  bool is_kept(std::uint64_t serial) const;
  void release();

  Loop& loop_;
  std::map<MachineId, Keeper> keepers_;
  ShownCounts counts_;
  std::uint64_t first_serial_ = 0;  // Random, so that no other coordinator's is taken for one of these.
  std::uint64_t peaks_serial_ = 0;  // The last in which a peak rose.
  bool is_at_rest_ = false;         // No node runs, and the disks have the plan. What that has needs no keeping.
  std::deque<Waiter> waiters_;
};

}  // namespace tidelock
