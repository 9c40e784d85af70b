// What operators have asked for and been told, for all runs. Each thing that is written to etcd is held against it.
#pragma once

#include "operators/account.hpp"
#include "operators/amnesia.hpp"

namespace tidelock::sim {

struct Submission {
  Request request;
  std::shared_ptr<const Graph> graph;
  Time answered_at = kNever;
  RunId run = 0;                  // That the answer named.
  bool has_met_recovery = false;  // One has been under way since it was first sent.
};

class Ledger {
 public:
  explicit Ledger(SimCluster& cluster) : cluster_(cluster) {}

  std::map<RunId, Account>& accounts() { return accounts_; }
  Submission& note(Submission submission);
  bool knows(RunId run) const { return submissions_.contains(run); }
  const Submission& submission(std::uint64_t id) const { return submissions_.at(id); }

  // The account of the run that it is a version of, if there is one.
  Account* origin_of(RunId fork);
  bool was_forked_over_a_trim(RunId fork) const { return forks_over_trims_.contains(fork); }
  // The machine that etcd has had it for, at any time.
  std::string owner_of(DiskId disk) const { return owners_.contains(disk) ? owners_.at(disk) : ""; }

  void judge_map(const Amnesia& amnesia);
  // `before` has the logs as they were known when the question was asked. It is empty if the answer may lack orders.
  void hear_status(const Status& status, const std::vector<Account::Log>& before);
  void check_copies(int copies, const char* check_name);
  // Whether a submission may have been carried out on it since then.
  bool may_have_resumed(const Account& account, Time since) const;

 private:
  void judge_fork(const Plan& fork, const Amnesia& amnesia);
  void judge_orders(const Plan& plan, const Account& account) const;
  void judge_trims(const Plan& plan, Account& account) const;

  SimCluster& cluster_;
  std::map<std::uint64_t, Submission> submissions_;
  std::map<RunId, Account> accounts_;  // Of every run that etcd has ever had.
  std::map<DiskId, std::string> owners_;
  std::set<RunId> forks_over_trims_;
};

}  // namespace tidelock::sim
