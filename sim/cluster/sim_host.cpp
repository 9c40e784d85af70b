#include "cluster/sim_host.hpp"

#include "cluster/sim_memory.hpp"
#include "cluster/sim_node.hpp"
#include "cluster/sim_source.hpp"

namespace tidelock::sim {

SimHost::SimHost(Process& agent, const Workload& workload, Streams* streams)
    : agent_(agent),
      workload_(workload),
      streams_(streams),
      relay_thread_(agent.computer().spawn("relay")),
      relay_(relay_thread_.emplace<Relay>(relay_thread_.loop(), relay_thread_.network())) {}

SimHost::~SimHost() { relay_thread_.kill(); }

Process* SimHost::node_process(NodeId node) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && found->second->alive() ? found->second : nullptr;
}

void SimHost::require_memory() const {
  if (agent_.computer().short_of_memory) throw Failure("out of memory");
}

RegionPtr SimHost::make_region(std::size_t bytes, bool /*crowded*/) {
  require_memory();
  auto region = std::make_shared<SimRegion>(bytes);
  region->listen(kRelayBell, [this] { relay_thread_.after(wake_up(), [this] { relay_.on_bell(); }); });
  region->listen(kAgentBell, [this] {
    agent_.after(wake_up(), [this] {
      if (on_agent_bell) on_agent_bell();
    });
  });
  return region;
}

std::shared_ptr<SharedMemory> SimHost::make_control_block(std::size_t bytes) {
  require_memory();
  return std::make_shared<HeapMemory<SharedMemory>>(bytes);
}

std::unique_ptr<NodeProcess> SimHost::start_node(const NodeSetup& setup, const std::shared_ptr<SharedMemory>& control) {
  require_memory();
  auto node = std::make_unique<SimNode>(agent_, workload_, setup, control);
  nodes_[setup.id] = &node->process();
  return node;
}

std::unique_ptr<SourceProcess> SimHost::start_source(const SourceJob& job) {
  return std::make_unique<SimSource>(agent_, workload_, job);
}

CoreTimes SimHost::core_times() {
  const Duration elapsed = agent_.world().now() - std::exchange(timed_at_, agent_.world().now());
  stolen_s_ += to_seconds(elapsed) * cores * (1 - 1 / agent_.computer().sickness.slowdown);
  return {.cores = cores, .quota = cores, .stolen_s = stolen_s_};
}

void SimHost::start_relay(RelayJob job) {
  relay_thread_.post([this, job = std::move(job)] { relay_.start(job); });
}

}  // namespace tidelock::sim
