#include "coordinator/cluster_state.hpp"

#include <fmt/format.h>
#include "coordinator/logs/catch_up.hpp"
#include "coordinator/logs/evidence.hpp"
#include "coordinator/runs/guests.hpp"
#include "coordinator/runs/reruns.hpp"
#include "coordinator/status/describe.hpp"

namespace tidelock {
namespace {

void describe_machine(const ClusterMap& map, const FailureDetector& detector, MachineId id, Status& status) {
  MachineStatus& entry = status.machines.emplace_back(MachineStatus{map.machines[id]});
  const std::string& name = entry.machine.name;
  const auto problem = [&](std::string text) { status.problems.push_back(std::move(text)); };
  entry.machine.up = detector.is_alive(id);
  entry.standing = map.standing(id);
  entry.is_released = map.is_released(id);
  const Report* report = detector.last_words(name);
  if (report != nullptr) {
    std::tie(entry.pid, entry.free_bytes, entry.page) = std::tie(report->pid, report->free_bytes, report->page);
    if (entry.machine.up) entry.measured = report->measured;
    for (const auto& [run, share] : report->runs) entry.history_bytes += share.history_bytes;
  }
  if (!entry.machine.up && entry.standing == Standing::in_service) problem(fmt::format("machine {} is down", name));
  if (entry.machine.up && map.is_released(id) && detector.workers() < 2)
    problem(fmt::format("fewer than two machines take work; `tidelock drain {0} --undo` lets {0} help", name));
  const Exclusion exclusion = detector.roll().exclusion(id).value_or(Exclusion{});
  if (exclusion.other < map.machines.size()) {
    const Machine& other = map.machines[exclusion.other];
    problem(exclusion.cause == Exclusion::Cause::cut_off
                ? fmt::format("machine {} is set aside while it is cut off from {}", name, other.name)
                : fmt::format(
                      "machine {} is refused, since it has the address of {}, {}; give each its own with --advertise",
                      name, other.name, other.address));
  }
  if (std::ranges::count(detector.beyond(), id) > 0)
    problem(fmt::format("machine {} is set aside while it is cut off from others, which reach it through {}", name,
                        map.coordinator.name));
  if (map.stragglers.contains(id)) {
    entry.straggler = map.stragglers.at(id);
    problem(fmt::format("machine {} {}; it will be tried again", name, entry.straggler->describe()));
  }
  if (detector.short_of_disk(id)) problem(fmt::format("the disk of machine {} is full", name));
  if (!entry.machine.up && exclusion.cause != Exclusion::Cause::hung_disk) return;
  if (report->disk_wait() >= HungDisks::kLeastPatience) {
    problem(fmt::format("the disk of machine {} has not answered for {} s", name, report->disk_wait() / 1s));
  }
}

// Two of them may have a run, or rounds, that nobody else knows of. Only the disks that are here can be waited for.
Need unheard_disks(const ClusterMap& map, const FailureDetector& detector) {
  Need need{Need::Kind::unheard, Finding::met};
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    const Report* report = detector.latest(id);
    const bool is_unheard = map.unheard.contains(id);
    const bool is_being_heard =
        report != nullptr && (!map.has_admitted(report->machine) || !report->uncovered.empty() ||
                              (is_unheard && map.unheard.at(id) == report->machine.disk));
    if (is_being_heard) need.finding = Finding::unknown;
    if (is_being_heard || (is_unheard && (map.unheard.size() >= 2 || map.awaits_lone_disk()))) need.relies_on.add(id);
  }
  return need;
}

std::vector<RunSummary> list_runs(const ClusterState& state, const ClusterMap& map, bool all) {
  std::vector<RunSummary> runs;
  for (const IndexEntry& entry : state.index.undeleted(map)) {
    const Plan* plan = map.find(entry.run);
    if (plan == nullptr && !all) continue;
    const std::uint64_t bytes = plan == nullptr ? entry.bytes : bytes_of(*plan, state.find(entry.run));
    runs.push_back({entry.name, entry.run, entry.state, bytes, entry.submitted_at});
  }
  std::ranges::sort(runs, {}, &RunSummary::submitted_at);
  return runs;
}

}  // namespace

