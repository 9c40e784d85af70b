// Takes a run from its submission to its end.
#pragma once

#include <set>
#include "clock/rest.hpp"

#include "coordinator/checkpoints/cut_keeper.hpp"
#include "coordinator/checkpoints/stretch_keeper.hpp"
#include "coordinator/checkpoints/trimmer.hpp"
#include "coordinator/facts/link_counts.hpp"
#include "coordinator/feeds/listeners.hpp"
#include "coordinator/feeds/senders.hpp"
#include "coordinator/logs/log_steering.hpp"
#include "coordinator/nodes/balancer.hpp"
#include "coordinator/nodes/recomputation.hpp"
#include "coordinator/nodes/restarts.hpp"
#include "coordinator/nodes/shortages.hpp"
#include "coordinator/nodes/suspects.hpp"
#include "coordinator/runs/schedule.hpp"
#include "graph/expiry.hpp"

namespace tidelock {

// How other runs bear on one.
struct Ties {
  RoundSet held;              // Its rounds that pins and re-runs need.
  bool closes_feeds = false;  // A disk has come back with more of them, or with a fork of a guest's host.
  bool closes_logs = false;   // For a pause.
  bool may_trim = true;
  bool is_heaviest = true;      // On the networks. Only that run is balanced, since the account knows no other.
  bool is_out_of_room = false;  // Its feeds are about to wait.
  std::string lack_of_room;     // Why it may not start yet.
  std::set<LogId> stale_feeds;  // A guest's former machine may be reading their present epochs.
  // While a feed's end rests on evidence: by feed, how far guests have read, and whether some have yet to be heard.
  std::map<LogId, Round> read_by_guests;
  bool awaits_guests = false;
  std::map<LogId, Round> needed_by_guests;  // By feed: from where on; see Trimmer.
  // For a re-run, once its lenders are being steered.
  const Plan* feeds = nullptr;
  const StretchKeeper* stretches = nullptr;
  const Plan* source = nullptr;
  const CutKeeper* cuts = nullptr;
  // Likewise for a guest. The first is also for its re-runs.
  const Plan* host = nullptr;
  const Progress* host_progress = nullptr;
  const Schedule* host_schedule = nullptr;
  Position next;  // Of the change that is being made.
};

class RunSteering {
 public:
  static constexpr Duration kWindUpPatience = 15s;
  // How long a failed run must be short of room before it gives up input. Machines that are away may bring room back.
  static constexpr Duration kRoomPatience = 10s;
  static constexpr Duration kRoomPatienceWithAbsentees = 10min;

  RunSteering(Loop& loop, std::shared_ptr<const Graph> graph, Progress progress, LinkCounts links);

  // Changes `plan`, which the failure detector has just updated.
  void steer(Plan& plan, const RunReports& reports, const LinkCounts::Heard& links, const Ties& ties,
             std::optional<Duration> schedule_age);
  // Spreads the graph afresh over the machines that take work, of which there must be one. It may have to be asked
  // again.
  void rebalance(std::uint64_t request, Plan& plan, const RunReports& reports);
  // A submission is about to replace the schedule. While this is asked, the outputs that rest on that are kept closed.
  // Says whether none needs it any more, in etcd's plan or in the next, or that has taken too long.
  bool wind_up_schedule(const Plan& plan, const Plan& next);
  // Somebody wants to append to it, which they may even if the run has ended.
  void open_feed(LogId log) { asked_at_[log] = loop_.now(); }
  void force_seal(LogId log, Epoch epoch) { forced_.emplace(log, epoch); }
  void learn(const Progress& shown) { progress_.learn(shown); }
  void learn(const LinkCounts& shown) { links_.raise_to(shown); }

