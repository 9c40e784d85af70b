// What must be true of every run once the faults and the operators have stopped.
#pragma once

#include "operators/operator.hpp"
#include "operators/traffic.hpp"

namespace tidelock::sim {

class Reckoning {
 public:
  Reckoning(SimCluster& cluster, Ledger& ledger, Operator& person, Traffic& traffic, Tally& tally)
      : cluster_(cluster),
        world_(cluster.world()),
        ledger_(ledger),
        operator_(person),
        traffic_(traffic),
        tally_(tally) {}

  void run(const Amnesia& amnesia);

 private:
  // `obstacle` says why it is still waiting, or nothing.
  void await(const char* check_name, const std::function<std::string()>& obstacle);
  std::string problems_of_all_runs();
  void await_commands();
  std::string forget_wiped_disks();
  void delete_forks();
  bool may_have_rounds_of_its_own(const Status& fork, const Account& origin);
  void set_aside_unprovable_runs();
  void check_takes_no_input(Account& account);
  bool is_about_namesakes(const std::string& problem);
  bool needs_resuming() const;
  Status ask(const Request& request);
  std::optional<Status> status_unless_deleted(RunId run);
  std::string any_problem();
  std::string room_not_freed() const;
  void list_runs();
  void read_all();
  void resume_all();
  void kill_one_stage();
  void finish_all();
  void service_a_machine();

  SimCluster& cluster_;
  World& world_;
  Ledger& ledger_;
  Operator& operator_;
  Traffic& traffic_;
  Tally& tally_;
  std::vector<Account*> kept_;
  std::set<RunId> deleted_forks_;
};

}  // namespace tidelock::sim
