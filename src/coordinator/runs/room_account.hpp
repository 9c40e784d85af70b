// How runs share each disk's room. The recordings claim what they have yet to write, and every writer is told how
// much it must leave free. In order of precedence:
//
//   1. recordings that fit, by their retention or their last round, and of those the one that began first;
//   2. other recordings, failed ones among them, and the repair of a last copy;
//   3. other repairs, guests, replays and imports.
//
// Samples that wait cannot be sent again, so a receiver leaves only what the logs of the first kind need.
//
// journal/recovery/one-account-of-room.md has the reasons, and lists the other parts that work room out.
#pragma once

#include "coordinator/runs/run_steering.hpp"

namespace tidelock {

// What recordings have to do with one machine's disk.
struct RoomClaim {
  double needed_bytes = 0;   // By those that fit, until they end or trimming frees as much as they write.
  double wanted_bytes = 0;   // That, and enough for the rest to go on for now.
  double spare_bytes = 0;    // Of input that is ahead of the graph, which will be freed with no more being sent.
  double vital_bytes = 0;    // The part of the first without which they would never end, or free any.
  double bridge_bytes = 0;   // The part of the first that is for receivers.
  double waiting_bytes = 0;  // What feeds leave free, so that samples can yet wait for as long as their runs say.
};
using RoomClaims = std::vector<RoomClaim>;  // By machine.

// `before` is the last answer.
RoomClaims claims_of(const Plan& plan, const RunSteering& run, const RunReports& reports, const RoomClaims& before);
void add_claims(RoomClaims& total, const RoomClaims& more, double times = 1);

struct ClaimsAround {
  RoomClaims all;      // Of the open runs,
  RoomClaims earlier;  // and of those that began before this one.
  std::size_t file_bytes = LogTuning{}.file_bytes;
  std::set<RunId> unknown;  // Recordings whose claims have yet to be worked out, as they have for a new coordinator.
};

// The account as it bears on one run, in one step. It refers to the plan and the reports.
class RoomAccount {
 public:
  static constexpr double kFileBytes = LogTuning{}.file_bytes;  // A trim frees whole files.
  static constexpr double kTrimLagS = 5;  // From a round's leaving the retention to its room being free.

  RoomAccount(const Plan& plan, const Graph& graph, const RunReports& reports, ClaimsAround claims,
              const RoomClaims& own);

  double file_bytes() const { return static_cast<double>(file_bytes_); }
  const RoomClaim& of_others(MachineId id) const { return others_[id]; }
  // What the run's logs must leave free there, and what its other writers must.
  double left_by_feeds(MachineId id) const;
  // What a feed leaves for receivers, unless its graph is waiting for it. One that fits stops no sooner, or it might
  // never reach the round at which it frees room.
  double left_for_waiting(MachineId id) const { return all_[id].waiting_bytes; }
  double left_by_outputs(MachineId id) const;
  std::vector<RoomToLeave> left_by_the_rest() const;
  // Every open run may be given the same room, and the figure is a moment old. So each takes one of so many shares.
  double shares() const { return static_cast<double>(reports_.cluster().open.size() + 1); }
  // The disks that the run treats as full for the others' sake; `before` is the last answer. There are none unless it
  // has enough others to go on with.
  MachineSet disks_to_go_round(const MachineSet& before) const;
  // The free bytes that a feed can count on in that member's place. One whose disk fills is replaced, if enough others
  // in enough racks have more.
  double room_in_place_of(MachineId member, const LogLayout& feed) const;

 private:
  bool fits(MachineId id) const { return all_[id].needed_bytes > others_[id].needed_bytes; }
  double left_for_others(MachineId id) const;
  double left_by_logs(MachineId id) const;
  double room_on_each_of(std::size_t machines) const;

  const Plan& plan_;
  const RunReports& reports_;
  std::size_t file_bytes_;
  RoomClaims all_;
  RoomClaims earlier_;
  RoomClaims others_;
  double checkpoint_bytes_;
  double room_on_two_ = room_on_each_of(2);
  double room_on_three_ = room_on_each_of(3);
};

}  // namespace tidelock
