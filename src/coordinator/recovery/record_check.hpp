// Reads from etcd all that a client needs of each run: its entry in the index, its records and its graph.
//
// Agents have the open runs in memory and the graphs on their disks, so they may never notice that one of those keys
// has gone. `recover` must look, before it says that etcd is current.
#pragma once

#include "cluster/index_entry.hpp"
#include "cluster/records.hpp"

namespace tidelock {

class RecordCheck {
 public:
  enum class Verdict { pending, sound, damaged };

  // `cluster` is a record that etcd has had, and `runs` are those that had not been deleted by then.
  RecordCheck(Loop& loop, Store& store, ClusterRecord cluster, std::vector<IndexEntry> runs);

  Verdict verdict() const { return verdict_; }

 private:
  void check_entry();
  void check_records(const RecordHash& digest);
  void check_graph();
  void pass();
  void suspect();
  void read_record(Task done);
  void retry();
  void get(const std::string& key, std::function<void(const Stored&)> done);
  void scan(const Scan& range, Records found, std::function<void(const Records&)> done);

  Loop& loop_;
  Store& store_;
  ClusterRecord cluster_;
  std::vector<IndexEntry> runs_;  // Still to be checked, from the back.
  BlobName sound_graph_;          // Most runs have the same as the one before.
  Verdict verdict_ = Verdict::pending;
  Lifetime life_;
};

}  // namespace tidelock
