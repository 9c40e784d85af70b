// The counts that status has shown, which must never go back.
#pragma once

#include "cluster/peaks.hpp"
#include "log/layout.hpp"

namespace tidelock {

// How far status has shown a log to go.
struct ShownEnd {
  Epoch epoch = 0;  // In which it got there.
  Round round = 0;
  Round flagged = 0;
  TL_FIELDS(epoch, round, flagged)
  bool operator==(const ShownEnd&) const = default;

  void follow(const ShownEnd& next) {
    if (next.epoch != epoch) *this = next;
    round = std::max(round, next.round);
    flagged = std::max(flagged, next.flagged);
  }
};

// For a machine to keep on its disk, with all that it has been given before; see coordinator/facts/count_keepers.hpp.
struct ShownCounts {
  std::uint64_t serial = 0;
  Peaks peaks;
  std::vector<std::uint32_t> processes;  // By node.
  std::map<LogId, ShownEnd> ends;
  TL_FIELDS(serial, peaks, processes, ends)
};

}  // namespace tidelock
