// Room is promised at submission. A recording that has a retention must fit the disks beside those that have their
// promise already, in the form that it takes while a rack or a machine is away. So must one that has only a last round,
// if it could take their room. From then on coordinator/runs/room_account.hpp keeps the other writers off.
// journal/recovery/room-is-promised.md has the reasons.
#pragma once

#include "coordinator/facts/progress.hpp"

namespace tidelock {

// A run, as it is or as a submission would make it.
struct Recording {
  std::string name;
  const Graph* graph = nullptr;
  const RunOptions* options = nullptr;
  const Plan* plan = nullptr;  // Null if the run is new.
  const Progress* progress = nullptr;
  bool has_a_claim = false;  // In the account of room.
};

// Whether it records, and says how much it keeps.
bool asks_for_room(const RunOptions& options);

class Admission {
 public:
  Admission(const RunReports& reports, std::size_t file_bytes);

  // Empty if it is admitted.
  std::string why_refused(const Recording& recording, std::vector<Recording> others) const;

 private:
  struct Demand {
    double bytes = 0;           // Still to be written, before trimming frees as much.
    double most_on_one = 0;     // Of that, since no machine has two copies of anything.
    double spool_bytes = 0;     // On each machine.
    std::vector<double> freed;  // By machine: what it has now, and will have trimmed by then.
  };
  struct Balance {
    double needed_bytes = 0;
    double free_bytes = 0;  // That can be put to use.

    bool fits() const { return needed_bytes <= free_bytes * (1 + 1e-9); }  // Both may be one sum, rounded apart.
  };

  void add_log(Demand& demand, const Recording& recording, LogId log, Code code) const;
  void add(Demand& demand, const Recording& recording) const;
  Balance balance_of(const std::vector<Recording>& recordings) const;

  const RunReports& reports_;
  std::size_t file_bytes_;
  MachineSet left_;  // The machines that take work, but for the rack that is taken to be away.
  Seats seats_;      // Of those.
};

}  // namespace tidelock
