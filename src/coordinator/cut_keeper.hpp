// Asks for checkpoints, gets each snapshot onto two machines, and knows which cut a rewind can start from.
//
// None of this is in etcd: what the machines report having is the truth.
#pragma once

#include "coordinator/cut_schedule.hpp"
#include "coordinator/progress.hpp"

namespace tidelock {

class CutKeeper {
 public:
  CutKeeper(Loop& loop, std::shared_ptr<const Graph> graph);
  const CutShape& shape() const { return shape_; }

  void update(const Plan& plan, const FailureDetector& detector, const Progress& progress);

  // The latest cut that the part could start from now. Nothing if even its start has been trimmed away.
  std::optional<Round> usable(PartId part) const { return parts_[part].usable; }
  // The latest that is on two disks. Nothing before it will be needed again.
  Round safe(PartId part) const { return parts_[part].safe; }
  // The same, or an earlier one that nodes are still going back to.
  Round needed_from(PartId part) const { return parts_[part].directive.keep_from; }
  // Whether some part should start afresh: it waits for snapshots that nobody has, or is behind a usable cut.
  bool wants_rewind() const { return wants_rewind_; }
  // Whether some cut that is kept would not be on two disks without the machines that are leaving.
  bool needs_leavers() const;

  std::vector<CutDirective> directives() const;
  std::vector<SnapshotOrder> orders(MachineId machine) const;

 private:
  struct Copy {
    MachineId machine = 0;
    bool durable = false;
    bool leaving = false;
    bool lasts() const { return durable && !leaving; }
  };
  using Copies = std::map<NodeId, std::vector<Copy>>;
  struct Part {
    std::vector<NodeId> nodes;
    CutSchedule schedule;
    std::vector<LogId> logs;
    std::map<Round, Copies> cuts;  // As reported.
    std::optional<Round> usable;
    Round safe = 0;
    CutDirective directive;
  };

  // How the present generation is getting on in one part.
  struct Start {
    Round cut = 0;                 // Where it began; kForever while it is halted.
    bool restoring = false;        // Some machine has yet to start its nodes there.
    bool lacks_snapshots = false;  // And never will.
    std::vector<Round> missed;     // Later cuts, of which some node heard too late.
  };

  Start start_of(PartId id, const Plan& plan, const FailureDetector& detector) const;
  void gather(const Plan& plan, const FailureDetector& detector);
  void assess(Part& part, const Plan& plan, const Progress& progress) const;
  static void choose_retained(Part& part, const Plan& plan);
  bool measure(Part& part, const Plan& plan, const Progress& progress) const;
  void order(const Part& part, Round cut, const Plan& plan, const FailureDetector& detector,
             const std::vector<MachineId>& buddies);

  Loop& loop_;
  std::shared_ptr<const Graph> graph_;
  CutShape shape_;
  std::vector<Part> parts_;
  bool wants_rewind_ = false;
  std::map<std::tuple<MachineId, Round, MachineId>, std::vector<NodeId>> orders_;  // By keeper, cut and source.
};

}  // namespace tidelock
