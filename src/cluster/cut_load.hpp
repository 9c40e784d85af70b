// The bytes of state by which a graph's cuts are spaced, and its links' histories are sized.
//
// A host copies the snapshots of all its nodes at once, however many agents it has. So that is the largest state, or a
// third of all those on the fullest host if that is more. See journal/frames/the-array-on-one-host.md.
#pragma once

#include <map>

#include "cluster/plan.hpp"
#include "graph/graph.hpp"

namespace tidelock {

class CutLoad {
 public:
  CutLoad(const Graph& graph, const Plan& plan) : graph_(graph), plan_(plan) {}

  void add(NodeId node) {
    const std::uint64_t state_bytes = graph_.nodes[node].state_bytes;
    bytes_ = std::max(bytes_, state_bytes);
    const MachineId machine = plan_.placement[node];
    if (machine >= plan_.machines.size()) return;
    const HostId host = plan_.machines[machine].host;
    std::uint64_t& together = by_host_[{host, host == 0 ? machine : 0}];
    together += state_bytes;
    bytes_ = std::max(bytes_, together / kCopiedAtOnce);
  }

  std::uint64_t bytes() const { return bytes_; }

 private:
  static constexpr std::uint64_t kCopiedAtOnce = 3;

  const Graph& graph_;
  const Plan& plan_;
  std::map<std::pair<HostId, MachineId>, std::uint64_t> by_host_;  // A machine whose host is unknown is its own.
  std::uint64_t bytes_ = 0;
};

}  // namespace tidelock
