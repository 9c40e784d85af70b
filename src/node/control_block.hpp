// Memory that an agent shares with one node. It outlives generations and the node's processes, so it is also how the
// agent learns what a process was doing when it died.
#pragma once

#include <array>

#include "clock/steering.hpp"
#include "link/region.hpp"

namespace tidelock {

// Why a node is not running just now.
enum class Hold : std::uint8_t { none, clock, input, port, barrier, finished, outlet, ceiling };

// Which of the stage's own code a node is in.
enum class Busy : std::uint8_t { no, stepping, making, saving, restoring };

struct ControlBlock {
  // Written by the agent.
  alignas(kCacheLine) std::atomic<Round> cut_period;  // The node takes a snapshot at each multiple,
  std::atomic<Round> cut_limit;                       // up to this one.
  std::atomic<std::int64_t> feed_lag_ns;

  // Written by the node.
  alignas(kCacheLine) std::atomic<Round> round;  // The one that it is in, or will run next.
  std::atomic<Round> cut_taken;
  std::atomic<Round> fingerprinted_from;
  std::atomic<std::uint64_t> ticks;
  std::atomic<std::uint64_t> stalled_ticks;
  std::atomic<std::uint32_t> generation;  // In which `round` counts.
  std::atomic<float> capacity;
  std::atomic<std::uint32_t> held_by;  // Which input or port.
  std::atomic<Hold> hold;
  std::atomic<Busy> busy;
  std::atomic<Steering> steering;
};

// The checksums of what went into and came out of one round, by which a replay is checked.
struct Fingerprint {
  Round round_plus_one = 0;
  std::uint32_t inputs = 0;
  std::uint32_t ports = 0;
};

// They lie after the control block of a node that is audited. A replay reaches back a checkpoint or two, far fewer.
using Fingerprints = std::array<Fingerprint, 65536>;

constexpr std::size_t control_block_bytes(bool audited) {
  return sizeof(ControlBlock) + (audited ? sizeof(Fingerprints) : 0);
}

}  // namespace tidelock
