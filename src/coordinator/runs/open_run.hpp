// All that the coordinator keeps in mind about one run that is open and in force. None of it has to last.
#pragma once

#include "cluster/directive.hpp"
#include "coordinator/facts/count_keepers.hpp"
#include "coordinator/facts/stored_counts.hpp"
#include "coordinator/feeds/feed_lags.hpp"
#include "coordinator/feeds/silences.hpp"
#include "coordinator/runs/feed_limits.hpp"
#include "coordinator/runs/rerun_pace.hpp"
#include "coordinator/runs/run_steering.hpp"
#include "coordinator/runs/schedule.hpp"
#include "coordinator/runs/standstills.hpp"

namespace tidelock {

class OpenRun {
 public:
  static constexpr Duration kWarmUp = 3s;  // By then, a machine that has not read its disk is news.

  OpenRun(Loop& loop, Store& store, const Plan& plan);

  // Throws Malformed. Steering indexes by the numbers in a report, so one that cannot be checked yet is dropped.
  void hear(Report& report, const Graph* graph);
  // Before any run is steered. False if it has a claim that cannot be told yet, and is worth waiting for.
  bool claim_room(const Plan& plan, const RunReports& reports);
  // Changes `next`, in which the failure detector has just updated `plan`. `graph` is null until it has been loaded.
  void steer(const Plan& plan, Plan& next, std::shared_ptr<const Graph> graph, const RunReports& reports,
             bool calling_roll, const Ties& ties, const ClaimsAround& claims);
  // For a re-run. `excess` is the worst lateness among the live runs, if there are any.
  void set_pace(const Plan& plan, std::optional<Duration> excess);
  Duration excess_lateness() const { return lateness_.excess(); }
  void renew_lease(const std::string& pin) { leased_at_[pin] = loop_.now(); }
  // Gives the pins whose leases have run out.
  std::vector<std::string> lapsed_pins(const Plan& plan);
  RunDirective directive_for(MachineId machine, const Plan& plan, const RunReports& reports, const Ties& ties) const;
  // `done` runs once the keepers have the counts that status gives now, and etcd if it is there. They are `outdated` if
  // that had more. `map_read_at` is when etcd was last asked for the map, and still had this coordinator's.
  void save_progress(const Plan& plan, bool with_peaks, bool has_store, Time map_read_at,
                     const std::function<void(bool outdated)>& done);
  CountKeepers& keepers() { return keepers_; }

  // Null until the graph and the last coordinator's counts have been loaded.
  RunSteering* steering() const { return steering_.get(); }
  Sequence fenced_at() const { return fenced_at_; }
  Duration age() const { return loop_.now() - opened_at_; }
  const Schedule& schedule() const { return schedule_; }
  Duration schedule_age() const { return schedule_.age().value_or(0ns); }
  Duration feed_lag() const { return feed_lags_.longest(); }
  const Silences& silences() const { return silences_; }
  const Standstills& standstills() const { return standstills_; }
  bool disks_have_followed() const { return !trimmed_.empty(); }
  // How far the disks know the log to be trimmed.
  Round trimmed(const Plan& plan, LogId log) const {
    return log < trimmed_.size() ? trimmed_[log] : plan.logs[log].trimmed;
  }

  const FeedLimits& limits() const { return feed_limits_; }
  const RoomClaims& claims() const { return claims_; }
  bool lacks_room_to_repair(MachineId id) const { return unfit_repairs_.contains(id); }

 private:
  bool has_counts() const { return steering_ && steering_->progress().run != 0; }
  bool may_be_deposed(const Progress& given, Time map_read_at);
  void share_room(const Plan& plan, const RunReports& reports, const ClaimsAround& claims);

  Loop& loop_;
  RunId run_;
  Sequence fenced_at_;
  Time opened_at_;
  StoredCounts<Progress> note_;
  StoredCounts<LinkCounts> peaks_note_;
  std::vector<Epoch> later_epochs_;  // By log, as `note_` had them when they were last found ahead of the plan's,
  Time later_epochs_at_{};           // and since when.
  CountKeepers keepers_;
  LinkCounts::Heard links_heard_;  // Since the last step. The machine's next report may be without them.
  Schedule schedule_;
  FeedLags feed_lags_;
  Silences silences_;
  Standstills standstills_;
  Lateness lateness_;
  RerunPace pace_;
  std::map<std::string, Time> leased_at_;  // By pin.
  std::unique_ptr<RunSteering> steering_;
  std::vector<Round> trimmed_;  // By log.
  CopiesByMachine read_backs_;
  CopiesByMachine unfit_repairs_;
  FeedLimits feed_limits_;
  std::map<MachineId, std::map<LogId, Round>> limits_by_head_;
  RoomClaims claims_;
  MachineSet tight_disks_;
  std::vector<RoomToLeave> room_to_leave_;  // By machine.
};

using OpenRuns = std::map<RunId, OpenRun>;

}  // namespace tidelock
