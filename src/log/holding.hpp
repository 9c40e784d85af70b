// What a machine tells the coordinator about its share of a log.
#pragma once

#include "log/layout.hpp"

namespace tidelock {

struct EpochCopy {
  Epoch epoch = 0;
  RoundSet rounds;  // Synced, and sound as far as is known.
  TL_FIELDS(epoch, rounds)
};

struct Holding {
  LogId log = 0;
  std::vector<EpochCopy> copies;    // One for each epoch that it should hold, once it has looked at its disk.
  Round committed = 0;              // A lower bound for the tail.
  bool fenced = false;              // It is one of the tail's pair, and will never append to that epoch again.
  Round synced_end = 0;             // How far this process got in the tail.
  RoundSet decayed;                 // In the tail: written whole and damaged since, or unreadable.
  Round heard = 0;                  // From the head: a writer has had the acknowledgement for all rounds below this.
  Round in_memory_from = kForever;  // From the head: it can mend these rounds, whatever happens to the disks.
  bool fence_saved = false;         // Its disk has a plan in which the tail is closed.
  bool has_writers = false;         // From the head.
  TL_FIELDS(log, copies, committed, fenced, synced_end, decayed, heard, in_memory_from, fence_saved, has_writers)

  const RoundSet* copy_of(Epoch epoch) const {
    const auto found = std::ranges::find(copies, epoch, &EpochCopy::epoch);
    return found == copies.end() ? nullptr : &found->rounds;
  }
};

}  // namespace tidelock
