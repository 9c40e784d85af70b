#include "coordinator/runs/needs.hpp"

#include "coordinator/runs/tombstones.hpp"

namespace tidelock {
namespace {

// Lists the needs of one open run.
class Lister {
 public:
  Lister(const Plan& plan, const ClusterRecord& cluster, const RunReports& reports, RunNeeds& list)
      : plan_(plan), cluster_(cluster), reports_(reports), list_(list) {
    unseen_ = machines([&](MachineId id) {
      return cluster.standing(id) != Standing::forgotten && (!reports.latest(id) || reports.latest(id)->loading);
    });
    for (MachineId id = 0; id < plan.machines.size(); ++id) {
      if (reports.is_leaving(id)) leaving_.push_back(id);
    }
  }

  void list_logs(const Progress& progress);
  void list_samples(const RunSteering& run);
  void list_kept_samples();
  void list_checkpoints(const RunSteering& run);
  void list_records(const RunSteering& run);
  void list_nodes();
  void list_plan();
  void list_tombstone();

 private:
  MachineSet machines(const auto& is_so) const { return MachineSet::where(plan_.machines.size(), is_so); }
  bool stays_with_plan(MachineId id, Sequence version) const {
    return (reports_.takes_work(id) || cluster_.standing(id) == Standing::in_service) &&
           reports_.has_saved(id, version);
  }

  bool may_have_lost_rounds(MachineId id, const LogLayout& layout, const Holding* holding) const {
    if (!plan_.machines[id].up) return !layout.lost.empty();
    const auto is_kept = [&](const EpochCopy& copy) { return copy.has_remains && layout.find_segment(copy.epoch); };
    if (holding != nullptr && std::ranges::any_of(holding->copies, is_kept)) return true;
    const Segment tail = layout.tail.as_segment();
    return layout.lost.overlaps(tail.rounds) && tail.is_held_by(id);
  }

  void need(Need::Kind kind, Whereabouts seen, std::string name = {}) {
    if (!seen.enough) seen.holders.add(unseen_);
    const Finding finding = seen.enough ? Finding::met : unseen_.empty() ? Finding::lacking : Finding::unknown;
    list_.needs.push_back({kind, finding, std::move(seen.holders), std::move(name)});
  }
  void prefer(Need::Kind kind, Whereabouts seen) {
    list_.needs.push_back({kind, seen.enough ? Finding::met : Finding::lacking, std::move(seen.holders), {}, true});
  }

