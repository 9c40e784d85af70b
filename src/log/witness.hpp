// What a machine has witnessed of one run's coded feeds: for each, the round below which its head may have
// acknowledged without waiting for every member. coordinator/logs/seal.hpp says what that is for.
//
// A mark only ever makes a seal more careful. So it only rises, and one that is left from an earlier epoch is harmless.
// It counts once two files have it, so either of them alone shows all that have counted. If neither can be read they
// may have had any, until the log has an epoch in which this process has a role.
#pragma once

#include <map>
#include <set>

#include "core/code.hpp"
#include "core/disk.hpp"
#include "core/machine.hpp"

namespace tidelock {

class Witness {
 public:
  // `on_change` runs later, for each log whose mark has been loaded or synced, or could not be for lack of room.
  Witness(Loop& loop, Disk& disk, RunId run, std::function<void(LogId)> on_change);

  bool loaded() const { return loaded_; }
  bool disk_full() const { return disk_full_; }
  Round synced(LogId log) const { return is_in_both_ ? mark(log) : 0; }
  // The most that it may have witnessed.
  Round at_most(LogId log) const { return mark(synced_.contains(log) ? log : kAllOthers); }
  void raise(LogId log, Round end);
  // Earlier processes' marks say nothing of an epoch that names this one.
  void note_role(LogId log, Code code);

 private:
  static constexpr LogId kAllOthers = ~LogId{0};  // Has a mark once the others' have been lost.

  using Marks = std::map<LogId, Round>;
  struct File {
    Marks marks;
    TL_FIELDS(marks)
  };

  Round mark(LogId log) const { return synced_.contains(log) ? synced_.at(log) : 0; }
  void read(const Buffers& so_far);
  void load(const Buffers& files);
  void save();
  void saved(const Marks& marks, DiskResult result);

  Loop& loop_;
  Disk& disk_;
  std::string folder_;
  std::vector<FileInfo> found_;
  std::function<void(LogId)> on_change_;
  Marks wanted_;
  Marks synced_;
  std::set<LogId> roles_;
  bool is_in_both_ = false;
  bool wants_files_ = false;  // Even with no mark: a file that is damaged needs the other to show that it had none.
  bool has_written_ = false;
  bool loaded_ = true;
  bool saving_ = false;
  bool disk_full_ = false;
  Lifetime life_;
};

}  // namespace tidelock
