// Compares the records that this machine's nodes leave in an audit with those that they left in the first place.
#pragma once

#include "agent/snapshots/snapshot_fetches.hpp"
#include "cluster/directive.hpp"

namespace tidelock {

class Auditor {
 public:
  // `findings` outlives it, and `on_news` runs when it has got further.
  Auditor(Loop& loop, Network& network, const Plan& plan, MachineId self, Findings& findings, Task on_news);

  // The node is to be compared from that round on.
  void watch(NodeId node, Stretches stretches, Round first);
  // The stretch is unfinished if the record has no snapshot.
  void add(const Snapshot& record, bool finished);
  // `shelves` say where the originals are. What is on none of them is gone, and is done without.
  void fetch_originals(const std::vector<Shelf>& shelves);
  // By node: how far it has got, with or without originals.
  std::map<NodeId, Round> reach() const;
  const Compared& compared() const { return compared_; }

 private:
  struct Watched {
    Stretches stretches;
    RoundSet passed;
  };
  struct Waiting {
    StretchRecord record;
    bool finished = false;
    StretchId asked_for = 0;
    std::size_t tries = 0;
  };
  using Key = std::pair<StretchId, NodeId>;

  std::optional<SnapshotOrder> locate(Key key, const std::vector<Shelf>& shelves) const;
  void take(const SnapshotOrder& order, const std::optional<std::vector<Snapshot>>& originals);
  void compare(Key key, const Waiting& mine, const std::optional<StretchRecord>& original);

  MachineId self_;
  Findings& findings_;
  Compared compared_;
  Task on_news_;
  std::map<NodeId, Watched> nodes_;
  std::map<Key, Waiting> waiting_;
  SnapshotFetches fetches_;
};

}  // namespace tidelock
