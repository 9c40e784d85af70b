// The Host on Linux: nodes and sources are child processes, and the relay is a thread.
#pragma once

#include <filesystem>
#include <thread>

#include "link/relay.hpp"
#include "linux/host/child_node.hpp"
#include "linux/host/child_source.hpp"
#include "linux/network/tcp_network.hpp"
#include "linux/os/event_loop.hpp"
#include "linux/streams/folder_streams.hpp"
#include "node/host.hpp"

namespace tidelock {

class LinuxHost final : public Host {
 public:
  // `etcd` and `key_file` tell a source how to reach the cluster. `folder` is the machine's.
  LinuxHost(EventLoop& loop, const ClusterKey& key, EtcdAccess etcd, std::string key_file,
            const std::filesystem::path& folder);
  ~LinuxHost() override;

  TcpNetwork& relay_network() { return relay_network_; }

  RegionPtr make_region(std::size_t bytes, bool crowded) override;
  std::shared_ptr<SharedMemory> make_control_block(std::size_t bytes) override;
  std::unique_ptr<NodeProcess> start_node(const NodeSetup& setup,
                                          const std::shared_ptr<SharedMemory>& control) override;
  std::unique_ptr<SourceProcess> start_source(const SourceJob& job) override;
  Streams* streams() override { return &streams_; }
  bool can_start_a_process() override;
  void start_relay(RelayJob job) override;
  std::uint64_t history_budget_bytes() override;
  std::vector<Traffic> read_traffic(bool is_own_backlog) override;
  CoreTimes core_times() override;

  // From now on it starts `tidelock receivers` whenever it has streams and none is running.
  void start_receivers_when_missing();

 private:
  EventLoop& loop_;
  EtcdAccess etcd_;
  std::string key_file_;
  std::filesystem::path folder_;
  FolderStreams streams_;
  std::unique_ptr<Process> starter_;  // Of that service, which outlives it.
  Time start_receivers_at_ = -kNever;
  DyingProcesses dying_sources_;
  MappedSnapshots large_snapshots_;
  Fd agent_bell_;
  Fd relay_bell_;
  Watch agent_watch_;
  Time try_a_task_at_ = -kNever;
  bool could_start_a_task_ = true;
  EventLoop relay_loop_;
  TcpNetwork relay_network_;
  Relay relay_;
  Watch relay_watch_;
  std::jthread relay_thread_;
};

}  // namespace tidelock
