// What ties a guest's versions to the histories of its host. A guest logs no input of its own by which two of its
// versions could be told apart, so its outputs stand in for that; see cluster/versions.hpp.
#pragma once

#include <set>

#include "cluster/history.hpp"
#include "log/layout.hpp"

namespace tidelock {

// A fork with input in epochs that its run lacks. It is forgotten if the bytes turn out to be the same.
struct Rival {
  Versions seen;  // A guest that was submitted under one of these may have read that input.
  bool is_being_compared = true;
  Round parted_at = 0;                      // Before this round, every feed is the same in both.
  std::vector<Round> feeds_parted_at = {};  // The same for each feed, unless it was stored without this.
  TL_FIELDS(seen, is_being_compared, parted_at, feeds_parted_at)
  bool operator==(const Rival&) const = default;
};

struct HostLineage {
  std::map<RunId, Rival> rivals;
  // The last change of history from before rivals were noted, if there has been another since.
  std::optional<Sequence> unexplained_switch;
  TL_FIELDS(rivals, unexplained_switch)
  bool operator==(const HostLineage&) const = default;
};

// The host has ended some feeds on the word of disks, or of an operator, and they may have gone further.
struct InputCut {
  Position noted_in;        // The guest's stamp.
  std::vector<Round> ends;  // By log: what earlier versions have from here on may come from other input.
  TL_FIELDS(noted_in, ends)
  bool operator==(const InputCut&) const = default;
};

// An operator has ended some of the host's feeds, and machines that are away may have output from beyond those ends.
struct ForcedEnds {
  std::map<LogId, Epoch> epochs;           // By shared feed: the host's epoch that was ended.
  std::map<LogId, std::uint32_t> outputs;  // Epochs that are numbered below this took no round after that.
  TL_FIELDS(epochs, outputs)
  bool operator==(const ForcedEnds&) const = default;
};

struct GuestLineage {
  std::optional<std::map<LogId, Epoch>> last_ends;  // By shared feed: the last of the host's epochs to end like that.
  std::vector<InputCut> cuts;
  std::map<LogId, std::set<Epoch>> foreign_tails;  // By output: those of other histories that it has taken in.
  std::vector<ForcedEnds> forced;
  TL_FIELDS(last_ends, cuts, foreign_tails, forced)
  bool operator==(const GuestLineage&) const = default;
};

}  // namespace tidelock
