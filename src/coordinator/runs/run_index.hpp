// The coordinator's copy of the index: an entry for every run there has been. It is read in the background, and no
// failover waits for it.
#pragma once

#include "cluster/index_entry.hpp"

namespace tidelock {

class RunIndex {
 public:
  RunIndex(Loop& loop, Store& store) : loop_(loop), store_(store) { reload(); }

  bool ready() const { return ready_; }
  const std::map<RunId, IndexEntry>& entries() const { return entries_; }
  const IndexEntry* find(RunId run) const { return entries_.contains(run) ? &entries_.at(run) : nullptr; }
  // The runs that have not been deleted, as `map` has them or else as listed here.
  std::vector<IndexEntry> undeleted(const ClusterMap& map) const;
  // Among those; 0 if there is none.
  RunId find(const std::string& name, const ClusterMap& map) const;
  std::string name_after(const std::string& name, const ClusterMap& map) const;  // NAME-2, or the next that is free.
  RunId submitted_last(const ClusterMap& map) const;

  void note_written(const std::vector<IndexEntry>& entries);
  // After a write that may or may not have happened.
  void reload();

 private:
  void read(const Scan& scan, Revision began_at);

  Loop& loop_;
  Store& store_;
  std::map<RunId, IndexEntry> entries_;
  Revision since_ = kAbsent;
  bool ready_ = false;
  Lifetime life_;
};

}  // namespace tidelock
