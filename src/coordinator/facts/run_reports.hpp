// What the machines say of one run, and how they stand, as of the failure detector's last update.
#pragma once

#include "cluster/directive.hpp"
#include "coordinator/health/failure_detector.hpp"
#include "core/machine_set.hpp"

namespace tidelock {

class RunReports {
 public:
  RunReports(const FailureDetector& detector, const ClusterRecord& cluster, RunId run)
      : detector_(detector), cluster_(cluster), run_(run) {}

  RunReports of(RunId run) const { return {detector_, cluster_, run}; }
  const ClusterRecord& cluster() const { return cluster_; }
  std::size_t alive() const { return detector_.alive(); }
  std::size_t workers() const { return detector_.workers(); }
  const Racks& racks() const { return detector_.racks(); }
  const Seats& seats() const { return detector_.seats(); }
  const Seats& roomy_seats() const { return roomy_seats_ ? *roomy_seats_ : detector_.roomy_seats(); }
  bool takes_work(MachineId id) const { return detector_.takes_work(id); }
  bool is_leaving(MachineId id) const { return detector_.is_leaving(id); }
  // Drained or forgotten, and so not expected to hold anything, whether or not it is up.
  bool is_retired(MachineId id) const {
    return is_leaving(id) || (!takes_work(id) && cluster_.standing(id) != Standing::in_service);
  }
  bool calling_roll() const { return detector_.calling_roll(); }
  bool short_of_disk(MachineId id) const { return detector_.short_of_disk(id) || kept_for_others_.contains(id); }
  // The same, for a run to which those disks are as good as full, and which must leave so much on each machine.
  RunReports with_room(MachineSet kept_for_others, std::span<const RoomToLeave> to_leave) const {
    RunReports reports = *this;
    reports.kept_for_others_ = std::move(kept_for_others);
    reports.to_leave_ = to_leave;
    if (!reports.kept_for_others_.empty())
      reports.roomy_seats_ = Seats(racks(), [&](MachineId id) { return takes_work(id) && !reports.short_of_disk(id); });
    return reports;
  }
  bool has_room_to_repair(MachineId id, std::uint64_t bytes) const {
    return free_bytes(id).value_or(0) >= bytes + (id < to_leave_.size() ? to_leave_[id].by_repairs : 0);
  }
  // A machine with a slow disk follows no log, and if that is not enough, it leads none either. Nor does one that has
  // been relieved of everything.
  bool is_too_slow_to_follow(MachineId id) const {
    return cluster_.stragglers.contains(id) && cluster_.stragglers.at(id).follows_no_log();
  }
  bool is_too_slow_to_lead(MachineId id) const {
    return cluster_.stragglers.contains(id) && cluster_.stragglers.at(id).leads_no_log();
  }
  Speed speed(MachineId id) const { return detector_.speed(id); }
  Measured measured(MachineId id) const { return detector_.is_alive(id) ? detector_.latest(id)->measured : Measured{}; }
  // Whether the first sends clearly less in a second than the second can.
  bool is_slower(MachineId one, MachineId other) const { return 1.15 * speed(one).wire.out < speed(other).wire.out; }
  bool awaits_speed_trials() const {
    for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
      if (takes_work(id) && detector_.latest(id) != nullptr && detector_.latest(id)->measured.awaits_trial) return true;
    }
    return false;
  }
  bool is_late(MachineId id) const { return detector_.is_late(id); }
  bool is_missed(MachineId id) const { return detector_.is_missed(id); }
  bool is_doubted(MachineId id) const { return detector_.is_doubted(id); }
  Duration longest_stall(MachineId id) const {  // Of its disk just now, or of its agent lately.
    const Report* report = detector_.latest(id);
    return report != nullptr ? std::max<Duration>(report->disk_wait(), report->stall_ms * 1ms) : 0s;
  }
  bool is_slow_to_receive(MachineId member, MachineId head) const {
    return detector_.is_alive(head) && std::ranges::count(detector_.latest(head)->slow_members, member) > 0;
  }
  bool can_write(MachineId id) const;  // It is up, and its disk has room and answers.
  std::optional<std::uint64_t> free_bytes(MachineId id) const {
    return detector_.latest(id) != nullptr ? std::optional(detector_.latest(id)->free_bytes) : std::nullopt;
  }
  std::size_t in_service() const { return cluster_.in_service(); }
  int percent_kept(MachineId id) const { return cluster_.percent_kept(id); }
  bool is_calm() const { return detector_.is_calm(); }
  bool settled(MachineId id) const { return detector_.settled(id); }

