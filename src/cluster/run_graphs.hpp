// The graphs of the open runs, on an agent. Each comes from the machine's own disk if that has it, and otherwise from
// etcd, and is then written to the disk. So it is again if the file is found to have decayed.
#pragma once

#include "cluster/plan_file.hpp"
#include "core/disk.hpp"

namespace tidelock {

class RunGraphs {
 public:
  RunGraphs(Loop& loop, Disk& disk, Store& store, Task on_change)
      : loop_(loop), disk_(disk), store_(store), on_change_(std::move(on_change)) {}

  void follow(const ClusterMap& map);

  std::shared_ptr<const Graph> find(RunId run) const;  // Null until it has been loaded.
  bool is_on_disk(RunId run) const { return entries_.contains(run) && entries_.at(run).on_disk; }
  bool disk_full() const;
  // Whether etcd has for some time failed to give the graph of a run that is under way.
  bool stuck() const;

  // The file as it is, which is empty unless it is the blob of that name.
  static void read(Disk& disk, RunId run, const BlobName& name, std::function<void(Buffer)> done);

 private:
  struct Entry {
    std::shared_ptr<const Graph> graph;
    std::optional<GraphCache> download;
    bool under_way = false;
    bool on_disk = false;
    bool disk_full = false;
    Lifetime life;
  };

  void load(RunId run, const BlobName& name, Entry& entry);
  void fetch(RunId run, const BlobName& name, Entry& entry);
  void write(RunId run, const BlobName& name, Entry& entry);
  void check_later(RunId run, const BlobName& name, Entry& entry);

  Loop& loop_;
  Disk& disk_;
  Store& store_;
  Task on_change_;
  std::map<RunId, Entry> entries_;
};

}  // namespace tidelock
