// What one round asks of a machine, for placement. The figures are rough.
#pragma once

#include "graph/graph.hpp"

namespace tidelock {

struct Load {
  double work_ns = 0;      // Processor time that follows the nodes wherever they run.
  double wire_frames = 0;  // To and from other machines, added up: both ends pay for a frame.
  double wire_bytes = 0;
  double disk_bytes = 0;
  double memory_bytes = 0;
  double nodes = 0;

  Load operator+(const Load& other) const { return plus(other, 1); }
  Load operator-(const Load& other) const { return plus(other, -1); }
  Load& operator+=(const Load& other) { return *this = *this + other; }
  Load& operator-=(const Load& other) { return *this = *this - other; }

 private:
  Load plus(const Load& other, double sign) const {
    return {work_ns + sign * other.work_ns,           wire_frames + sign * other.wire_frames,
            wire_bytes + sign * other.wire_bytes,     disk_bytes + sign * other.disk_bytes,
            memory_bytes + sign * other.memory_bytes, nodes + sign * other.nodes};
  }
};

// What a link between two machines costs each of them.
inline Load crossing(const LinkSpec& link) {
  return {.wire_frames = 1, .wire_bytes = static_cast<double>(link.frame_bytes)};
}

// A log's second copy. The first is on its node's machine.
inline Load backing_up(const LogSpec& log) {
  constexpr double kNsPerByte = 1;  // To checksum and write.
  const double bytes = log.frame_bytes;
  return {.work_ns = kNsPerByte * bytes, .wire_frames = 1, .wire_bytes = bytes, .disk_bytes = bytes};
}

// By node, as if each had a machine to itself. Two nodes that share one save both ends of the links between them.
inline std::vector<Load> loads_apart(const Graph& graph) {
  constexpr double kRuntimeNs = 300;
  constexpr double kLogNsPerByte = 1.5;  // To checksum, write and read back.
  constexpr double kProcessBytes = kMiB;
  constexpr double kCopiesOfState = 3;  // The stage's own, and two checkpoints.
  std::vector<Load> loads;
  loads.reserve(graph.nodes.size());
  for (const NodeSpec& node : graph.nodes) {
    const double memory_bytes = kProcessBytes + kCopiesOfState * static_cast<double>(node.state_bytes);
    loads.push_back({.work_ns = kRuntimeNs + node.round_ns, .memory_bytes = memory_bytes, .nodes = 1});
  }
  for (LogId id = 0; id < graph.log_count(); ++id) {
    const double bytes = graph.log(id).frame_bytes;
    // A log's head talks to the other members, and to the client that feeds or reads it.
    loads[graph.log(id).node] +=
        {.work_ns = kLogNsPerByte * bytes, .wire_frames = 2, .wire_bytes = 2 * bytes, .disk_bytes = bytes};
  }
  for (const LinkSpec& link : graph.links) {
    loads[link.to].memory_bytes += static_cast<double>(link.bound) * link.frame_bytes;
    if (link.from == link.to) continue;
    loads[link.from] += crossing(link);
    loads[link.to] += crossing(link);
  }
  return loads;
}

}  // namespace tidelock
