// Reads a log straight from machines' folders, when no cluster is running on them.
#pragma once

#include <filesystem>
#include <map>

#include "cluster/plan.hpp"
#include "linux/disk/stored_plans.hpp"
#include "log/record.hpp"

namespace tidelock {

class StoredLog {
 public:
  // Each machine's folder is `dir`/its name.
  StoredLog(const std::filesystem::path& dir, const Plan& plan, LogId log);

  // How many rounds were saved. Where one copy is gone or damaged, the other's word is taken.
  Round end() const { return end_; }
  // Throws Failure if that is only a lower bound.
  void check_end_is_known() const;
  // One or more frames from `wanted.first` on. Throws Failure if no folder has a sound copy of that round.
  Frames read(Rounds wanted) const;

 private:
  using Files = std::map<Round, std::filesystem::path>;  // By first round.

  RecordFormat format(Epoch epoch) const { return {run_, log_, epoch, layout_.frame_bytes}; }
  Buffer read_unchecked(MachineId machine, Epoch epoch, Rounds wanted) const;
  Buffer read_copy(MachineId machine, Epoch epoch, Rounds wanted) const;  // As far as it is sound.
  Buffer record_on(MachineId machine, Round round) const;                 // Of the tail, sound or not.
  bool may_have_been_saved(Round round, const std::vector<MachineId>& whole) const;
  Round commit_mark_on(MachineId machine) const;
  Round first_of_later_epochs() const;  // kForever if none has a file.

  RunId run_;
  LogId log_;
  LogLayout layout_;
  std::map<std::pair<MachineId, Epoch>, Files> files_;
  Round end_ = 0;
  bool has_whole_copy_ = false;
};

}  // namespace tidelock
