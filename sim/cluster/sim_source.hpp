// A source in the simulator: a process on the agent's computer, with a pipe to the agent.
#pragma once

#include "client/cluster_view.hpp"
#include "cluster/workload.hpp"
#include "world/world.hpp"

namespace tidelock::sim {

class SimSource final : public SourceProcess {
 public:
  SimSource(Process& agent, const Workload& workload, SourceJob job);
  ~SimSource() override;

  // For whoever plays its command.
  Process& process() const { return process_; }
  void be_a_client(std::function<void(ClusterView&)> main);  // It runs once the plan has come.
  void print(std::function<Buffer()> next);                  // For as long as that gives more, and the process lives.
  // It will not be killed, as a daemon would not be. What this returns expires when the agent gives it up.
  std::weak_ptr<void> escape() { return escapee_ = std::make_shared<int>(); }

  int pid() const override { return static_cast<int>(process_.id()); }
  void want(std::size_t bytes) override;
  bool frozen() const override { return process_.paused(); }
  std::optional<std::string> ending() const override;
  Time last_spoke_at() const override { return -kNever; }
  std::string last_message() const override { return {}; }

 private:
  void deliver();

  Process& agent_;
  Process& process_;
  SourceJob job_;
  std::function<Buffer()> next_;
  std::shared_ptr<void> escapee_;
  Buffer pipe_;
  std::size_t wanted_ = 0;
  bool is_delivering_ = false;
  Lifetime life_;
};

}  // namespace tidelock::sim
