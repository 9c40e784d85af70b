// The Host in the simulator. Nodes, sources and the real Relay are processes of their own, and die with the agent.
#pragma once

#include "cluster/workload.hpp"
#include "link/relay.hpp"
#include "node/host.hpp"
#include "world/world.hpp"

namespace tidelock::sim {

class SimHost final : public Host {
 public:
  SimHost(Process& agent, const Workload& workload, Streams* streams = nullptr);
  ~SimHost() override;

  Process* node_process(NodeId node) const;  // Null unless it is alive here.

  RegionPtr make_region(std::size_t bytes, bool crowded) override;
  std::shared_ptr<SharedMemory> make_control_block(std::size_t bytes) override;
  std::unique_ptr<NodeProcess> start_node(const NodeSetup& setup,
                                          const std::shared_ptr<SharedMemory>& control) override;
  std::unique_ptr<SourceProcess> start_source(const SourceJob& job) override;
  Streams* streams() override { return streams_; }
  void start_relay(RelayJob job) override;
  std::uint64_t history_budget_bytes() override { return workload_.history_budget_bytes; }
  std::vector<Traffic> read_traffic(bool is_own_backlog) override {
    return agent_.world().fabric().read_traffic(agent_.computer(), is_own_backlog);
  }
  CoreTimes core_times() override;

  double cores = 0;  // A computer that is slowed down has some of them stolen.

 private:
  void require_memory() const;
  Duration wake_up() const { return workload_.wake_up.draw(agent_.world().random()); }

  Process& agent_;
  const Workload& workload_;
  Streams* streams_;
  Process& relay_thread_;
  Relay& relay_;
  std::map<NodeId, Process*> nodes_;
  Time timed_at_ = agent_.world().now();
  double stolen_s_ = 0;
};

}  // namespace tidelock::sim
