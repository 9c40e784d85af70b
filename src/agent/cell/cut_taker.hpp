// Asks this machine's nodes for their snapshots at the cuts that the coordinator names, and keeps those.
#pragma once

#include "agent/cell/supervisor.hpp"
#include "checkpoint/checkpoint_store.hpp"
#include "cluster/directive.hpp"

namespace tidelock {

class CutTaker {
 public:
  // `generation` is its owner's: the last in which a cell began here.
  CutTaker(const CutShape& shape, Supervisor& supervisor, CheckpointStore& checkpoints, const Generation& generation)
      : shape_(shape), supervisor_(supervisor), checkpoints_(checkpoints), generation_(generation) {}

  // Drops the snapshots that are no longer wanted.
  void obey(std::vector<CutDirective> by_part);
  void want_next_cut(NodeId node);
  // Where the node would start again, if something failed now.
  Round rewind_point(NodeId node) const;
  void keep(const Snapshot& snapshot);
  // The cuts that were asked for when one of those nodes was already past them.
  std::vector<Round> missed(PartId part, const std::vector<NodeId>& nodes) const;

 private:
  bool has_missed(NodeId node, Round cut) const;

  const CutShape& shape_;
  Supervisor& supervisor_;
  CheckpointStore& checkpoints_;
  const Generation& generation_;
  std::vector<CutDirective> cuts_;
};

}  // namespace tidelock
