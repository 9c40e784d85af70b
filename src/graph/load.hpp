// What one round asks of a machine. Bytes are exact, but for headers; times are rough.
#pragma once

#include "core/code.hpp"
#include "graph/graph.hpp"

namespace tidelock {

struct Load {
  double work_ns = 0;      // Processor time, apart from what the network costs.
  double wire_frames = 0;  // To and from other machines, added up: both ends pay for a frame.
  double bytes_in = 0;
  double bytes_out = 0;
  double disk_bytes = 0;
  double memory_bytes = 0;
  double nodes = 0;

  double wire_bytes() const { return bytes_in + bytes_out; }

  Load operator+(const Load& other) const { return plus(other, 1); }
  Load operator-(const Load& other) const { return plus(other, -1); }
  Load& operator+=(const Load& other) { return *this = *this + other; }
  Load& operator-=(const Load& other) { return *this = *this - other; }

 private:
  Load plus(const Load& other, double sign) const {
    return {work_ns + sign * other.work_ns,
            wire_frames + sign * other.wire_frames,
            bytes_in + sign * other.bytes_in,
            bytes_out + sign * other.bytes_out,
            disk_bytes + sign * other.disk_bytes,
            memory_bytes + sign * other.memory_bytes,
            nodes + sign * other.nodes};
  }
};

// What a frame between two machines costs each of them.
inline Load sending(double bytes) { return {.wire_frames = 1, .bytes_out = bytes}; }
inline Load receiving(double bytes) { return {.wire_frames = 1, .bytes_in = bytes}; }
inline Load both_ends(double bytes) { return sending(bytes) + receiving(bytes); }

// Of each member of a log's ensemble but the head.
Load holding(std::uint32_t frame_bytes, Code code);
// Of the head. A feed is taken to enter at its head's machine, and an output to have one reader elsewhere.
Load heading(std::uint32_t frame_bytes, Code code, bool is_feed);

// By node, as if each had a machine to itself, and without heading(). Two nodes that share a machine save both_ends()
// of the links between them.
std::vector<Load> loads_apart(const Graph& graph);

}  // namespace tidelock
