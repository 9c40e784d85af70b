// The commands that people give. Any number may be under way at once, and each is repeated until it is done or refused.
#pragma once

#include "operators/amnesia.hpp"
#include "operators/ledger.hpp"

namespace tidelock::sim {

// The problem that two versions or namesakes of a run are kept. It lasts until one is deleted.
inline bool is_disagreement(const std::string& problem) { return problem.starts_with("the disks disagree"); }

class Operator {
 public:
  Operator(SimCluster& cluster, Ledger& ledger, Outages& outages, Amnesia& amnesia, std::vector<Computer*> computers,
           Tally& tally);

  // Each gives what it did, or nothing if it could not.
  std::string submit_new();
  std::string resume();
  std::string stop();
  std::string remove();
  std::string ask_status();
  std::string recover();
  // Drains a machine, and wipes it once status allows that. One that is `off` loses its power first.
  std::string drain(bool off = false);
  // Wipes one without warning, once status shows no problem.
  std::string replace_disk();

  void submit(const std::string& name, std::shared_ptr<const Graph> graph, const RunOptions& options);
  void stop(Account& account);
  void forget(const std::string& machine);
  bool has_wiped(const std::string& machine) const { return wiped_.contains(machine); }
  bool has_wiped_any() const { return !wiped_.empty(); }
  // Whether a recovery has had cause to keep the run from going on.
  bool may_be_barred(const Account& account) const;
  bool has_orders_out() const { return orders_ > 0; }
  bool is_servicing() const { return servicing_; }
  // Whether a disk has been wiped without warning, and status has not been clean since.
  bool mending() const { return amnesia_.wiped_disk.has_value(); }
  std::vector<RunId> running() const;
  Account* any_run();  // That nobody has asked to delete, if there is one.

  // `sound` if the records lacked no order from the question to the answer.
  using Answered = std::function<void(const Answer&, bool sound)>;
  void ask(const Request& request, Answered done);

  Round stride = 0;  // Of the runs that it submits.

 private:
  void note_order(Account& account, Verb verb, Time asked_at, bool sound) const;
  RunOptions draw_options();
  void recover_when_suspended();
  void await_status(SimMachine& machine, std::function<bool(const Status&, const MachineStatus&)> wanted, Task then);
  void wipe(SimMachine& machine);
  void set_standing(SimMachine& machine, Standing standing, Task then);

  SimCluster& cluster_;
  World& world_;
  Random& random_;
  Ledger& ledger_;
  Outages& outages_;
  Amnesia& amnesia_;
  std::vector<Computer*> computers_;
  Tally& tally_;
  std::vector<std::shared_ptr<const Graph>> graphs_;
  std::set<std::string> wiped_;
  double chance_of_retention_;
  int orders_ = 0;
  int recoveries_ = 0;      // Under way.
  bool servicing_ = false;  // One machine at a time.
  bool is_off_ = false;     // That one has been switched off on purpose.
};

}  // namespace tidelock::sim
