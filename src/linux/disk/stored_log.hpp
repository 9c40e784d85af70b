// Reads a log straight from machines' folders, when no cluster is running on them.
#pragma once

#include <filesystem>
#include <map>

#include "cluster/plan.hpp"
#include "log/record.hpp"

namespace tidelock {

// The latest plan in any of the machine folders inside `dir`. Throws BadInput if there is none.
Plan stored_plan(const std::filesystem::path& dir);

class StoredLog {
 public:
  // Each machine's folder is `dir`/its name.
  StoredLog(const std::filesystem::path& dir, const Plan& plan, LogId log);

  // How many rounds are known to have been saved.
  Round end() const { return end_; }
  // One or more frames from `wanted.first` on. Throws Failure if no folder has a sound copy of that round.
  Frames read(Rounds wanted) const;

 private:
  using Files = std::map<Round, std::filesystem::path>;  // By first round.

  RecordFormat format(Epoch epoch) const { return {run_, log_, epoch, layout_.frame_bytes}; }
  Buffer read_copy(MachineId machine, Epoch epoch, Rounds wanted) const;
  Round commit_mark_on(MachineId machine) const;

  RunId run_;
  LogId log_;
  LogLayout layout_;
  std::map<std::pair<MachineId, Epoch>, Files> files_;
  Round end_ = 0;
};

}  // namespace tidelock
