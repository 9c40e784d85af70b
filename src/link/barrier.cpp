#include "link/barrier.hpp"

namespace tidelock {

void pass_barrier(const RelayJob& job, std::map<CellId, Trunk>& trunks) {
  Region& region = *job.region;
  Round least = kForever;
  for (BellId node = 0; node < job.node_count; ++node) {
    least = std::min(least, region.bell(kFirstNodeBell + node).round.load());
  }
  if (job.self == job.barrier_root) {
    for (const auto& [peer, trunk] : trunks) least = std::min(least, trunk.peer_announced());
    for (auto& [peer, trunk] : trunks) trunk.announce(least);
  } else {
    Trunk& root = trunks.at({job.barrier_root, job.generation});
    root.announce(least);
    least = root.peer_announced();
  }
  if (region.header().gate.exchange(least + 1) == least + 1) return;
  for (BellId node = 0; node < job.node_count; ++node) region.notify(kFirstNodeBell + node, kGate);
}

}  // namespace tidelock
