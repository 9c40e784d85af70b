// Keeps every log open on two live machines, and every sealed segment on two.
#pragma once

#include "coordinator/progress.hpp"

namespace tidelock {

// What becomes of a closed tail whose pair cannot show where it ends.
enum class Remedy : std::uint8_t {
  wait,
  catch_up,     // It ends at what the machines that are up have of it, and the rest is made again.
  accept_loss,  // Likewise, but the operator vouches for that end.
};

class LogSteering {
 public:
  // Changes `plan`, which the failure detector has just updated.
  LogSteering(Plan& plan, const Graph& graph, const FailureDetector& detector, const Progress& progress);

  void open_all(const std::vector<MachineId>& backups);  // By log. One that is short of disk is passed over.
  void steer(LogId log, Remedy remedy);

 private:
  bool serves(const Holder& holder) const;
  bool awaited(const std::vector<MachineId>& machines) const;
  MachineId pick(const std::vector<MachineId>& taken, const std::vector<MachineId>& preferred);
  Pair pick_pair(LogId log);

  void seal(LogId log, Remedy remedy);
  void steer_segment(LogId log, Segment& segment);
  bool recall_holder(LogId log, Segment& segment, const RoundSet& wanted) const;
  void note_losses(LogId log, const Segment& segment);

  Plan& plan_;
  const Graph& graph_;
  const FailureDetector& detector_;
  const Progress& progress_;
  std::vector<double> load_;  // By machine: the bytes that it writes in a round.
  std::size_t roomy_ = 0;     // Machines that are alive and have disk to spare.
  bool evidence_is_in_;
};

}  // namespace tidelock
