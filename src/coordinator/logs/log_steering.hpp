// Keeps every log that is written to open on live machines, by sealing its tail and opening the next.
// A tail that only needs more followers, or other ones, gets a successor instead, and does not stop.
#pragma once

#include "coordinator/facts/progress.hpp"
#include "coordinator/logs/seal.hpp"
#include "coordinator/logs/segment_steering.hpp"

namespace tidelock {

// What becomes of a closed tail whose members cannot show where it ends.
enum class Remedy : std::uint8_t {
  wait,
  spare,        // It waits too, but has for long enough that its rounds are mended meanwhile.
  catch_up,     // It ends at what the machines that are up have of it, and the rest is made again.
  accept_loss,  // Likewise, but the operator vouches for that end.
};

class LogSteering {
 public:
  // Changes `plan`, which the failure detector has just updated.
  LogSteering(Plan& plan, const Graph& graph, const RunReports& reports, const Progress& progress, Duration unix_time);

  void create_all();
  // A log that is not `wanted` is sealed, and left idle.
  void steer(LogId log, bool wanted, Remedy remedy);
  // Gives an open log a new epoch, without a pause.
  void renew(LogId log);
  // Likewise, but only if other machines can take the places of some of those followers.
  void replace(LogId log, std::span<const MachineId> leaving);
  const CopiesByMachine& pressing_repairs() const { return segments_.pressing_repairs; }

 private:
  MachineId beside(LogId log) const { return plan_.placement[graph_.log(log).node]; }
  void take_back(LogId log);
  void watch(LogId log, bool wanted);
  bool has_no_damage(LogId log, Rounds rounds) const;
  void name_successor(LogId log, MachineId laggard);
  void switch_to_successor(LogId log, Round first);
  EpochStart this_moment(LogId log) const;
  Epoch epoch_numbered(std::uint32_t number) const;
  void wake(LogId log, bool wanted, Remedy remedy);
  std::optional<std::vector<Testimony>> hear_members(LogId log) const;
  bool has_an_old_disk(LogId log, std::span<const Testimony> members) const;
  void seal(LogId log, bool wanted, Remedy remedy);
  bool spread(LogId log, Rounds rounds, Remedy remedy);
  void keep_spare(LogId log);
  void begin_next_epoch(LogId log, Round first, bool abandoning, bool doubts_disks = false);

  Plan& plan_;
  const Graph& graph_;
  const RunReports& reports_;
  const Progress& progress_;
  Ensembles ensembles_;
  SegmentSteering segments_;
  bool evidence_is_in_;
  std::uint64_t now_us_;
};

}  // namespace tidelock