  const Rest& rest() const { return rest_; }
  const Graph& graph() const { return *graph_; }
  const Progress& progress() const { return progress_; }
  const LinkCounts& links() const { return links_; }
  const CutKeeper& cuts() const { return cuts_; }
  const Listeners& listeners() const { return listeners_; }
  const std::string& lack_of_room() const { return lack_of_room_; }
  const Pace& pace() const { return pace_; }
  const Demand& demand() const { return demand_; }
  const std::vector<Accusation>& accusations() const { return accusations_; }
  const StretchKeeper& stretches() const { return stretches_; }
  const CopiesByMachine& pressing_repairs() const { return pressing_repairs_; }
  // Whether that output stays closed for the machines of its abandoned tails, and does not catch up with them.
  bool awaits_abandoned(const Plan& plan, LogId log) const {
    return (plan.logs[log].is_from_plugin && plan.logs[log].catching_up()) || past_forced_ends_.contains(log);
  }
  KeptCheckpoints kept(const Plan& plan) const;
  // Where a pin begins for which no record is seen: at the retained checkpoints before it, or at the record that
  // machines which are away may have. kForever if there are neither.
  Round fallback_for(Rounds span, const Plan& plan, bool none_missing) const;
  // Those after its checkpoint, as far as their records are due.
  RoundSet stretches_within(const Pin& pin, const Plan& plan) const;

 private:
  struct WindUp {
    Position schedule;  // The plan's `submitted_in`.
    Time since{};
    Time asked_at{};
  };

  void start(Plan& plan, const RunReports& reports);
  void heed_reports(Plan& plan, const RunReports& reports) const;
  void draw_feeds(Plan& plan, const RunReports& reports) const;
  void move_nodes(Plan& plan, std::span<const MachineId> placement) const;
  void watch_pace(const Plan& plan, const RunReports& reports, const Ties& ties);
  bool is_winding_up(const Plan& plan) const;
  bool is_wanted(const Plan& plan, const RunReports& reports, LogId log) const;
  void give_up_forced(LogLayout& layout, LogId log);
  Remedy remedy_for(const Plan& plan, const RunReports& reports, LogId log);
  bool finished(const Plan& plan);
  void note_flagged(Plan& plan);
  bool awaits_guests(const Plan& plan, const RunReports& reports, const Ties& ties);
  bool stays_out_of_room(const RunReports& reports) const;
  bool has_outlasted_its_graph(const Plan& plan) const;
  bool has_input(const Plan& plan, const Ties& ties) const;
  std::string why_it_has_no_start(const Plan& plan, const RunReports& reports, const Ties& ties) const;
  void fail_without_a_start(Plan& plan, const RunReports& reports, const Ties& ties);

  Loop& loop_;
  std::shared_ptr<const Graph> graph_;
  std::vector<bool> is_from_plugin_;  // By log.
  std::optional<Expiry> expiry_;
  Progress progress_;
  LinkCounts links_;
  CutKeeper cuts_;
  StretchKeeper stretches_;
  Recomputation recomputation_;
  Senders senders_;
  Shortages shortages_;
  std::set<std::pair<LogId, Epoch>> forced_;
  std::set<LogId> past_forced_ends_;  // Of a guest; see outputs_past_forced_ends().
  std::string lack_of_room_;
  CopiesByMachine pressing_repairs_;
  std::map<LogId, Time> closed_since_;
  Listeners listeners_;
  std::map<LogId, Time> asked_at_;
  std::optional<Time> awaits_guests_since_;
  Pace pace_{0};
  Restarts restarts_;
  Trimmer trimmer_;
  Demand demand_;
  ClockSettings rest_is_for_;
  Rest rest_{*graph_, cuts_.shape(), rest_is_for_};
  Balancer balancer_;
  Suspects suspects_;
  std::vector<Accusation> accusations_;
  std::map<LogId, FlagCount> flagged_in_plan_;
  Time note_flagged_at_ = -kNever;
  std::optional<WindUp> wind_up_;
  std::optional<Time> saved_at_;
  std::optional<Time> startless_since_;
  std::optional<Time> out_of_room_since_;
};

}  // namespace tidelock
