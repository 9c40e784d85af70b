// How a trunk's peer is answering. The relay writes it and the agent reads it.
#pragma once

#include <atomic>
#include <cmath>

#include "core/lag.hpp"

namespace tidelock {

// How long a trunk may say nothing: at the least, to a machine's few watchers; and to any other peer, which is longer
// than it ever gathers, and so costs nothing while frames flow.
inline constexpr Duration kKeepAlivePeriod = 25ms;
inline constexpr Duration kUnwatchedSilence = 1s;

struct TrunkGauge {
  std::uint32_t least_bound = UINT32_MAX;  // Among its links.
  std::atomic<Duration> round_trip{};
  std::atomic<Time> heard_at = kNever;                       // Until the peer's cell has started, it owes nothing.
  std::atomic<Duration> longest_silence = kKeepAlivePeriod;  // As the peer has promised.
  std::atomic<bool> lacks_history = false;                   // The peer has asked for frames that are gone.

  TrunkLag read(MachineId peer, double rounds_per_s, Time now) const {
    const Duration silence = now - std::min(now, heard_at.load());
    const bool silent = silence > longest_silence.load() + 2 * kKeepAlivePeriod;
    const Duration wait = std::min<Duration>(std::max(round_trip.load(), silent ? silence : 0ns), 1min);
    const double share = std::min(1.0, rounds_per_s * to_seconds(wait) / least_bound);
    return {peer,   static_cast<std::uint32_t>(wait / 1us),     static_cast<std::uint8_t>(std::lround(100 * share)),
            silent, longest_silence.load() < kUnwatchedSilence, heard_at.load() == kNever};
  }
};

}  // namespace tidelock
