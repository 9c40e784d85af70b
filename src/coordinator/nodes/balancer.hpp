// Makes a run's load follow its machines' capacities, by the cheapest move that raises its rate, and by no other.
//
// Shards move first, since a successor neither pauses nor rewinds. Nodes move once the run has lost about as much time
// as their move will cost. A slow machine keeps what it can carry, and one that has room gets more only when another is
// short of it. journal/recovery/load-follows-capacity.md has the figures.
#pragma once

#include "coordinator/feeds/senders.hpp"
#include "coordinator/nodes/demand.hpp"

namespace tidelock {

class Balancer {
 public:
  // Followers that a log's next epoch is to do without.
  struct Shift {
    Epoch epoch = 0;
    std::vector<MachineId> leaving;
  };

  // Call it whenever `demand` has been drawn up afresh. `hosts` are the machines that may be given nodes.
  void decide(const Plan& plan, const RunReports& reports, const Demand& demand, const Senders& senders,
              std::span<const Candidate> hosts, Time now);

  // A step's plan may never be written, so both stand until the plan shows them or the next decision.
  const std::map<LogId, Shift>& shifts() const { return shifts_; }
  const std::vector<MachineId>* placement(const Plan& plan) const {
    return placement_.empty() || plan.generation != generation_ ? nullptr : &placement_;
  }

 private:
  void move_nodes(const Plan& plan, const RunReports& reports, const Demand& demand, const Senders& senders,
                  std::span<const Candidate> hosts, Duration elapsed);
  void move_shards(const Plan& plan, const RunReports& reports, const Demand& demand);

  Time now_ = -kNever;
  Generation generation_ = 0;
  Time rewound_at_ = -kNever;
  Time shifted_at_ = -kNever;
  double lost_s_ = 0;      // For want of a move of nodes.
  double successors_ = 0;  // That it has lately asked for. Each leaves a segment in the plan.
  std::vector<MachineId> placement_;
  std::map<LogId, Shift> shifts_;
};

}  // namespace tidelock
