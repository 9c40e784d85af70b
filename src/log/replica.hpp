// One machine's copy of one epoch of one log: files of records, and which of those records are sound and synced.
// It takes records in any order and any number of times, so appending and repairing are the same thing to it.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "core/disk.hpp"
#include "core/loop.hpp"
#include "log/file_name.hpp"
#include "log/record.hpp"

namespace tidelock {

class Replica {
 public:
  using FileSizes = std::map<Round, std::uint64_t>;  // By first round.
  struct Place {
    RunId run = 0;
    LogId log = 0;
    Epoch epoch = 0;
    std::uint32_t frame_bytes = 0;
  };

  // `found` are the files that an earlier process left. `on_change` runs when durable() or idle() may have changed.
  Replica(Loop& loop, Disk& disk, const LogTuning& tuning, Place place, const FileSizes& found, Task on_change);

  const RecordFormat& format() const { return format_; }
  bool loaded() const { return doubts_ == 0; }
  bool idle() const { return loaded() && !writing_ && queue_.empty(); }
  bool disk_full() const { return disk_full_; }
  const RoundSet& durable() const { return durable_; }
  // Records that were written whole, and have been damaged since.
  const RoundSet& decayed() const { return decayed_; }
  // One past the last round that this process has synced, whatever has happened to it since.
  Round synced_end() const { return synced_end_; }
  Round commit_mark() const { return commit_mark_; }

  // Throws Failure, later, if the disk fails.
  void store(Round first, Buffer records);
  void drop_unwritten() { queue_.clear(); }
  std::size_t queued_bytes() const;
  // As much from the start of `wanted` as one read can give.
  Rounds readable(Rounds wanted) const;
  // Gives sound records from `wanted.first` on: perhaps fewer, perhaps none. Damage that it meets leaves durable().
  void read(Rounds wanted, std::function<void(Buffer)> done, bool afresh = false);
  // Reads what it has of these rounds, and is not loaded() until it has.
  void doubt(Rounds rounds);
  // Lets the disk's cache forget the rounds well before this one.
  void evict_behind(Round round);
  // Takes back those of these rounds that read as sound after all, since a disk can fail a read and pass the next.
  void look_again(Rounds rounds);
  // Deletes the files that hold nothing from `round` on.
  void trim(Round round);

 private:
  struct Batch {
    Round first = 0;
    Buffer records;
  };

  std::string path(Round file) const { return LogFileName{place_.log, place_.epoch, file}.path(place_.run); }
  Buffer inspect(Rounds rounds, const Buffer& records);
  // Where a tear can be, and so all that start-up reads of a file.
  Rounds last_write(Rounds file) const { return {file.end - std::min(file.count(), records_per_write_), file.end}; }
  bool ends_soundly(Rounds file) const { return durable_.covers(last_write(file)); }
  Rounds file_for(Round round);
  bool flag_tear_before(Round round);
  void write_next();
  bool finish_write(Round file, DiskResult result);
  void wrote(Round file, Rounds rounds, const Buffers& parts, DiskResult result);

  Loop& loop_;
  Disk& disk_;
  Place place_;
  RecordFormat format_;
  Round records_per_file_;
  Round records_per_write_;
  Task on_change_;

  std::map<Round, Round> files_;  // First round to end. They never overlap.
  std::set<Round> flagged_;       // Files with part of a record at their end, which start-up never trusts.
  RoundSet durable_;
  RoundSet decayed_;
  Round synced_end_ = 0;
  Round commit_mark_ = 0;
  Round evicted_end_ = 0;
  std::size_t doubts_ = 0;
  std::deque<Batch> queue_;  // Grows while a write is syncing, which is what makes a group commit.
  bool looking_again_ = false;
  bool writing_ = false;
  Round file_being_written_ = 0;
  bool disk_full_ = false;
  Lifetime life_;
};

}  // namespace tidelock
