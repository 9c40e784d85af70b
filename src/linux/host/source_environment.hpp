// What an agent tells a source that it starts, in one variable of its environment. Every command of Tidelock's heeds
// it, so a source needs no CLUSTER, --run or node.
#pragma once

#include <array>

#include "linux/etcd/etcd_access.hpp"
#include "linux/os/fd.hpp"
#include "node/host.hpp"

namespace tidelock {

// Lines on standard error, by which a source says whether it could take over without a loss. By Warmth.
inline constexpr std::array<std::string_view, 6> kStandbyWords = {
    "", "standby: unable", "standby: deaf", "standby: cold", "standby: lossy", "standby: warm"};
inline std::string_view standby_word(Warmth warmth) { return kStandbyWords.at(static_cast<std::size_t>(warmth)); }
// Then a first round and an end: what it has for the log, without a break. That is believed for a second.
inline constexpr std::string_view kStandbyHolds = "standby: holds ";
// Then a round: how far it has got in a recording, where the log may not show that. That too is believed for a second.
inline constexpr std::string_view kSourceIsAt = "source: at ";
// Then anything, which is kept for its successors if it is at the head; see Plan::source_notes.
inline constexpr std::string_view kSourceNotes = "source: note ";

// Says such a line to the agent that started this process, even if the command has led standard error elsewhere.
void tell_agent(std::string_view line);
std::string setting_to_tell(const Fd& pipe);  // As NAME=value. The agent reads that pipe.

struct SourceEnvironment {
  EtcdAccess etcd;
  std::string key_file;
  SourceJob job;          // Without its command.
  std::string room_file;  // In the agent's memory.

  // What its spool must leave free just now, by the account of the disk's room. Throws Failure.
  std::uint64_t room_to_leave() const;
  std::string setting() const;  // As NAME=value.
  // Null unless this process is a source, or part of one. Throws BadInput.
  static const SourceEnvironment* of_this_process();
};

}  // namespace tidelock