Ties ClusterState::ties_of(const Plan& plan, const ClusterMap& map) const {
  Ties ties{held_rounds(plan, map), recovery.holds_feeds_of(plan.run)};
  const auto in_force = [&](RunId run) {
    return map.find(run) != nullptr && map.is_in_force(*map.find(run)) ? map.find(run) : nullptr;
  };
  for (const auto& [run, other] : map.runs) {
    const OpenRun* guest = other.options.guest && other.options.guest->host == plan.run ? find(run) : nullptr;
    if (guest == nullptr) continue;
    add_input_needed(other, guest->steering(), plan, ties.needed_by_guests);
    if (std::ranges::any_of(plan.logs, std::bind_front(needs_evidence, std::cref(plan)))) {
      const RunReports reports(detector, map, run);
      ties.awaits_guests |= guest->steering() == nullptr || !all_evidence_is_in(other, reports);
      if (guest->steering() != nullptr) add_input_read(other, *guest->steering(), reports, plan, ties.read_by_guests);
    }
    if (guest->steering() == nullptr) continue;
    for (const LogId feed : feeds_read_out_of_sight(other, guest->steering()->graph(), plan, map))
      ties.stale_feeds.insert(feed);
  }
  if (const std::optional<Guest>& guest = plan.options.guest) {
    ties.host = in_force(guest->host);
    ties.closes_feeds |= awaits_fork_check(plan, map);
    ties.next = map.history.next();
    const OpenRun* host = find(guest->host);
    if (host != nullptr) ties.host_schedule = &host->schedule();
    if (host != nullptr && host->steering() != nullptr) ties.host_progress = &host->steering()->progress();
  }
  if (!plan.options.rerun) return ties;
  ties.host = in_force(plan.options.rerun->host);
  ties.feeds = in_force(plan.options.rerun->feeds);
  ties.source = in_force(plan.options.rerun->source);
  const OpenRun* source = find(plan.options.rerun->source);
  if (source == nullptr || source->steering() == nullptr) return ties;
  ties.stretches = &source->steering()->stretches();
  ties.cuts = &source->steering()->cuts();
  return ties;
}

std::string ClusterState::why_it_has_no_room(Recording recording, const ClusterMap& map) const {
  const RunReports reports(detector, map, 0);
  if (reports.alive() < recording.options->machines || reports.workers() < 2) return {};
  const bool is_starting = recording.plan != nullptr && recording.plan->state == RunState::starting;
  std::vector<Recording> others;
  for (const auto& [run, plan] : map.runs) {
    const RunSteering* steering = find(run) != nullptr ? find(run)->steering() : nullptr;
    if (steering == nullptr) continue;
    if (recording.plan != nullptr && recording.plan->run == run) {
      recording.progress = &steering->progress();
      continue;
    }
    const bool is_later = is_starting && !plan.has_started() && plan.under_way_since > recording.plan->under_way_since;
    if (!plan.under_way() || is_later) continue;
    const auto is_needed = [](const RoomClaim& claim) { return claim.needed_bytes > 0; };
    others.push_back({plan.name, &steering->graph(), &plan.options, &plan, &steering->progress(),
                      std::ranges::any_of(find(run)->claims(), is_needed)});
  }
  return Admission(reports, file_bytes).why_refused(recording, std::move(others));
}

std::vector<RunNeeds> ClusterState::needs(const ClusterMap& map) const {
  std::vector<RunNeeds> all;
  const auto add_unlisted = [&](Need::Kind kind) {
    all.push_back({.needs = {{kind, Finding::unknown, MachineSet::all(map.machines.size())}}});
  };
  if (map.phase != Phase::normal) add_unlisted(Need::Kind::recovery);
  if (!working_set.damaged().empty() || !recovery.unlisted().empty()) add_unlisted(Need::Kind::lost_records);
  if (!index.ready()) add_unlisted(Need::Kind::index);
  if (map.phase == Phase::normal) all.push_back({.needs = {unheard_disks(map, detector)}});
  const Sequence disturbed_at = last_disturbance(map);
  for (const auto& [run, entry] : index.entries()) {
    if (!map.runs.contains(run)) all.push_back(needs_of(entry, map, is_due(entry, map, disturbed_at)));
  }
  for (const auto& [run, plan] : map.runs) {
    const RunReports reports(detector, map, run);
    const IndexEntry* entry = index.find(run);
    // What was found when it was closed still holds while it is being opened, for a reader or the scrub.
    const bool is_opening = entry != nullptr && entry->digest == map.open.at(run) && find(run) != nullptr &&
                            find(run)->age() < OpenRun::kWarmUp &&
                            (find(run)->steering() == nullptr || !has_read_disks(plan, reports));
    all.push_back(is_opening ? needs_of(*entry, map, is_due(*entry, map, disturbed_at))
                             : needs_of(plan, map, reports, find(run)));
  }
  return all;
}

