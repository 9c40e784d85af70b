// The names and units that every layer shares.
#pragma once

#include <chrono>
#include <cstdint>
#include <limits>
#include <tidelock/stage.hpp>

namespace tidelock {

using namespace std::chrono_literals;

using NodeId = std::uint32_t;     // Position among the graph's nodes.
using LinkId = std::uint32_t;     // Position among the graph's links.
using LogId = std::uint32_t;      // Position among the graph's logs: feeds first, then outputs.
using MachineId = std::uint32_t;  // Position among the machines that ever joined the cluster.

inline constexpr MachineId kNoMachine = std::numeric_limits<MachineId>::max();
inline constexpr Round kForever = Round{1} << 62;  // Leaves room to add a delay to it.

using Duration = std::chrono::nanoseconds;
using Time = Duration;  // Since some moment that one machine chose. Never compare two machines' times.
inline constexpr Time kNever = Time::max() / 2;

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr Duration from_seconds(double seconds) {
  return seconds < to_seconds(kNever) ? Duration(static_cast<std::int64_t>(seconds * 1e9)) : kNever;
}

}  // namespace tidelock
