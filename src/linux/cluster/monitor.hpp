// An agent's web page and metrics: `/`, `/status.json` and `/metrics`.
//
// It has its own thread, and does nothing until it is asked. Then it gets the status from the coordinator, as a client
// would, and all who ask within a short while share that answer. So watchers cost the agent and the coordinator a fixed
// amount, however many they are.
#pragma once

#include "linux/network/http_server.hpp"
#include "linux/network/tcp_network.hpp"
#include "watch/metrics.hpp"

namespace tidelock {

class Monitor {
 public:
  // What it needs from the agent.
  struct Glance {
    MachineFigures figures;
    Address coordinator;
    std::vector<Address> machines;
  };

  // `glance` runs on `agent_loop`, which must not run once this is gone.
  Monitor(Loop& agent_loop, const ClusterKey& key, Fd listening, bool loopback_only, std::function<Glance()> glance);
  ~Monitor() { loop_.stop(); }

 private:
  void handle(const HttpRequest& request, HttpServer::Reply reply);
  void when_fresh(Task task);
  void ask_coordinator();
  void finish_refresh(const Status* status);
  bool is_sibling(const std::string& origin) const;

  Loop& agent_loop_;
  bool loopback_only_;
  std::function<Glance()> take_glance_;
  EventLoop loop_;
  TcpNetwork network_;
  HttpServer server_;

  Glance glance_;
  ConnectionPtr connection_;
  std::vector<Task> waiting_;  // For the refresh that is under way.
  Lifetime refresh_;
  Time stale_at_{};
  Buffer metrics_;
  Buffer json_;  // Empty if the coordinator did not answer.
  std::jthread thread_;
};

}  // namespace tidelock
