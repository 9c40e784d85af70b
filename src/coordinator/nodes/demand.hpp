// What a run asks of each machine, beside what that machine delivers.
//
// A queue says only that a machine has much to do, as every sound one has after a failure. Whether it is too slow is a
// matter of these two figures. journal/recovery/load-follows-capacity.md has the reasons.
#pragma once

#include <deque>

#include "coordinator/facts/run_reports.hpp"
#include "coordinator/nodes/pace.hpp"

namespace tidelock {

class Demand {
 public:
  explicit Demand(const Graph& graph) : graph_(graph) {}

  // Draws the account up afresh if that is due, and says whether it has. Only then may the next two be used.
  bool update(const Plan& plan, const RunReports& reports, const Pace& pace, Time now);
  const std::vector<Candidate>& machines() const { return machines_; }  // Their speeds are in the account's bytes.
  const Account& whole() const { return *whole_; }                      // With nodes, heads and shards.

  double bytes_per_s() const { return bytes_per_s_; }  // That it asks of all the networks.
  // Whether some network has lately been full while it carried much of what is asked of it, or the run is still
  // making up for a move. Frames then wait at sound machines too, so that a wait is no sign of sickness.
  bool explains_waits(Time now) const;
  // The share of its schedule that the machines lack the capacity for, if some machine is full for that reason.
  double missing() const { return missing_; }
  // Most of the machines that send much are too slow for the schedule. The idle ones are then likely to be no better.
  bool is_short_everywhere() const { return is_short_everywhere_; }

 private:
  void weigh_networks(const RunReports& reports, const Pace& pace);
  void follow_recovery(const Plan& plan, const Pace& pace);
  void calibrate(const RunReports& reports, const Pace& pace);

  const Graph& graph_;
  std::vector<Candidate> machines_;
  std::optional<Account> whole_;
  Time looked_at_ = -kNever;
  Time full_at_ = -kNever;
  std::vector<MachineId> placement_;
  Time recovers_until_ = -kNever;  // At the latest, from a move of nodes.
  Time unsteady_at_ = -kNever;
  double bytes_per_s_ = 0;
  double missing_ = 0;
  bool is_short_everywhere_ = false;
  std::deque<double> scales_;  // The latest: bytes that were sent, for each byte in the account.
  double scale_ = 1;
};

}  // namespace tidelock
