// How a trunk's peer is answering. The relay writes it and the agent reads it.
#pragma once

#include <atomic>
#include <cmath>

#include "core/lag.hpp"

namespace tidelock {

inline constexpr Duration kKeepAlivePeriod = 25ms;  // A trunk that has said nothing for a whole one says something.

struct TrunkGauge {
  std::uint32_t least_bound = UINT32_MAX;  // Among its links.
  std::atomic<Duration> round_trip{};
  std::atomic<Time> heard_at = kNever;  // Until the peer has started this generation, it owes nothing.

  TrunkLag read(MachineId peer, double rounds_per_s, Time now) const {
    const Duration silence = now - std::min(now, heard_at.load());
    const bool silent = silence > 3 * kKeepAlivePeriod;
    const Duration wait = std::min<Duration>(std::max(round_trip.load(), silent ? silence : 0ns), 1min);
    const double share = std::min(1.0, rounds_per_s * to_seconds(wait) / least_bound);
    return {peer, static_cast<std::uint32_t>(wait / 1us), static_cast<std::uint8_t>(std::lround(100 * share)), silent};
  }
};

}  // namespace tidelock
