// One machine's copy of one epoch of one log, or of one shard of it: files of records, and which of those records are
// sound and synced. It takes records in any order and any number of times, so appending and repairing are the same
// thing to it.
#pragma once

#include <deque>

#include "core/disk.hpp"
#include "core/loop.hpp"
#include "log/file_map.hpp"

namespace tidelock {

// A file, with the size that it must have for the rounds that are counted on.
struct KeptFile {
  Rounds rounds;
  FileInfo expected;  // By its path.
};

class Replica {
 public:
  // `found` are the files that an earlier process left. `on_change` runs when durable() or idle() may have changed.
  Replica(Loop& loop, Disk& disk, const LogTuning& tuning, const ReplicaPlace& place, const FileSizes& found,
          Task on_change);

  const ReplicaPlace& place() const { return files_.place(); }
  const RecordFormat& format() const { return format_; }
  bool loaded() const { return doubts_ == 0; }
  bool idle() const { return loaded() && !writing_ && queue_.empty(); }
  bool has_files(Rounds with = {0, kForever}) const { return !files_.files_with(with).empty(); }
  Round files_end() const { return files_.end(); }
  std::uint64_t saved_bytes() const { return files_.saved_bytes(); }
  bool disk_full() const { return disk_full_ || (held_ && held_for_room_ && !queue_.empty()); }
  const RoundSet& durable() const { return durable_; }
  // Records that were written whole, and have been damaged since; or that cannot be read.
  const RoundSet& decayed() const { return decayed_; }
  // One past the last round that this process has synced, whatever has happened to it since.
  Round synced_end() const { return synced_end_; }
  Round commit_mark() const { return commit_mark_; }

  // Throws Failure, later, if the disk fails.
  void store(Round first, Buffer records) { store({first, format_, std::move(records)}); }
  void store(Frames batch);  // Its records may be narrowed.
  // While it is held, records wait in memory. `for_room` if that is because the disk is full.
  void hold(bool held, bool for_room);
  void drop_unwritten() { queue_.clear(); }
  std::size_t queued_bytes() const;
  // How long the last few writes took, or the present one has. Zero if there has been none for a while.
  Duration write_latency() const;
  // As much from the start of `wanted` as one read can give.
  Rounds readable(Rounds wanted) const;
  // Gives sound records from `wanted.first` on: perhaps fewer, perhaps none. Damage that it meets leaves durable().
  void read(Rounds wanted, std::function<void(Buffer)> done);
  // The same for somebody who will verify them, so they may be unsound. It notices only a read that fails.
  void read_unverified(Rounds wanted, std::function<void(Buffer)> done);
  // Looks for damage in readable() rounds, on the medium itself.
  void scrub(Rounds rounds, Task done);
  // At most so many, from the one that has that round on.
  std::vector<KeptFile> kept_files(Round from, std::size_t most) const;
  // Forgets the rounds that a file of that size cannot have.
  void note_size(const KeptFile& file, std::uint64_t size);
  // A write makes a deleted file again, at its full size. This looks into those written since it was last called.
  void check_written_files();
  // Reads what it has of these rounds, and is not loaded() until it has.
  void doubt(Rounds rounds) {
    doubt(rounds, [] {});
  }
  // Lets the disk's cache forget the rounds well before this one.
  void evict_behind(Round round);
  // Takes back those of these rounds that read as sound after all, since a disk can fail a read and pass the next.
  void look_again(Rounds rounds);
  // Deletes the files that hold nothing from `round` on, and nothing that is pinned.
  void trim(Round round, const RoundSet& pinned = {});

 private:
  enum class Source { cache_or_medium, medium };
  // What a read gave, and how many of its first records are sound.
  struct Checked {
    Buffer records;
    Round sound = 0;
    Round commit_mark = 0;  // The highest among those.
  };

  void doubt(Rounds rounds, const Task& then);
  void read_file(Rounds rounds, Source source, std::function<void(const Checked&)> done);
  void verify(Round first, const Buffer& records, std::function<void(const Checked&)> done);
  Buffer note_damage(Rounds rounds, const Checked& read);
  void read_sound(Rounds rounds, Source source, std::function<void(Buffer)> done);
  Buffer inspect(Rounds rounds, const Checked& read);
  void distrust(Rounds file, Rounds sound);
  void write_next();
  void flag(Rounds file);
  std::vector<Frames> dequeue(Rounds rounds, Slot slot);
  bool finish_write(DiskResult result);
  void wrote(Rounds file, Rounds rounds, const std::vector<Frames>& parts, DiskResult result);

  Loop& loop_;
  Disk& disk_;
  RecordFormat format_;
  FileMap files_;
  Task on_change_;

  RoundSet durable_;
  RoundSet decayed_;
  Round synced_end_ = 0;
  Round commit_mark_ = 0;
  Round evicted_end_ = 0;
  std::size_t doubts_ = 0;
  std::deque<Frames> queue_;          // Grows while a write is syncing, which is what makes a group commit.
  std::map<Round, Round> unchecked_;  // By file that has been written to: a round that it had by then.
  bool looking_again_ = false;
  std::optional<Round> writing_;  // To the file that starts there, or waiting to try it again.
  Time write_began_at_ = -kNever;
  Duration write_took_{};  // On average.
  bool disk_full_ = false;
  bool resting_ = false;  // Before it tries again.
  bool held_ = false;
  bool held_for_room_ = false;
  Lifetime life_;
};

}  // namespace tidelock
