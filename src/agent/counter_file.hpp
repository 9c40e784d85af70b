// The most that a machine has counted in one run: each link's peak, and each node's processes. They cover the whole
// run, so they must outlive the agent and etcd together.
#pragma once

#include "cluster/report.hpp"
#include "core/disk.hpp"

namespace tidelock {

class CounterFile {
 public:
  struct Counters {
    Peaks peaks;
    std::map<NodeId, std::uint32_t> processes;
    TL_FIELDS(peaks, processes)
  };

  // `on_loaded` runs later, and only if there is a file to read.
  CounterFile(Loop& loop, Disk& disk, RunId run, Task on_loaded);

  static std::string path(RunId run) { return run_folder(run) + "/counters"; }

  bool loaded() const { return loaded_; }
  // Raises each of the report and the file to the other.
  void reconcile(RunReport& report);

 private:
  void save();

  Loop& loop_;
  Disk& disk_;
  std::string path_;
  Counters counters_;
  bool loaded_ = true;
  bool unsaved_ = false;
  bool saving_ = false;
  Lifetime life_;
};

}  // namespace tidelock
