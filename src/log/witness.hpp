// What a machine has witnessed of one run's coded feeds: for each, the round below which its head may have
// acknowledged without waiting for every member. coordinator/seal.hpp says what that is for.
//
// A mark only ever makes a seal more careful. So it only rises, and one that is left from an earlier epoch is harmless.
#pragma once

#include <map>

#include "core/disk.hpp"
#include "core/machine.hpp"

namespace tidelock {

class Witness {
 public:
  // `on_change` runs later, for each log whose mark has been loaded or synced, or could not be for lack of room.
  Witness(Loop& loop, Disk& disk, RunId run, std::function<void(LogId)> on_change);

  bool loaded() const { return loaded_; }
  bool disk_full() const { return disk_full_; }
  Round synced(LogId log) const { return synced_.contains(log) ? synced_.at(log) : 0; }
  void raise(LogId log, Round end);

 private:
  using Marks = std::map<LogId, Round>;
  struct File {
    Marks marks;
    TL_FIELDS(marks)
  };

  void load(const Buffer& bytes);
  void save();
  void saved(const Marks& marks, DiskResult result);

  Loop& loop_;
  Disk& disk_;
  std::string path_;
  std::function<void(LogId)> on_change_;
  Marks wanted_;
  Marks synced_;
  bool loaded_ = true;
  bool saving_ = false;
  bool disk_full_ = false;
  Lifetime life_;
};

}  // namespace tidelock
