// The observatory's side: real clients that feed, read and watch, tell the referee what they are told, and are started
// again whenever they die or give up.
#pragma once

#include "client/read_client.hpp"
#include "hunt/referee.hpp"

namespace tidelock::sim {

class Clients {
 public:
  Clients(SimCluster& cluster, const Scenario& scenario, Referee& referee);

  std::vector<Computer*>& computers() { return computers_; }
  void on_new_plan();
  void kill_one();
  // It sends bytes of its own, from around the last acknowledged round, and is not started again.
  void start_rival();
  // It reads or follows any log for a while, feeds included.
  void start_reader();
  void request(const Request& request);  // As an operator would, giving up after a while.
  // Whether every feed has been acknowledged to its end, and every output followed to its end.
  bool finished() const;
  const Status& status() const { return status_; }  // The latest that any coordinator gave.

  // Reads what is saved now, and runs the world until that ends. Gives the round at which it did, and any complaint.
  std::pair<Round, std::string> read_back(LogId log, Round from);

 private:
  // The client that looks after one log.
  struct Post {
    Process* process = nullptr;
    Round position = 0;
    Round heard = 0;               // The furthest acknowledgement. A refusal can send the position back behind it.
    bool has_met_failure = false;  // Of the graph, with which a follower ends.
    bool finished = false;
  };

  Process& start(const std::string& name, std::function<void(Process&, ClusterView&)> main);
  void keep_posts_manned();
  void feed(Process& process, ClusterView& view, LogId log, Round first, std::uint32_t rival);
  void follow(LogId log);
  void read(ReadClient& client, LogId log, Round& position, const Task& on_end);
  void watch(Process& process, ClusterView& view);

  SimCluster& cluster_;
  const Scenario& scenario_;
  Referee& referee_;
  Random& random_;
  std::vector<Computer*> computers_;
  std::vector<Post> posts_;
  std::uint32_t rivals_ = 0;
  Status status_;
};

}  // namespace tidelock::sim
