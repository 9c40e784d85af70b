// A machine's processes and shared memory, as an agent is handed them. No callback runs inside the call that caused it.
#pragma once

#include "checkpoint/snapshot.hpp"
#include "core/loop.hpp"
#include "core/source.hpp"
#include "core/streams.hpp"
#include "core/traffic.hpp"
#include "node/assignment.hpp"

namespace tidelock {

struct NodeExit {
  enum class Cause : std::uint8_t {
    killed,          // From outside.
    crashed,         // By the stage's own doing.
    nondeterminism,  // A replay went differently.
    shortage,        // Its machine lacked memory or descriptors.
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

struct SourceJob {
  std::string command;
  RunId run = 0;
  std::vector<std::string> feeds;  // That it supplies.
  std::string machine;
  std::uint64_t token = 0;  // See Sender.
  // Its agent's, through which it asks etcd if it has no way of its own.
  std::string address;
  std::uint64_t incarnation = 0;
};

// Destroying it kills the command, with all that it has started, and ends its callbacks.
class SourceProcess {
 public:
  virtual ~SourceProcess() = default;
  virtual int pid() const = 0;
  // Until the next call, `on_printed` gets what it prints, in pieces of at most this size.
  virtual void want(std::size_t bytes) = 0;
  virtual bool frozen() const = 0;
  // Such as "exited with code 2". Nothing until all that it printed has been taken.
  virtual std::optional<std::string> ending() const = 0;
  // By its own word, if it has just moved on. A recording may begin before round 0.
  virtual std::optional<std::int64_t> is_at() const { return {}; }
  virtual Time last_spoke_at() const = 0;
  virtual std::string last_message() const = 0;  // On standard error.

  std::function<void(Buffer)> on_printed;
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
  virtual std::unique_ptr<SourceProcess> start_source(const SourceJob& job) = 0;
  virtual Streams* streams() { return nullptr; }
  virtual bool can_start_a_process() { return true; }  // As of the last few seconds.
  virtual void start_relay(RelayJob job) = 0;
  // What the histories of one run's links may take, for all the agents of this computer together.
  virtual std::uint64_t history_budget_bytes() = 0;
  // Of the agent's and the relay's connections to other machines. Call it once in each period. While what
  // it sends is known to wait for this machine, the peers are not told that it is held up.
  virtual std::vector<Traffic> read_traffic(bool is_own_backlog) = 0;
  virtual CoreTimes core_times() = 0;

  Task on_agent_bell;
};

}  // namespace tidelock
