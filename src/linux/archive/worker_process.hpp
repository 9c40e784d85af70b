// Starts archive workers as child processes, for a command or for an agent. See archive/worker_messages.hpp.
#pragma once

#include <list>

#include "core/machine.hpp"
#include "core/sessions.hpp"
#include "linux/os/process.hpp"

namespace tidelock {

inline constexpr int kWorkerSocket = 3;

class WorkerProcesses {
 public:
  // `cluster_arguments` tell a worker how to reach the cluster.
  WorkerProcesses(EventLoop& loop, std::vector<std::string> cluster_arguments)
      : loop_(loop), cluster_arguments_(std::move(cluster_arguments)) {}
  ~WorkerProcesses();

  // Destroying the connection kills the worker. It must not outlive this. Throws Failure.
  ConnectionPtr start();
  // Starts one for a command on another machine, which must name this agent.
  void adopt(Incarnation self, ConnectionPtr caller);

 private:
  struct Session {
    ConnectionPtr connection;
    ConnectionPtr worker;
  };

  EventLoop& loop_;
  std::vector<std::string> cluster_arguments_;
  // Each stays until it has died. To wait for one that is stuck in a file system would freeze the agent.
  std::list<std::shared_ptr<Process>> processes_;
  Sessions<Session> sessions_;
};

}  // namespace tidelock
