// A node's process in the simulator: the real Node, with simulated time passing between the two halves of each turn.
#pragma once

#include "cluster/workload.hpp"
#include "node/host.hpp"
#include "world/world.hpp"

namespace tidelock::sim {

// The agent's handle. The process itself can be killed and paused like any other.
class SimNode final : public NodeProcess {
 public:
  SimNode(Process& agent, const Workload& workload, const NodeSetup& setup, std::shared_ptr<SharedMemory> control);
  ~SimNode() override;

  Process& process() const { return process_; }
  int pid() const override { return static_cast<int>(process_.id()); }
  bool frozen() const override { return process_.paused(); }
  void assign(const Assignment& assignment, const RegionPtr& region, const Buffer& snapshot) override;

 private:
  class Driver;

  Process& process_;
  Driver* driver_;  // Belongs to the process.
  Lifetime life_;
};

}  // namespace tidelock::sim
