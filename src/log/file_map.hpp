// Which of a replica's files has which rounds. It touches no disk.
//
// Start-up cannot read everything, so files are laid out to keep a torn write within its sight: a tear is always in a
// file's last write, and a full file that has a successor has none.
//
// A file of packed shards has the slot that the file before it needed. A record that does not fit begins the next file,
// whose name says that the short one has no tear.
#pragma once

#include <map>
#include <set>

#include "log/file_name.hpp"
#include "log/record.hpp"

namespace tidelock {

struct ReplicaPlace {
  RunId run = 0;
  LogId log = 0;
  Epoch epoch = 0;
  std::uint32_t frame_bytes = 0;
  Shard shard = kWhole;
  std::uint8_t k = 1;

  RecordFormat format() const { return {run, log, epoch, Code{k}.shard_bytes(shard, frame_bytes), shard}; }
};

struct FoundFile {
  FoundFile(std::uint64_t bytes = 0, Slot slot = kFullSlot, Round after = 0) : bytes(bytes), slot(slot), after(after) {}

  std::uint64_t bytes;
  Slot slot;  // These two are as in its name.
  Round after;
};
using FileSizes = std::map<Round, FoundFile>;  // By first round.

struct FileSpan {
  std::string path;
  std::uint64_t offset = 0;
  std::size_t size = 0;
  Slot slot = kFullSlot;
};

// A file is given as the rounds that it has.
class FileMap {
 public:
  FileMap(const ReplicaPlace& place, const RecordFormat& format, const LogTuning& tuning, const FileSizes& found);

  Round records_per_write() const { return records_per_write_; }
  // In order. Files that have no record yet count as being at their first round.
  std::vector<Rounds> files_with(Rounds rounds) const;
  // The file that has `round`, or else the next, or else an empty one at kForever.
  Rounds file_from(Round round) const;
  Round end() const { return files_.empty() ? 0 : files_.rbegin()->second; }
  std::uint64_t saved_bytes() const { return saved_bytes_; }  // Against full slots.
  std::string path(Rounds file) const;
  const ReplicaPlace& place() const { return place_; }
  FileSpan locate(Rounds file, Rounds rounds) const;
  // What a crash may have torn, and so all that start-up has to read of the file.
  Rounds doubtful_part(Rounds file) const;

  // The file that the batch's first round is to be written to, with the end that it may grow to.
  Rounds make_room_for(const RoundSet& sound, const Frames& batch);
  Slot slot_of(Rounds file) const { return names_.contains(file.first) ? names_.at(file.first).slot : kFullSlot; }
  void note_need(Slot slot) { needed_ = std::max(needed_, slot); }  // Of what is being written.
  // A full file whose end is torn, and that start-up would trust if `round` were written. It must be flagged first.
  std::optional<Rounds> tear_hidden_by(Round round, const RoundSet& sound) const;

  void note_written(Rounds file, Round end);
  // The file has been made one byte too long, which keeps start-up from trusting it.
  void note_flagged(Rounds file) { flagged_.insert(file.first); }
  void forget(Rounds file);

 private:
  Rounds last_write(Rounds file) const { return {file.end - std::min(file.count(), records_per_write_), file.end}; }
  bool looks_complete(Rounds file) const { return file.count() >= records_per_file_ && !flagged_.contains(file.first); }

  std::uint64_t saved_in(Round first) const;
  Round end_of_room(Round first) const;
  Slot choose_slot(const Frames& batch, bool has_outgrown) const;

  ReplicaPlace place_;
  RecordFormat format_;
  Round records_per_file_;
  Round records_per_write_;
  std::map<Round, Round> files_;      // First round to end. They never overlap.
  std::map<Round, FoundFile> names_;  // Of those files. Their sizes are not kept up.
  std::uint64_t saved_bytes_ = 0;
  Slot needed_ = 0;  // Since the last file was begun.
  std::set<Round> flagged_;
};

}  // namespace tidelock