  const Plan& plan_;
  const ClusterRecord& cluster_;
  const RunReports& reports_;
  RunNeeds& list_;
  MachineSet unseen_;  // Their disks may have anything.
  std::vector<MachineId> leaving_;
};

void Lister::list_logs(const Progress& progress) {
  for (LogId log = 0; log < plan_.logs.size(); ++log) {
    const LogLayout& layout = plan_.logs[log];
    Whereabouts seen{is_complete(layout, list_.logs.emplace_back(count_log(plan_, reports_, progress, log)))};
    for (const Holder& holder : layout.tail.as_segment().holders) seen.holders.add(holder.machine);
    for (const Segment& segment : layout.sealed) {
      for (const Holder& holder : segment.holders) seen.holders.add(holder.machine);
    }
    // A former holder is listed again if its copy turns out to be needed, as it may until the others have been read.
    MachineSet for_good;
    for (const MachineId id : leaving_) {
      const Holding* holding = reports_.lenient().holding(id, log);
      const auto is_of_use = [&](const EpochCopy& copy) {
        return layout.find_segment(copy.epoch) != nullptr && !copy.rounds.empty();
      };
      if (holding != nullptr && std::ranges::any_of(holding->copies, is_of_use)) seen.holders.add(id);
      if (may_have_lost_rounds(id, layout, holding)) for_good.add(id);
    }
    need(Need::Kind::log, std::move(seen), layout.title());
    list_.needs.back().may_have_lost_rounds = std::move(for_good);
  }
}

// Samples are on their way to the log all the time. They lack it only once they have waited, or if nothing will log
// them.
void Lister::list_samples(const RunSteering& run) {
  for (const auto& [feed, list] : plan_.listed) {
    const bool is_late = !is_logging(plan_.state) || run.listeners().waited(feed) > Listeners::kPatience;
    Need need{Need::Kind::samples, Finding::met, {}, plan_.logs[feed].title()};
    for (const auto& [id, listing] : list) {
      const ReceiverReport* report = reports_.receiver(id, feed);
      const bool has_some = report != nullptr && report->unlogged.first < plan_.options.rounds &&
                            has_unlogged_rounds(*report, run.progress().committed(feed));
      if (has_some || listing == Listing::listening || report == nullptr || report->reception != Reception::closed)
        need.relies_on.add(id);
      if (has_some && is_late) need.finding = Finding::lacking;
    }
    list_.needs.push_back(std::move(need));
  }
}

// A machine is unlisted once the log has passed its samples, and only then finds out which of them the log lacks.
void Lister::list_kept_samples() {
  if (plan_.options.sources.empty()) return;
  std::map<LogId, Need> kept;
  for (MachineId id = 0; id < plan_.machines.size(); ++id) {
    if (reports_.latest(id) == nullptr) continue;
    for (const ReceiverReport& report : reports_.latest(id)->receivers) {
      const bool is_comparing = report.unlogged_bytes == 0 && !plan_.listing(report.feed, id);
      if (report.kept_bytes == 0 && !is_comparing) continue;
      kept[report.feed].relies_on.add(id);
      if (report.kept_bytes > 0) kept[report.feed].may_have_lost_rounds.add(id);
    }
  }
  for (auto& [feed, need] : kept) {
    need.kind = Need::Kind::kept_samples;
    need.finding = Finding::met;
    need.name = plan_.logs[feed].title();
    list_.needs.push_back(std::move(need));
  }
}

void Lister::list_checkpoints(const RunSteering& run) {
  const CutKeeper& cuts = run.cuts();
  const bool is_rerun = plan_.options.rerun.has_value();  // It can start again from its source.
  const LateStart late = plan_.options.late_start();
  std::vector<bool> is_trimmed(cuts.shape().parts);
  for (LogId log = 0; log < plan_.logs.size(); ++log) {
    const LogLayout& layout = plan_.logs[log];
    const Round first = layout.is_feed ? late.cut : late.from;
    if (layout.trimmed > first && !is_rerun) is_trimmed[cuts.shape().part[run.graph().log(log).node]] = true;
  }
  const bool must_start = is_rerun ? plan_.halted && !plan_.ended() : plan_.halted || plan_.ended();
  const std::ptrdiff_t enough = copies_wanted(plan_, reports_);
  // Its input has gone on without it: a host's, or that of a run which went on logging after it had failed.
  const bool has_been_left_behind =
      plan_.options.guest ? plan_.ended()
                          : plan_.failed() && !why_it_cannot_resume(plan_, run.graph(), run.progress(), cuts).empty();
  Whereabouts start;
  Whereabouts needed;
  for (PartId part = 0; part < cuts.shape().parts; ++part) {
    if (has_been_left_behind && !cuts.usable(part)) continue;
    const bool is_stuck = must_start && !cuts.usable(part);
    Whereabouts& lack = is_stuck ? start : needed;
    if (is_stuck || (is_trimmed[part] && cuts.safe(part) == 0)) {
      lack.enough = false;
      // Snapshots that make no checkpoint by themselves may, together with those of a machine that is away.
      if (!unseen_.empty()) lack.holders.add(cuts.holders(part));
    }
    for (const Round cut : plan_.is_audit() ? std::vector<Round>{} : cuts.cuts_to_resume_from(part)) {
      const Whereabouts seen = cuts.whereabouts(part, cut, enough);
      is_trimmed[part] ? lack.add(seen) : prefer(Need::Kind::checkpoint, seen);
    }
  }
  need(Need::Kind::start, std::move(start));
  need(Need::Kind::checkpoint, std::move(needed));
}

void Lister::list_records(const RunSteering& run) {
  const StretchKeeper& records = run.stretches();
  for (const auto& [name, pin] : plan_.pins) {
    if (!pin.cut) continue;
    const StretchId first = *pin.cut / plan_.stride;
    RoundSet start;
    if (pin.cut != plan_.blank_cut() && pin.cut != last_of(plan_.first_cuts())) start.add({first, first + 1});
    need(Need::Kind::pin_checkpoint, records.whereabouts(start), name);
    // Those that are gone cannot be mended, and an audit names the rounds that it could not compare.
    need(Need::Kind::pin_records, records.whereabouts(pin.unrecorded.missing(run.stretches_within(pin, plan_))), name);
  }
  Whereabouts all = records.whereabouts(plan_.stretches_wanted());
  all.enough = records.safe().covers(records.complete());
  // One that is up will soon say what it has.
  all.holders.add(machines([&](MachineId id) { return plan_.machines[id].up && reports_.latest(id) == nullptr; }));
  prefer(Need::Kind::records, std::move(all));
}

void Lister::list_nodes() {
  if (!plan_.computes()) return;
  Whereabouts nodes;
  bool is_restoring = false;
  for (const MachineId id : plan_.placement) {
    nodes.holders.add(id);
    is_restoring |= reports_.latest(id) == nullptr || reports_.latest(id)->started != plan_.generation;
  }
  prefer(Need::Kind::nodes, std::move(nodes));
  // They may be fetching their snapshots from the memory of any machine.
  if (is_restoring)
    prefer(Need::Kind::start, {false, machines([&](MachineId id) { return reports_.latest(id) != nullptr; })});
}

// Nearly every machine has it. To rely on few, the run takes those that it relies on anyway.
void Lister::list_plan() {
  const MachineSet others = list_.holders();
  Whereabouts seen;
  int copies = 0;
  for (const bool among_others : {true, false}) {
    for (MachineId id = 0; id < plan_.machines.size() && copies < 2; ++id) {
      if (others.contains(id) == among_others && stays_with_plan(id, 1)) seen.holders.add(id), ++copies;
    }
  }
  if (copies < 2) seen = {false, machines([&](MachineId id) { return reports_.has_saved(id, 1); })};
  need(Need::Kind::plan, std::move(seen));
}

void Lister::list_tombstone() {
  int copies = 0;
  const MachineSet holders =
      machines([&](MachineId id) { return stays_with_plan(id, plan_.version.sequence) && ++copies > 0; });
  need(Need::Kind::tombstone, {copies >= 2, holders});  // No machine reports on a deleted run, so all are unseen.
}

}  // namespace

MachineSet RunNeeds::holders() const {
  MachineSet machines;
  for (const Need& need : needs) machines.add(need.relies_on);
  return machines;
}

RunNeeds needs_of(const Plan& plan, const ClusterRecord& cluster, const RunReports& reports, const OpenRun* run) {
  RunNeeds list{plan.run, plan.name};
  Lister lister(plan, cluster, reports, list);
  const RunSteering* steering = run == nullptr ? nullptr : run->steering();
  if (plan.state == RunState::deleted) {
    lister.list_tombstone();
  } else if (!plan.has_started()) {
    lister.list_plan();
  } else if (steering == nullptr) {
    list.needs.push_back({Need::Kind::whole_run, Finding::unknown, MachineSet::all(plan.machines.size())});
  } else {
    list.is_counted = true;
    lister.list_logs(steering->progress());
    lister.list_samples(*steering);
    lister.list_checkpoints(*steering);
    lister.list_records(*steering);
    lister.list_nodes();
    lister.list_plan();
    lister.list_kept_samples();
  }
  return list;
}

RunNeeds needs_of(const IndexEntry& entry, const ClusterRecord& cluster, bool is_out_of_date) {
  const bool is_deleted = entry.state == RunState::deleted;
  Need need{is_deleted ? Need::Kind::tombstone : Need::Kind::whole_run};
  if (is_deleted ? !is_tombstone_safe(entry, cluster) : is_out_of_date) {
    need.relies_on = MachineSet::all(cluster.machines.size());
  } else {
    need.finding = is_deleted || entry.sound ? Finding::met : Finding::lacking;
    if (!is_deleted) need.relies_on = entry.holders;  // A tombstone is safe without any machine that is drained.
  }
  return {entry.run, entry.name, {std::move(need)}};
}

std::optional<Reliance> first_reliance_on(MachineId machine, const std::vector<RunNeeds>& runs) {
  for (const bool is_kept : {false, true}) {
    for (const RunNeeds& run : runs) {
      for (const Need& need : run.needs) {
        if (need.relies_on.contains(machine) && (need.kind == Need::Kind::kept_samples) == is_kept)
          return Reliance{run, need};
      }
    }
  }
  return std::nullopt;
}

}  // namespace tidelock
