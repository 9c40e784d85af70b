// Where a segment ends: the one decision in the system that needs agreement. model/ has it in Promela.
//
// A round is acknowledged only when both of the pair have synced it. So once either has stopped, its end is at or
// beyond every acknowledged round, provided that it really remembers. A process that has run since the segment opened
// does. One that has restarted may have an old or empty disk and cannot tell, so it counts only together with its
// partner. If both have restarted and both lack the last round known to be committed, both disks are old, and how much
// more they once had is unknown.
#pragma once

#include <optional>

#include "log/holding.hpp"

namespace tidelock {

// One of the pair.
struct TailHolder {
  const Holding* holding = nullptr;  // Null unless it has fenced the tail.
  bool same_process = false;
  bool same_disk = false;
};

// The rounds that must be copied to the next pair before it opens; the segment ends where they do. Nothing if the
// pair are not enough, unless `forced`. `committed` is a lower bound known from elsewhere.
std::optional<Rounds> choose_end(const LogLayout& log, const std::array<TailHolder, 2>& pair, Round committed,
                                 bool forced);

}  // namespace tidelock
