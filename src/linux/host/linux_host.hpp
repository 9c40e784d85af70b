// The Host on Linux: nodes and feeders are child processes in the agent's group, and the relay is a thread.
#pragma once

#include <thread>

#include "link/relay.hpp"
#include "linux/host/child_node.hpp"
#include "linux/network/tcp_network.hpp"
#include "linux/os/event_loop.hpp"
#include "node/host.hpp"

namespace tidelock {

class LinuxHost final : public Host {
 public:
  // `cluster_arguments` tell a client process how to reach the cluster.
  LinuxHost(EventLoop& loop, const ClusterKey& key, std::vector<std::string> cluster_arguments,
            unsigned socket_threads);
  ~LinuxHost() override;

  TcpNetwork& relay_network() { return relay_network_; }

  RegionPtr make_region(std::size_t bytes, bool crowded) override;
  std::shared_ptr<SharedMemory> make_control_block(std::size_t bytes) override;
  std::unique_ptr<NodeProcess> start_node(const NodeSetup& setup,
                                          const std::shared_ptr<SharedMemory>& control) override;
  std::unique_ptr<FeederProcess> start_feeder(RunId run, const std::vector<LogId>& feeds) override;
  void start_relay(RelayJob job) override;

 private:
  EventLoop& loop_;
  std::vector<std::string> cluster_arguments_;
  MappedSnapshots large_snapshots_;
  Fd agent_bell_;
  Fd relay_bell_;
  Watch agent_watch_;
  EventLoop relay_loop_;
  TcpNetwork relay_network_;
  Relay relay_;
  Watch relay_watch_;
  std::jthread relay_thread_;
};

}  // namespace tidelock
