// An agent's web page and metrics: `/`, `/runs.json`, `/status.json`, `/status.json?run=NAME` and `/metrics`.
// The page asks for `/page.json`, which stays small however large the graph is.
//
// It has its own thread, and does nothing until it is asked. Then it gets the status of each run that is under way from
// the coordinator, as a client would, and all who ask within a short while share those answers. So watchers cost the
// agent and the coordinator a fixed amount, however many they are.
//
// A question about a run that has ended opens it. So one is put only for somebody who names that run, and seldom.
#pragma once

#include <list>
#include <set>

#include "linux/cluster/status_call.hpp"
#include "linux/network/http_server.hpp"
#include "linux/network/tcp_network.hpp"
#include "watch/metrics.hpp"

namespace tidelock {

class Monitor {
 public:
  // What it needs from the agent.
  struct Glance {
    MachineFigures figures;
    Machine coordinator;
    std::vector<Address> machines;
    std::set<RunId> open;
    std::vector<RunId> others_under_way;  // Besides the one that was submitted last.
  };
  static Glance glance_at(const ClusterMap& map, MachineFigures figures);

  // `glance` runs on `agent_loop`, which must not run once this is gone.
  Monitor(Loop& agent_loop, const ClusterKey& key, Fd listening, bool loopback_only, std::function<Glance()> glance);
  ~Monitor() { loop_.stop(); }

 private:
  enum class Links : std::uint8_t { own, telling, all };  // Each includes those before it.
  // A status, and its two forms, which are made when first asked for.
  struct Shown {
    Status status;
    Buffer whole;
    Buffer for_page;

    const Buffer& json(bool is_for_page);
  };
  using ReplyJson = std::function<void(Shown*)>;  // Null if the coordinator did not answer.
  struct EndedRun {
    std::optional<StatusCall> call;
    std::vector<ReplyJson> waiting;
    std::optional<Shown> shown;
    Time stale_at{};
  };

  void handle(const HttpRequest& request, HttpServer::Reply reply);
  void reply_with_json(const HttpRequest& request, const HttpServer::Reply& reply);
  void when_fresh(Links links, Task task);
  void ask_coordinator();
  void finish_refresh();
  void look_up_ended(RunId run, const ReplyJson& reply);
  bool is_sibling(const std::string& origin) const;

  Loop& agent_loop_;
  bool loopback_only_;
  std::function<Glance()> take_glance_;
  EventLoop loop_;
  TcpNetwork network_;
  HttpServer server_;

  // The refresh that is under way.
  std::vector<Task> waiting_;
  std::list<StatusCall> calls_;
  std::vector<std::optional<Status>> answers_;  // That of the run submitted last comes first.
  std::size_t unanswered_ = 0;
  Links links_ = Links::own;  // Or else the last one.
  Lifetime refresh_;

  // What the last one found.
  Glance glance_;
  Time stale_at_{};
  Buffer metrics_;
  std::vector<RunSummary> runs_;
  Buffer runs_json_;
  std::map<std::string, Shown> statuses_;  // By the run's name. The one submitted last also has no name.

  std::map<RunId, EndedRun> ended_;
  std::jthread thread_;
};

}  // namespace tidelock
