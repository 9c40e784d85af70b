// What one round costs a machine, for placement. Only the ratios matter, and they are rough.
#pragma once

#include "graph/graph.hpp"

namespace tidelock {

struct Load {
  double work_ns = 0;     // Processor time that follows the nodes wherever they run.
  double network_ns = 0;  // Processor time for links to other machines.
  double in_bytes = 0;
  double out_bytes = 0;
  double disk_bytes = 0;
  double feeds = 0;
  double nodes = 0;

  Load operator+(const Load& other) const { return plus(other, 1); }
  Load operator-(const Load& other) const { return plus(other, -1); }
  Load& operator+=(const Load& other) { return *this = *this + other; }
  Load& operator-=(const Load& other) { return *this = *this - other; }

 private:
  Load plus(const Load& other, double sign) const {
    return {work_ns + sign * other.work_ns,     network_ns + sign * other.network_ns, in_bytes + sign * other.in_bytes,
            out_bytes + sign * other.out_bytes, disk_bytes + sign * other.disk_bytes, feeds + sign * other.feeds,
            nodes + sign * other.nodes};
  }
};

// What a link between two machines costs its writer's, and its reader's.
inline Load sending(const LinkSpec& link) {
  return {.network_ns = 400 + 0.4 * link.frame_bytes, .out_bytes = static_cast<double>(link.frame_bytes)};
}
inline Load receiving(const LinkSpec& link) {
  return {.network_ns = sending(link).network_ns, .in_bytes = static_cast<double>(link.frame_bytes)};
}

// By node, as if each had a machine to itself. Two nodes that share one save both ends of the links between them.
inline std::vector<Load> loads_apart(const Graph& graph) {
  constexpr double kRuntimeNs = 300;
  constexpr double kLogNsPerByte = 1.5;  // To receive, checksum, write and pass on.
  std::vector<Load> loads;
  loads.reserve(graph.nodes.size());
  for (const NodeSpec& node : graph.nodes) loads.push_back({.work_ns = kRuntimeNs + node.round_ns, .nodes = 1});
  for (LogId id = 0; id < graph.log_count(); ++id) {
    const double bytes = graph.log(id).frame_bytes;
    const double feeds = graph.is_feed(id) ? 1 : 0;
    loads[graph.log(id).node] += {.work_ns = kLogNsPerByte * bytes,
                                  .in_bytes = feeds * bytes,
                                  .out_bytes = bytes,
                                  .disk_bytes = bytes,
                                  .feeds = feeds};
  }
  for (const LinkSpec& link : graph.links) {
    if (link.from == link.to) continue;
    loads[link.from] += sending(link);
    loads[link.to] += receiving(link);
  }
  return loads;
}

}  // namespace tidelock
