// A client's copy of the cluster's record and of one run's plan. They come from etcd, and are refreshed quickly only
// while the client is held up, so a thousand clients that are getting on well cost etcd next to nothing.
// While etcd does not answer, the coordinator is asked, since the machines may have acted on a later plan.
#pragma once

#include <set>

#include "cluster/index_entry.hpp"
#include "cluster/plan_loader.hpp"
#include "log/fetcher.hpp"

namespace tidelock {

class ControlCall;

// With neither, the run that was submitted last, or else the first that is. It is chosen once.
struct RunChoice {
  std::string name;
  RunId run = 0;
};

class ClusterView {
 public:
  ClusterView(Loop& loop, Network& network, Store& store, RunChoice choice = {});
  ~ClusterView();

  Loop& loop() const { return loop_; }
  Network& network() const { return network_; }
  Store& store() const { return store_; }
  LogAccess access() { return {loop_, network_, plan_, machine_, false, &told_}; }
  void sit_on(MachineId machine) { machine_ = machine; }  // Its copies are then read first.

  // Who this client is to that feed's head.
  void send_as(LogId feed, Sender sender) { senders_[feed] = std::move(sender); }
  Sender sender_of(LogId feed) const { return senders_.contains(feed) ? senders_.at(feed) : Sender{}; }
  void note_writer(LogId feed) { written_.insert(feed); }

  // These agents may be another cluster's, so the plan shows them as down.
  void doubt(std::set<Incarnation> agents);

  bool store_answered() const { return store_answered_; }
  // All that follows has been looked up, for the cluster's record as it was last read.
  bool is_current() const { return current_; }
  const ClusterRecord& cluster() const { return cluster_; }
  const RunChoice& choice() const { return choice_; }  // Filled in as it becomes known.
  const Plan& plan() const { return plan_; }           // Empty until it has been read.
  // Throws Failure if the run has been deleted, etcd has lost its records, or it has gone on from another history.
  void check_run_exists() const;

  // Before any plan is in use.
  void choose(RunChoice choice);
  // Call while held up. If the run has been closed, this has it opened.
  void hurry();
  // Call while a new plan is due at any moment. Few clients do at once, so it asks more often in a large run.
  void rush();
  // Whether the record, and the plan if there is one, have been read since then. If not, it sees to that.
  bool read_since(Time time);
  // Call while a feed is idle that is to be written to.
  void wake_feed(LogId log);

 private:
  Duration resting_period() const;
  Duration hurried_period() const;
  void poll_after(Duration period);
  void poll();
  void locate();
  void look_up(const std::string& key, std::function<void(std::optional<IndexEntry>)> done);
  void load(const RecordHash& digest);
  void take(Plan plan);
  bool is_later(const Plan& plan) const;
  std::optional<bool> has_all_told(const Plan& plan);
  std::optional<bool> ends_reach_told(const Plan& plan);
  std::optional<bool> is_within(const std::map<LogId, Round>& told, const std::vector<Round>& ends, const Plan& plan);
  void adopt(Plan plan);
  void ask_for_plan();
  void finish(bool current);
  void ask_to_open(std::optional<LogId> feed);

  Loop& loop_;
  Network& network_;
  Store& store_;
  RunChoice choice_;
  MachineId machine_ = kNoMachine;
  std::map<LogId, Sender> senders_;
  std::set<LogId> written_;
  std::set<Incarnation> doubted_;
  ClusterRecord cluster_;
  Revision revision_ = kAbsent;
  std::optional<PlanLoader> loader_;
  RecordHash digest_;  // Of the plan.
  Plan plan_;
  std::map<LogId, Round> told_;  // By its readers and writers.
  std::map<LogId, Round> told_at_poll_;
  // Before etcd was last seen to have this plan. So none of it comes from an epoch that the plan does not name.
  std::map<LogId, Round> told_under_plan_;
  GraphCache graphs_;
  bool store_answered_ = false;
  bool current_ = false;
  bool is_plan_current_ = false;  // And it is the plan that that record names.
  bool deleted_ = false;
  bool is_overruled_ = false;  // The history that it has followed is no longer the run's.
  int misnumbered_ = 0;        // Reads in a row at which its records were from before the cluster's own was lost.
  std::optional<Time> stranded_since_;
  std::uint64_t polls_ = 0;
  bool polling_ = false;
  Time polled_at_{};
  Time read_at_ = -kNever;  // When the last poll began that etcd saw through.
  Time next_poll_{};
  std::unique_ptr<ControlCall> opening_;
  Time open_again_at_ = -kNever;
  bool store_is_silent_ = false;
  std::unique_ptr<ControlCall> asking_;
  Time ask_again_at_ = -kNever;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
