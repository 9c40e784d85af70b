// How many copies a snapshot or a record is to have, which of its copies count, and which machine keeps the next.
//
// No rack counts for more than half of the copies, rounded up, so that there are some left when one is lost.
#pragma once

#include "coordinator/facts/run_reports.hpp"
#include "core/machine_set.hpp"

namespace tidelock {

// On disks, for a clean status.
std::size_t copies_wanted(const Plan& plan, const RunReports& reports);
// On disks, before anything is trimmed behind a checkpoint of a part that has a feed, or has none. So many machines
// are `late` with the copies that they were asked for.
std::size_t copies_to_trim(const Plan& plan, const RunReports& reports, bool has_feed, std::size_t late);

class Keepers {
 public:
  Keepers() = default;
  explicit Keepers(const RunReports& reports);
  bool operator==(const Keepers&) const = default;

  const Racks& racks() const { return racks_; }
  static std::size_t most_in_a_rack(std::size_t enough) { return (enough + 1) / 2; }
  bool are_enough(std::span<const MachineId> holders, std::size_t enough) const;
  bool any_has_room() const { return !roomy_.empty(); }

  enum class Disk : std::uint8_t { roomy, any };
  // The best machine for another copy of what `origin` has made, or kNoMachine. It is none of `holders`, which count
  // towards `enough`, nor of `others`, which do not. The answer stays the same for as long as the machines do.
  MachineId next(MachineId origin, std::span<const MachineId> holders, std::span<const MachineId> others,
                 std::size_t enough, Disk disk) const;

 private:
  Racks racks_;
  MachineSet workers_;
  MachineSet roomy_;
};

}  // namespace tidelock
