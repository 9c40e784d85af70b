// A cluster of real agents on simulated machines.
//
//   World world(seed, Weather{});
//   SimCluster cluster(world);
//   cluster.workload().round_cost = [&](NodeId node) { return node == 7 && world.now() > 2s ? 40us : 20us; };
//   cluster.add_machines(4);
//   cluster.submit(parse_graph(text, "chain.toml", cluster.workload().catalog), {.rounds = 100'000, .machines = 4});
//   world.run_for(3s);
//   const Status status = cluster.status().value();
#pragma once

#include "agent/agent.hpp"
#include "client/cluster_view.hpp"
#include "cluster/records.hpp"
#include "cluster/request.hpp"
#include "cluster/sim_host.hpp"
#include "cluster/sim_streams.hpp"

namespace tidelock::sim {

// A computer, and the agent that it runs.
class SimMachine {
 public:
  SimMachine(Computer& computer, const Workload& workload, AgentConfig config)
      : computer_(computer), workload_(workload), config_(std::move(config)), streams_(computer) {}

  Computer& computer() const { return computer_; }
  SimStreams& streams() { return streams_; }
  bool running() const { return agent_ != nullptr && agent_->alive(); }
  Process* node_process(NodeId node) const { return running() ? host_->node_process(node) : nullptr; }
  // These three only while it is running.
  Incarnation incarnation() const { return view_->incarnation(); }
  const Process& agent() const { return *agent_; }
  const ClusterMap& map() const { return view_->map(); }
  // Powers it on if need be, and starts an agent unless one is running.
  void start();
  void install(std::uint8_t wire_version) { config_.wire_version = wire_version; }  // For its next start.

  // An agent that gives up stays down until start().
  std::function<void(const std::string& message)> on_failure;

 private:
  Computer& computer_;
  const Workload& workload_;
  AgentConfig config_;
  SimStreams streams_;
  Process* agent_ = nullptr;
  const Agent* view_ = nullptr;
  SimHost* host_ = nullptr;
};

class SimCluster {
 public:
  explicit SimCluster(World& world);
  ~SimCluster();

  World& world() const { return world_; }
  Workload& workload() { return workload_; }
  std::deque<SimMachine>& machines() { return machines_; }
  // They are named m0, m1, and so on, and start at once. The name and address in `config` are filled in.
  void add_machines(std::size_t count, AgentConfig config = {.cores = 4});
  SimMachine& machine(const std::string& name) { return machines_.at(std::stoul(name.substr(1))); }
  Process* node_process(NodeId node) const;  // Null unless it has one.

  // What etcd has now, which no fault can hide from this.
  const ClusterMap& map() const { return map_; }
  const Plan& plan() const { return plan_; }  // Of the run submitted last; empty but for the machines if there is none.
  void restore_etcd(const Etcd::Image& image);
  std::function<void(const Plan& before)> on_new_plan;
  std::function<void(const Progress&)> on_new_progress;

  // These ask the coordinator from a computer of their own, and run the world until it answers or the time is up.
  std::optional<Status> submit(const Graph& graph, const RunOptions& options, Duration timeout = 60s,
                               const std::string& name = {});
  std::optional<Status> status(Duration timeout = 10s) { return ask({}, timeout); }
  std::optional<Status> ask(Request request, Duration timeout);

 private:
  void follow(const Stored& record);

  World& world_;
  Workload workload_;
  std::deque<SimMachine> machines_;
  Computer& console_;
  ClusterMap map_;
  Plan plan_;
};

}  // namespace tidelock::sim