void ClusterState::release(const std::string& machine, const ClusterMap& map, ClusterRecord& next) const {
  const MachineId id = map.find_machine(machine);
  if (id == kNoMachine || map.standing(id) != Standing::drained || map.is_released(id) || detector.takes_work(id))
    return;
  if (!first_reliance_on(id, needs(map))) next.released.insert(map.machines[id].incarnation);
}

Status ClusterState::status(const ClusterMap& map, RunId run, bool all_runs) const {
  const Plan* plan = map.find(run);
  Status status{.run = plan == nullptr ? 0 : run,
                .coordinator = map.coordinator.name,
                .events = history.events(run),
                .phase = map.phase};
  const std::vector<RunNeeds> all = needs(map);
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    describe_machine(map, detector, id, status);
    if (map.standing(id) != Standing::drained) continue;
    // Or the loss of etcd would undo a release that the operator has been told of. Every plan's file has it.
    if (const Plan* latest = map.find(map.latest); latest != nullptr && map.is_in_force(*latest)) {
      const RunReports::Saves saves = RunReports(detector, map, map.latest).saves(latest->version.sequence);
      status.machines[id].is_released &= saves.done >= 2 || saves.awaited == 0;
    }
    if (map.coordinator.name == map.machines[id].name) {
      status.machines[id].needed_for = "coordinating";
    } else if (const std::optional<Reliance> reliance = first_reliance_on(id, all)) {
      status.machines[id].needed_for = describe(*reliance, detector.is_alive(id));
      status.machines[id].needed_by = reliance->run.run;
      if (reliance->need.kind == Need::Kind::log) status.machines[id].needed_log = reliance->need.name;
      status.machines[id].may_have_lost_rounds = reliance->need.may_have_lost_rounds.contains(id);
    } else if (detector.takes_work(id)) {
      status.machines[id].needed_for = "work, since fewer than two others are up";
    }
  }
  for (const MachineId id : detector.late()) {
    if (id < map.machines.size() && map.standing(id) == Standing::in_service)
      status.problems.push_back(fmt::format("machine {} is late with its report", map.machines[id].name));
  }
  if (store.is_overgrown()) {
    status.problems.push_back(
        fmt::format("etcd is filling up, since it does not let machine {} compact it; start its members with "
                    "--auto-compaction-mode=revision --auto-compaction-retention=256",
                    map.coordinator.name));
  }
  const auto is_met = [](const RunNeeds& each) { return std::ranges::none_of(each.needs, &Need::is_a_problem); };
  status.is_redundant = detector.late().empty() && std::ranges::all_of(all, is_met);
  status.runs = list_runs(*this, map, all_runs);
  describe_other_runs(all, status);
  describe_forks(index.undeleted(map), status);
  if (plan == nullptr) return status;
  std::tie(status.name, status.state, status.failure) = std::tie(plan->name, plan->state, plan->failure);
  std::tie(status.options, status.generation) = std::tie(plan->options, plan->generation);
  status.options.sources.clear();  // There may be hundreds, and status is asked for often.
  const RunReports reports(detector, map, run);
  status.unproven = plan->unproven;
  if (plan->unproven) status.next_name = index.name_after(plan->name, map);
  if (find(run) != nullptr) {
    describe_run(*plan, reports, *find(run), *std::ranges::find(all, run, &RunNeeds::run), status);
    if (const Plan* host = plan->options.guest ? map.find(plan->options.guest->host) : nullptr)
      describe_shared_feeds(*plan, *host, status);
  } else if (map.phase == Phase::normal && plan->state != RunState::deleted) {
    status.problems.emplace_back("the run is still being recovered");
  }
  if (!plan->computes() && !plan->unproven && std::ranges::any_of(plan->logs, &LogLayout::catching_up)) {
    status.problems.emplace_back("the run ended before its outputs had caught up; submit it again to finish that");
  }
  if (plan->state == RunState::done && plan->awaits_comparison()) {
    status.problems.emplace_back(
        "its outputs have not been found identical to its archive's; if `tidelock import` was interrupted, run it "
        "again");
  }
  const auto is_sealed = [](const LogLayout& log) { return log.is_feed || log.tail.state == TailState::idle; };
  status.on_disks = !plan->under_way() && std::ranges::all_of(plan->logs, is_sealed) &&
                    reports.saves(plan->version.sequence).enough();
  return status;
}

}  // namespace tidelock
