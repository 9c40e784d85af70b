// Has this machine's nodes take their snapshots, and keeps those for as long as the coordinator wants them.
//
// A node takes one at every multiple of its period, up to a limit that each directive moves on. So a burst of rounds
// makes no flood of snapshots, and they do not pile up while there is no coordinator.
#pragma once

#include "agent/cell/supervisor.hpp"
#include "checkpoint/checkpoint_store.hpp"
#include "cluster/directive.hpp"

namespace tidelock {

class CutTaker {
 public:
  CutTaker(const CutShape& shape, Supervisor& supervisor, CheckpointStore& checkpoints)
      : shape_(shape), supervisor_(supervisor), checkpoints_(checkpoints) {}

  // The nodes of a new cell start at these cuts.
  void begin(Generation cell, const std::map<NodeId, Assignment>& assignments);
  void end(Generation cell);
  // Also drops the snapshots that are no longer wanted.
  void obey(std::vector<CutDirective> by_part);
  // Where the node would start again, if everything failed now.
  Round rewind_point(NodeId node) const;
  void keep(const Snapshot& snapshot);
  // By part: the cut that was asked for by name, if some node was already past it.
  std::map<PartId, Round> missed() const;

 private:
  struct Cuts {
    Generation cell = 0;
    Round start = 0;
    Round arrived = 0;  // The latest whose snapshot has, or else the start.
  };

  void allow(NodeId node) const;

  const CutShape& shape_;
  Supervisor& supervisor_;
  CheckpointStore& checkpoints_;
  std::map<NodeId, Cuts> nodes_;
  std::vector<CutDirective> directives_;
};

}  // namespace tidelock
