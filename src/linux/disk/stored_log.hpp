// Reads a log straight from machines' folders, when no cluster is running on them.
#pragma once

#include <filesystem>
#include <map>
#include "cluster/plan.hpp"
#include "linux/disk/stored_plans.hpp"
#include "log/erasure_coder.hpp"

namespace tidelock {

class StoredLog {
 public:
  // Each machine's folder is `dir`/its name.
  StoredLog(const std::filesystem::path& dir, const Plan& plan, LogId log);

  // How many rounds may have been saved. Where some members' copies are gone, old or damaged, the others' word is
  // taken.
  Round end() const { return end_; }
  // How many may be called saved. The rest are on too few disks, and were saved only if a folder has gone back in time.
  Round saved_end() const { return std::min(saved_end_, end_); }
  // Throws Failure if that is only a lower bound.
  void check_end_is_known() const;
  // One or more frames from `wanted.first` on. Throws Failure if the folders have too little of that round.
  Frames read(Rounds wanted) const;

  struct Copies {
    RoundSet none;
    RoundSet one;
    bool are_full = true;
    bool are_checked = true;  // Otherwise some large files were believed because both their ends are sound.
  };
  // Of the rounds before `end`, in a cluster of so many machines. It reads back all that `budget_bytes` allows, and
  // takes that off.
  Copies count_copies(Round end, std::size_t machines, std::uint64_t& budget_bytes) const;

 private:
  struct File {
    std::filesystem::path path;
    Slot slot = kFullSlot;
    Round count = 0;
  };
  using Files = std::map<Round, File>;  // By first round.
  using Place = std::tuple<Epoch, Shard, MachineId>;

  ErasureCoder coder(const Segment& segment) const {
    return {run_, log_, segment.epoch, layout_.frame_bytes, segment.code};
  }
  Buffer read_unchecked(const Place& place, const RecordFormat& format, Rounds wanted) const;
  std::optional<Frames> decode(const Segment& segment, Rounds wanted) const;

  // All of the tail.
  Buffer records_on(const Holder& member, Rounds wanted) const;  // Sound or not.
  Round sound_end_on(const Holder& member, Round from) const;    // Within one batch.
  Round commit_mark_on(const Holder& member) const;
  bool may_have_been_saved(Round round, const std::vector<Holder>& known) const;
  bool is_on_a_quorum(Round round, const std::vector<Holder>& present) const;
  void find_end(const std::filesystem::path& dir, const Plan& plan);
  RoundSet sound_rounds(const Place& place, const RecordFormat& format, Rounds rounds, bool by_its_ends) const;
  Round first_of_later_epochs() const;  // kForever if none has a file.

  RunId run_;
  LogId log_;
  LogLayout layout_;
  ErasureCoder tail_coder_;
  std::map<Place, Files> files_;
  Round end_ = 0;
  Round saved_end_ = kForever;
  bool end_is_shown_ = true;
};

}  // namespace tidelock
