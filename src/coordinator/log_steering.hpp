// Keeps every log that is written to open on two live machines, and every sealed segment on two.
#pragma once

#include "coordinator/progress.hpp"

namespace tidelock {

// What becomes of a closed tail whose pair cannot show where it ends.
enum class Remedy : std::uint8_t {
  wait,
  spare,        // It waits too, but has for long enough that its rounds get a further copy meanwhile.
  catch_up,     // It ends at what the machines that are up have of it, and the rest is made again.
  accept_loss,  // Likewise, but the operator vouches for that end.
};

// The copies on that machine that others have taken over, as the holders have just confirmed.
std::vector<Release> releases_for(MachineId machine, const Plan& plan, const RunReports& reports);

class LogSteering {
 public:
  // Changes `plan`, which the failure detector has just updated.
  LogSteering(Plan& plan, const Graph& graph, const RunReports& reports, const Progress& progress);

  void create_all(const std::vector<MachineId>& backups);  // By log. One that is short of disk is passed over.
  // A log that is not `wanted` is sealed, and left idle.
  void steer(LogId log, bool wanted, Remedy remedy);

 private:
  bool serves(const Holder& holder) const;
  bool awaited(const std::vector<MachineId>& machines) const;
  MachineId pick(const std::vector<MachineId>& taken, const std::vector<MachineId>& preferred);
  Pair pick_pair(LogId log);

  void wake(LogId log, bool wanted, Remedy remedy);
  void seal(LogId log, bool wanted, Remedy remedy);
  void keep_spare(LogId log);
  void begin_next_epoch(LogId log, Round first, const Pair& pair, bool abandoning);
  void steer_segment(LogId log, Segment& segment);
  bool recall_holder(LogId log, Segment& segment, const RoundSet& wanted) const;
  void note_losses(LogId log, const Segment& segment, const RoundSet& anywhere);

  Plan& plan_;
  const Graph& graph_;
  const RunReports& reports_;
  const Progress& progress_;
  std::vector<double> load_;  // By machine: the bytes that it writes in a round.
  std::size_t roomy_ = 0;     // Machines that are alive and have disk to spare.
  bool evidence_is_in_;
};

}  // namespace tidelock
