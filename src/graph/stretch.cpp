#include "graph/stretch.hpp"

#include "graph/cut.hpp"

namespace tidelock {
namespace {

constexpr double kLeastRoundNs = 1000;
constexpr double kPerWindow = 3;
constexpr double kMostPerSecond = 4;
constexpr double kShareOfLogs = 0.05;   // What checkpoints may take, of the room that the logs do,
constexpr double kFreeBytesPerS = 4e6;  // beyond this.

double checkpoint_bytes(const Graph& graph) {
  double bytes = 0;
  for (const std::uint64_t each : snapshot_bytes(graph, cut_shape(graph))) bytes += static_cast<double>(each);
  return bytes;
}

}  // namespace

Round choose_stride(const Graph& graph, double rate, Round retain) {
  double slowest_ns = kLeastRoundNs;
  for (const NodeSpec& node : graph.nodes) slowest_ns = std::max(slowest_ns, node.round_ns);
  // A schedule limits how fast stretches can come. Without one, only the slowest stage does.
  const double least_work_ns = rate > 0 ? 1e6 : 20e6;
  const double second = std::max({rate > 0 ? rate : graph.rate, least_work_ns / slowest_ns, 1.0});

  double logged_bytes = 0;
  for (LogId log = 0; log < graph.log_count(); ++log) logged_bytes += graph.log(log).frame_bytes;
  const double affordable = checkpoint_bytes(graph) / (kShareOfLogs * logged_bytes + kFreeBytesPerS / second);
  const double wanted = std::min(second, std::max(second / kMostPerSecond, static_cast<double>(retain) / kPerWindow));
  return static_cast<Round>(std::clamp<double>(std::max(wanted, affordable), 1, kLongestStride));
}

}  // namespace tidelock
