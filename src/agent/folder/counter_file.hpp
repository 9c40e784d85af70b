// The most that a machine has counted in one run: each link's peak, and each node's processes. They cover the whole
// run, so they must outlive the agent and etcd together. A few machines also keep all that status has shown; see
// coordinator/facts/count_keepers.hpp.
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

  // The ends have a file of their own, since they change far more often than the peaks, which may be many.
  struct Ends {
    std::map<LogId, ShownEnd> by_log;
    TL_FIELDS(by_log)
  };

  // `on_loaded` runs later, and only if there is a file to read. `on_kept` runs when an order has been carried out.
  CounterFile(Loop& loop, Disk& disk, RunId run, const Task& on_loaded, Task on_kept);

  static std::string path(RunId run) { return run_folder(run) + "/counters"; }
  static std::string ends_path(RunId run) { return run_folder(run) + "/shown"; }

  bool loaded() const { return loading_ == 0; }
  // Raises each of the report and the file to the other.
  void reconcile(RunReport& report, const Plan& plan);
  void keep(const ShownCounts& order, const Graph& graph);

 private:
  template <class T>
  void load(const std::string& path, std::uint64_t size, T& value, const Task& on_loaded);
  void raise(NodeId node, std::uint32_t processes);
  void save();
  void note_saved(DiskResult result, bool& unsaved);

  Loop& loop_;
  Disk& disk_;
  RunId run_;
  Task on_kept_;
  Counters counters_;
  Ends ends_;
  int loading_ = 0;
  bool has_new_counters_ = false;
  bool has_new_ends_ = false;
  int writes_ = 0;  // Under way.
  bool is_full_ = false;
  Time rests_until_{};
  std::uint64_t ordered_ = 0;  // The serials of the last order,
  std::uint64_t writing_ = 0;  // of the last that the writes under way have,
  std::uint64_t kept_ = 0;     // and of the last that the disk has.
  Lifetime life_;
};

}  // namespace tidelock
