// What every client needs to reach a cluster, and blocking ways to use it.
#pragma once

#include "client/control_call.hpp"
#include "cluster/map_store.hpp"
#include "cluster/store_bypass.hpp"
#include "linux/cluster/cluster_location.hpp"
#include "linux/cluster/copy_check.hpp"
#include "linux/etcd/signed_store.hpp"
#include "linux/network/tcp_network.hpp"
#include "linux/os/event_loop.hpp"

namespace tidelock {

class ClientSession {
 public:
  static constexpr Duration kPatience = 30s;

  // On a loop of its own, unless it is to share one.
  explicit ClientSession(const ClusterAccess& access, EventLoop* shared_loop = nullptr);

  EventLoop& loop() { return loop_; }
  ClusterView& view() { return view_; }
  Store& store() { return store_; }
  ClientSession& of_host();  // The chosen run must be a guest.

  // Runs the loop until `done`, which is asked every few milliseconds. False if the time ran out.
  bool run_until(const std::function<bool()>& done, Duration timeout = kNever);
  void run_for(Duration duration);

  // All of these throw Failure, with one line that says what they waited for.
  void await_store(Duration timeout);
  // The cluster in a folder ends with the command that started it, and nobody will start it again.
  void check_folder_is_served() const;
  // Before anything is changed. A copy of etcd names the original's machines, but no coordinator writes to it.
  // One that is alone writes only when asked. It is, while `may_ask`.
  void await_pulse(
      Duration timeout = kNever, const std::function<bool()>& may_ask = [] { return true; });
  // Until the chosen run has its logs.
  void await_observation();
  // The same, for a client that supplies a feed: as its source, if an agent started it as that, or else as a sender
  // that draws its head. A source need not name its own feed.
  LogId await_feed(const std::string& node);
  Graph graph(Duration timeout = kPatience);  // Of that run.

  // About the chosen run, unless the request names one. A refusal is BadInput.
  Status ask(Request request, Duration timeout = kPatience);
  // The chosen run's status, and never the blank one of a cluster that is out of service.
  Status run_status();
  // Of the run of that name, if etcd has one that was given to `submit` or `run`. It needs no agent, so etcd may be
  // old.
  std::optional<RunOptions> options_in_etcd(const std::string& name, Duration timeout);
  // The same, once the agents have found etcd current.
  std::optional<RunOptions> options_of(const std::string& name, Duration timeout);
  // Delivers the graph to the cluster, and returns once the plan has it. The run is then the chosen one. Without a
  // name, it has the graph's.
  Status submit(const Graph& graph, const std::string& name, const RunOptions& options, Duration timeout);
  // The two halves of that.
  Request prepare(const Graph& graph, const std::string& name, const RunOptions& options, Duration timeout);
  Status submit(const Graph& graph, const Request& request, Duration timeout);
  // For a cluster none of whose agents is running. If the request resumes or stops a run, it goes straight into the
  // plan, or the agents would go on under the old options until they heard it. A refusal is BadInput.
  void apply_before_agents(
      const Request& request, const Task& on_accepted = [] {});
  // Waits for so many agents, and rebuilds etcd from their disks if it needs that. Says whether it did.
  bool recover(std::uint32_t machines, Duration timeout);
  // The cluster's map, as etcd has it now.
  StoredMap load_map(Duration timeout = kPatience);

 private:
  bool may_be_a_copy() const;
  Status call(const Request& request, Duration timeout);
  Answer await_answer(const Request& request, Duration timeout);
  bool is_from_this_cluster(const Answer& answer);
  Graph fetch_graph(const BlobName& name, Duration timeout);
  bool resumes_across_releases(const Request& request, const Plan& plan);
  void refresh_view(Duration timeout);
  void check_version();
  BlobName upload(const Graph& graph, Duration timeout);
  RunId await_choice(Duration timeout, bool make_sure);

  std::optional<EventLoop> own_loop_;
  EventLoop& loop_;
  ClusterAccess access_;
  std::unique_ptr<ClientSession> host_;
  bool may_write_;
  std::string dir_;
  bool has_seen_pulse_ = false;
  TcpNetwork network_;
  SignedStore etcd_;
  StoreBypass store_;
  ClusterView view_;
  std::optional<CopyCheck> copy_check_;
  bool knows_coordinator_ = false;  // To be of this etcd.
  std::vector<ConnectionPtr> probes_;
  bool was_answered_ = false;                     // So its key and its version are the cluster's.
  std::map<std::string, Round> retentions_seen_;  // By options_of(), until that run is submitted.
};

}  // namespace tidelock
