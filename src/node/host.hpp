// A machine's processes and shared memory, as an agent is handed them. No callback runs inside the call that caused it.
#pragma once

#include "checkpoint/snapshot.hpp"
#include "core/loop.hpp"
#include "node/assignment.hpp"

namespace tidelock {

struct NodeExit {
  enum class Cause : std::uint8_t {
    killed,          // From outside.
    crashed,         // By the stage's own doing.
    nondeterminism,  // A replay went differently.
  };
  Cause cause = Cause::killed;
  std::string message;
};

// Destroying it kills the process and ends its callbacks. That is safe inside one.
class NodeProcess {
 public:
  virtual ~NodeProcess() = default;
  virtual int pid() const = 0;
  virtual bool frozen() const = 0;  // Stopped by a signal.
  // The node takes this up once its present region has been superseded.
  virtual void assign(const Assignment& assignment, const RegionPtr& region, const Buffer& snapshot) = 0;

  std::function<void(Snapshot)> on_snapshot;
  std::function<void(NodeExit)> on_exit;
};

// A client that feeds some logs with seeded noise, until destroyed.
class FeederProcess {
 public:
  virtual ~FeederProcess() = default;
  virtual bool crashed() const = 0;
};

class Host {
 public:
  virtual ~Host() = default;

  // These throw Failure if the machine lacks the memory or the descriptors.
  // `crowded` if nodes will take turns on its cores, for which it is worth some time to make the memory faster.
  virtual RegionPtr make_region(std::size_t bytes, bool crowded) = 0;
  virtual std::shared_ptr<SharedMemory> make_control_block(std::size_t bytes) = 0;
  virtual std::unique_ptr<NodeProcess> start_node(const NodeSetup& setup,
                                                  const std::shared_ptr<SharedMemory>& control) = 0;
  virtual std::unique_ptr<FeederProcess> start_feeder(RunId run, const std::vector<LogId>& feeds) = 0;
  virtual void start_relay(RelayJob job) = 0;

  Task on_agent_bell;
};

}  // namespace tidelock
