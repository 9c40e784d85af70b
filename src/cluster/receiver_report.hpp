// What an agent reports of the streams that it keeps for a feed, for coordinator/feeds.
#pragma once

#include "core/streams.hpp"

namespace tidelock {

// Given while the machine is listed for the feed, or has a bookmark for it, whatever the run's state.
struct ReceiverReport {
  LogId feed = 0;
  Reception reception = Reception::closed;  // The best of its streams for that feed.
  std::uint32_t unchanged_ms = 0;           // For how long that has been so.
  int pid = 0;
  bool is_outdated = false;  // A receiver with an earlier command still runs, since the new one has heard nothing.
  bool is_lossy = false;     // It lately lacked many samples that another listed machine had.
  Rounds unlogged;           // From the first to the last round that it has samples of, and the log lacks.
  std::uint64_t unlogged_bytes = 0;
  Rounds kept;  // Likewise, of samples whose rounds were flagged, or that the run will never take.
  std::uint64_t kept_bytes = 0;
  std::uint64_t dropped_bytes = 0;
  std::string trouble;
  TL_FIELDS(feed, reception, unchanged_ms, pid, is_outdated, is_lossy, unlogged, unlogged_bytes, kept, kept_bytes,
            dropped_bytes, trouble)
};

}  // namespace tidelock
