// The agent that, for now, decides for the cluster. It compares the map with what the agents report, writes the next
// map to etcd, and hands it round. It is on the path of no round, and any agent can take its place.
#pragma once

#include "cluster/run_graphs.hpp"
#include "coordinator/map_holder.hpp"
#include "coordinator/map_patches.hpp"
#include "coordinator/request_handler.hpp"
#include "core/sessions.hpp"

namespace tidelock {

class Coordinator {
 public:
  Coordinator(Loop& loop, Network& network, Store& store, MapHolder& holder, const RunGraphs& graphs,
              const LogTuning& tuning, Incarnation presumed_dead, std::function<bool()> holds_trims = {});
  ~Coordinator();

  void on_new_map();
  // As when etcd is full, and so still answers reads.
  bool cannot_write() const { return pulse_has_failed_; }
  // It has been without etcd for so long that any machine which reaches that could have taken over.
  bool is_overdue() const;

 private:
  // Those who ask the same get one answer.
  struct Question {
    RunId run = 0;
    bool lists = false;
    std::optional<std::string> links_of;
    bool with_telling_links = false;
    auto operator<=>(const Question&) const = default;
  };
  struct Session {
    ConnectionPtr connection;
    std::optional<Machine> machine;  // An agent's.
    bool owed_directive = false;
    std::optional<Time> stale_since;  // All its reports have been old when they came.
    Sequence map_sent = 0;
    std::optional<RequestHandler> request;  // A client's.
    Lifetime life;
  };

  const StoredMap& map() const { return holder_.map(); }
  void receive(Session& session, const Message& message);
  bool is_overtaken(const Request& request);
  Answer plan_for(const Request& request) const;
  void hear(Session& session, Report report);
  void call_back(const Machine& machine);
  void send_map(Session& session);
  void follow_runs();
  void step_soon();
  void step();
  void steer_runs(Proposal& next, const std::vector<MachineId>& lost);
  void pace_reruns();
  void direct_agents(const ClusterMap& seen);
  bool may_yet_be_written(const ClusterMap& next) const;
  bool has_next_reports(Duration age) const;
  void serve_clients(Proposal& next);
  void answer(const Question& question, const std::vector<Session*>& sessions);
  bool can_describe(RunId run, const ClusterMap& seen) const;
  void propose(Proposal next);
  bool has_store() const;
  void pulse();
  void refresh_map();
  void write_pulse(Task done);
  std::int64_t pulse_to_name() const;
  bool has_heard(const Machine& machine) const;

  Loop& loop_;
  Network& network_;
  Store& store_;
  MapHolder& holder_;
  const RunGraphs& graphs_;
  Incarnation self_;
  ClusterState state_;
  Sessions<Session> sessions_;
  std::map<std::uint64_t, std::uint32_t> resends_;   // By call, of the orders that had to be sent again.
  std::map<std::string, ConnectionPtr> calls_back_;  // By machine, for a moment after it has hung up.
  MapPatches patches_;
  Position expected_;  // The map that the index is known to go with.
  bool proposing_ = false;
  std::optional<Position> proposed_on_;  // The map that the last proposal followed from.
  bool step_due_ = false;
  int store_calls_ = 0;
  Time store_heard_at_;
  Time began_at_;
  Time refresh_at_{};
  Time rests_until_ = -kNever;
  bool has_recorded_roll_ = false;  // etcd shows as up only machines that it has heard. Its pulse is empty until then.
  std::int64_t last_pulse_ = 0;     // Its stamp.
  bool pulse_has_failed_ = false;
  bool store_has_failed_ = false;      // To answer its latest call.
  std::function<bool()> holds_trims_;  // Until it first says no.
  Ticker steps_;
  Ticker pulses_;
  Lifetime life_;
};

}  // namespace tidelock
