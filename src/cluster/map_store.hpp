// Reads the cluster's map from etcd, and changes it by compare-and-swap.
#pragma once

#include <deque>
#include "cluster/index_entry.hpp"
#include "cluster/plan_loader.hpp"

namespace tidelock {

struct StoredMap : ClusterMap {
  Revision revision = kAbsent;  // Of the cluster's record, which the next change must expect.
  bool damaged = false;         // etcd lacks records of some open run, which is left out.
};

// The next map, and what goes with it.
struct Proposal : ClusterMap {
  std::vector<IndexEntry> entries;  // Of the runs that it closes. Committing adds those whose name or state changes.
  std::vector<BlobName> unused_graphs;
  std::vector<BlobName> needed_graphs;  // Of the runs that it adds. It is not written unless etcd has them.
  Sequence leap_to = 0;                 // Instead of the next sequence.
};

// Its calls may overlap, but a load abandons the one before it. `done` may destroy it.
class MapStore {
 public:
  explicit MapStore(Store& store) : store_(store) {}

  // Gives nothing if etcd did not answer, or changed meanwhile. `known` saves reading what is the same, and must last.
  void load(const StoredMap& known, std::function<void(std::optional<StoredMap>)> done);

  // Gives nothing unless it is known to have been written. A run that the proposal opens must be in its `open` with the
  // digest that etcd has, or else is written anew.
  using Committed = std::function<void(std::optional<StoredMap>, const std::vector<IndexEntry>&)>;
  void commit(const StoredMap& base, Proposal next, Committed done);

 private:
  struct Transaction {
    Buffer record;
    std::vector<Change> changes;
  };
  using Loaded = std::function<void(std::optional<StoredMap>)>;

  void load_runs(StoredMap map, const Loaded& done);
  void write(std::deque<Transaction> rest, Revision expected, Store::Written done);

  Store& store_;
  std::map<RunId, PlanLoader> loaders_;
  std::uint64_t loads_ = 0;
  // The base of a commit that was refused. If etcd then turns out to have that very record, the term's key has gone.
  std::optional<std::pair<Revision, Position>> refused_;
  std::optional<Position> lacks_term_key_;
  Lifetime load_life_;
  Lifetime life_;
};

}  // namespace tidelock
