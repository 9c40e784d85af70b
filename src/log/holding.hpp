// What a machine tells the coordinator about its share of a log.
#pragma once

#include "log/layout.hpp"

namespace tidelock {

struct EpochCopy {
  Epoch epoch = 0;
  RoundSet rounds;  // Synced, and sound as far as is known.
  Shard shard = kWhole;
  Round read_back_end = 0;   // It has been read from the medium up to here, since the coordinator asked for that.
  Round files_end = 0;       // How far its files go, sound or not.
  bool has_remains = false;  // Its files have records of rounds that the plan calls lost, sound or not.
  TL_FIELDS(epoch, rounds, shard, read_back_end, files_end, has_remains)
};

struct Holding {
  LogId log = 0;
  std::vector<EpochCopy> copies;    // In order: all that it should hold or does, once it has looked at its disk.
  Round committed = 0;              // A lower bound for the tail. From its head, exact.
  bool fenced = false;              // It is a member of the tail, and will never append to that epoch again.
  Round synced_end = 0;             // How far this process got in the tail.
  RoundSet decayed;                 // In the tail: written whole and damaged since, or unreadable.
  Round heard = 0;                  // From the head: a writer has had the acknowledgement for all rounds below this.
  Round in_memory_from = kForever;  // From the head: it can mend these rounds, whatever happens to the disks.
  bool fence_saved = false;         // Its disk has a plan in which the tail is closed, and it is a holder.
  bool has_writers = false;         // From the head.
  MachineId laggard = kNoMachine;   // From the head: a member that held the others up, and is sent no more.
  bool has_gone_on = false;         // It has had a role in a later epoch, so `synced_end` says nothing.
  // From the head: the successor has taken all from there, and all before is committed.
  std::optional<Round> successor_first;
  Round flagged = 0;            // From the head: how many flagged rounds it has committed in the tail.
  std::vector<HostId> senders;  // From the head: where its writers are, of those that would draw it.
  Round overdue_end = 0;  // From the head: it committed all below this a second ago, so every member should say so.
  Round witnessed = 0;    // See log/witness.hpp.
  std::uint32_t sender_trip_ms = 0;  // From the head: the longest round trip lately of a writer that is no source.
  std::uint64_t saved_bytes = 0;     // By packing. The rounds that take the place of those may need that room.
  TL_FIELDS(log, copies, committed, fenced, synced_end, decayed, heard, in_memory_from, fence_saved, has_writers,
            laggard, has_gone_on, successor_first, flagged, senders, overdue_end, witnessed, sender_trip_ms,
            saved_bytes)

  const EpochCopy* find(Epoch epoch, Shard shard) const {
    const auto key = [](const EpochCopy& copy) { return std::pair(copy.epoch, copy.shard); };
    const auto found = std::ranges::lower_bound(copies, std::pair(epoch, shard), {}, key);
    return found != copies.end() && key(*found) == std::pair(epoch, shard) ? &*found : nullptr;
  }
  const RoundSet* copy_of(Epoch epoch, Shard shard) const {
    const EpochCopy* copy = find(epoch, shard);
    return copy != nullptr ? &copy->rounds : nullptr;
  }
};

}  // namespace tidelock