  // Null unless the machine is up and has looked at its share of the run.
  const RunReport* latest(MachineId id) const { return share_in(detector_.latest(id)); }
  // Also null if it has not yet seen the present plan, and so may be about to act on it.
  const RunReport* current(MachineId id) const {
    if (lenient_) return latest(id);
    const RunReport* report = share_in(detector_.current(id));
    return report != nullptr && report->is_behind ? nullptr : report;
  }
  // Whether every machine that is up has given such a report.
  bool all_in() const { return all(&RunReports::latest); }
  bool all_current() const { return all(&RunReports::current); }

  bool all_plans_taken_in() const;  // From the disks of all the machines that are up.
  // Whether no disk that could have something of the run is away.
  bool none_missing() const;

  // What packing has saved of that log there. It is not free for others, since the next samples may not shrink.
  std::uint64_t saved_bytes(MachineId id, LogId log) const {
    const Holding* held = latest(id) == nullptr ? nullptr : latest(id)->holding(log);
    return held == nullptr ? 0 : held->saved_bytes;
  }

  // Both from its current report, and null if that has none.
  const Holding* holding(MachineId id, LogId log) const {
    return current(id) == nullptr ? nullptr : current(id)->holding(log);
  }
  const RoundSet* copy_on(const Holder& holder, LogId log, Epoch epoch) const {
    const Holding* held = holding(holder.machine, log);
    return held == nullptr ? nullptr : held->copy_of(epoch, holder.shard);
  }
  const SourceReport* source(MachineId id, LogId feed) const {
    return latest(id) == nullptr ? nullptr : latest(id)->source(feed);
  }
  const ReceiverReport* receiver(MachineId id, LogId feed) const {
    if (latest(id) == nullptr) return nullptr;
    const auto found = std::ranges::find(latest(id)->receivers, feed, &ReceiverReport::feed);
    return found != latest(id)->receivers.end() ? &*found : nullptr;
  }
  RunReports of_run(RunId other) const { return {detector_, cluster_, other}; }
  // The same reports, but all count as current. That is good enough for status, which then does not flicker.
  RunReports lenient() const {
    RunReports reports = *this;
    reports.lenient_ = true;
    return reports;
  }

  // How many disks have this version of the plan or a later one, and how many more may soon.
  struct Saves {
    std::size_t done = 0;
    std::size_t awaited = 0;
    bool enough() const { return done > 0 && awaited == 0; }
  };
  Saves saves(Sequence version) const;
  bool has_saved(MachineId id, Sequence version) const;

  std::vector<MachineId> unheard() const;  // By the last recovery, and not forgotten.
  bool may_hide_epochs() const;
  // Those, if they could have gone on from this tail without the others' knowledge.
  std::vector<MachineId> may_hide_end_of(const Tail& tail) const;

 private:
  const RunReport* share_in(const Report* report) const { return report == nullptr ? nullptr : report->share_of(run_); }
  bool all(const RunReport* (RunReports::*report)(MachineId) const) const;

  const FailureDetector& detector_;
  const ClusterRecord& cluster_;
  RunId run_;
  MachineSet kept_for_others_;
  std::optional<Seats> roomy_seats_;  // Without those.
  std::span<const RoomToLeave> to_leave_;
  bool lenient_ = false;
};

}  // namespace tidelock
