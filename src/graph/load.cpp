#include "graph/load.hpp"

namespace tidelock {

Load holding(std::uint32_t frame_bytes, Code code) {
  constexpr double kNsPerByte = 1;  // To checksum and write.
  const double bytes = code.shard_bytes(code.shard_of(0), frame_bytes);
  return receiving(bytes) + Load{.work_ns = kNsPerByte * bytes, .disk_bytes = bytes};
}

Load heading(std::uint32_t frame_bytes, Code code, bool is_feed) {
  const double bytes = code.shard_bytes(code.shard_of(0), frame_bytes);
  const double others = code.n - 1;
  const Load copying{.wire_frames = others, .bytes_out = others * bytes, .disk_bytes = bytes};
  return is_feed ? copying : copying + sending(frame_bytes);
}

std::vector<Load> loads_apart(const Graph& graph) {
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
  for (LogId id = 0; id < graph.log_count(); ++id)
    loads[graph.log(id).node].work_ns += kLogNsPerByte * graph.log(id).frame_bytes;
  for (const LinkSpec& link : graph.links) {
    loads[link.to].memory_bytes += static_cast<double>(link.bound) * link.frame_bytes;
    if (link.from == link.to) continue;
    loads[link.from] += sending(link.frame_bytes);
    loads[link.to] += receiving(link.frame_bytes);
  }
  return loads;
}

}  // namespace tidelock
