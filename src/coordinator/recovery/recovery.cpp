#include "coordinator/recovery/recovery.hpp"

#include <fmt/format.h>
#include "cluster/reconcile.hpp"
#include "cluster/twins.hpp"
#include "cluster/versions.hpp"
#include "coordinator/runs/borrowed_input.hpp"
#include "coordinator/runs/guests.hpp"
#include "coordinator/runs/order_book.hpp"
#include "coordinator/runs/run_requests.hpp"

namespace tidelock {
namespace {
constexpr Duration kOfferPatience = 3s;
constexpr Duration kSealPatience = 10s;
constexpr Duration kCheckLinger = 1s;
constexpr Sequence kLeap = Sequence{1} << 32;
constexpr Sequence kBeyondAnyClock = Sequence{1} << 62;  // Only a damaged name has it, and counting on would overflow.

// Absent machines may have counted further, but not faster than one change in a microsecond. If the clock is no help,
// two recoveries from one snapshot must at least not choose the same number.
Sequence beyond(Sequence newest, Loop& loop) {
  const auto now_us = static_cast<Sequence>(std::clamp(loop.unix_time(), 0ns, kLatestUnixTime) / 1us);
  return now_us > newest ? now_us : newest + kLeap + loop.random() % kLeap;
}

// With what the coordinator knows to have been written to its open tails.
Plan with_progress(Plan plan, const OpenRuns& runs) {
  const RunSteering* steering = runs.contains(plan.run) ? runs.at(plan.run).steering() : nullptr;
  for (LogId log = 0; steering != nullptr && log < std::min(plan.logs.size(), steering->progress().logs.size());
       ++log) {
    Tail& tail = plan.logs[log].tail;
    if (tail.state != TailState::idle) tail.seen_end = std::max(tail.seen_end, steering->progress().committed(log));
  }
  return plan;
}

// Whether the machines that followed that version have probably deleted input that the plan counts on.
bool has_undermined(const PlanFile& file, const Plan& plan) {
  const auto was_away = [&](const Holder& holder) {
    const MachineId then = file.cluster.find_machine(plan.machines[holder.machine].name);
    return then == kNoMachine || !file.cluster.machines[then].up;
  };
  for (LogId feed = 0; feed < std::min(file.plan.logs.size(), plan.logs.size()) && plan.logs[feed].is_feed; ++feed) {
    const LogLayout& log = plan.logs[feed];
    const Round end =
        std::min(file.plan.logs[feed].trimmed, log.tail.state == TailState::idle ? log.tail.first : kForever);
    if (end <= log.trimmed) continue;
    const Segment last = log.segment_of(end - 1);
    if (std::ranges::count_if(last.holders, was_away) < last.code.k) return true;
  }
  return false;
}

// Until the run goes on, it can still go to a version that has all the input and is surer to go on, or else to the one
// that was fed last.
bool takes_the_name(const Plan& version, const PlanFile& file, const Plan& plan) {
  if (!plan.unproven || plan.state == RunState::deleted) return false;
  const bool has_more = has_input_beyond(version, plan);
  if (!has_input_beyond(plan, version)) return has_more || has_undermined(file, plan);
  return has_more && last_fed_at(version) > last_fed_at(plan);
}

// An etcd that is empty has no word on which cluster it is, so most of the disks decide. The others' agents then stop.
void establish(Proposal& next) {
  if (next.is_established) return;
  std::map<ClusterId, int> present;
  std::map<ClusterId, int> absent;
  for (const Machine& machine : next.machines) {
    if (next.owners.contains(machine.disk)) ++(machine.up ? present : absent)[next.owners.at(machine.disk)];
  }
  const std::map<ClusterId, int>& votes = present.empty() ? absent : present;
  if (votes.empty()) return;
  const auto count = [](const auto& cluster) { return cluster.second; };
  const auto [winner, most] = *std::ranges::max_element(votes, {}, count);
  if (std::ranges::count(votes, most, count) > 1)
    throw BadInput("these disks are of several clusters, and none has most of them; start more, or stop the strangers");
  next.id = winner;
  next.is_established = true;
  std::erase_if(next.owners, [&](const auto& disk) { return !next.is_foreign(disk.first); });
}

// A cluster of one machine writes no id. Had it grown into this one, the others would have that run too, and they have
// been heard first. One machine alone has no rounds to lose.
bool ran_alone(const PlanFileName& unknown, const Report* report, const ClusterRecord& cluster) {
  return cluster.is_established && unknown.cluster == 0 && !unknown.deleted && report != nullptr &&
         report->cluster == 0 &&
         (!cluster.owners.contains(report->machine.disk) || cluster.is_foreign(report->machine.disk));
}

// A member that had yet to save a plan has no id either, but the others' plans name its disk.
void claim_blank_members(const ClusterRecord& then, const FailureDetector& detector, ClusterRecord& cluster) {
  if (!then.is_established || then.id != cluster.id) return;
  for (MachineId id = 0; id < detector.listed(); ++id) {
    const Report* report = detector.latest(id);
    if (report != nullptr && report->cluster == 0 && !report->uncovered.empty() &&
        then.knows_disk(report->machine.disk))
      cluster.owners.try_emplace(report->machine.disk, cluster.id);
  }
}

// Its agent then stops. The disk that this cluster had under that name, if there was one, is still missing.
void disown(MachineId id, ClusterRecord& cluster) {
  const DiskId disk = cluster.machines[id].disk;
  cluster.owners[disk] = ~cluster.id;
  if (cluster.unheard.contains(id) && cluster.unheard.at(id) != disk) return;
  cluster.unheard.erase(id);
  cluster.standings[id] = Standing::forgotten;
}

// However large the cluster, a few machines may have gone on by themselves, and left no trace on any other. If all but
// one of those have since gone back in time, only that one knows. Only a machine that has restarted can have,
// and then only until it has caught up.
bool may_have_heard_an_old_disk(const ClusterRecord& cluster, const FailureDetector& detector) {
  std::size_t absent = 0;
  bool has_any_restarted = false;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    if (cluster.machines[id].cores == 0 || cluster.standing(id) == Standing::forgotten) continue;
    const Report* report = cluster.machines[id].up ? detector.latest(id) : nullptr;
    absent += report == nullptr ? 1 : 0;
    has_any_restarted |= report != nullptr && !report->outlived_etcd;
  }
  return has_any_restarted || absent >= 2;
}

}  // namespace

bool Recovery::all_heard(const ClusterMap& map) const {
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    const Report* report = detector_.current(id);
    if (detector_.is_alive(id) && (report == nullptr || !report->uncovered.empty())) return false;
  }
  return !inquiry_;
}

// To be in service is not enough. etcd may be old too, unless a process that has caught up follows it, or no machine
// is away that could know better. And a disk gets the plan of a closed run only when that is checked.
std::set<MachineId> Recovery::caught_up(const ClusterMap& map) const {
  if (map.phase != Phase::normal || !index_.ready() || inquiry_) return {};
  std::set<MachineId> machines;
  bool is_any_away = false;
  bool is_vouched_for = false;
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    const Report* report = map.machines[id].up ? detector_.current(id) : nullptr;
    if (report == nullptr || report->position != map.history.now()) {
      is_any_away |= map.machines[id].cores > 0 && map.standing(id) == Standing::in_service;
      continue;
    }
    if (!report->uncovered.empty()) return {};
    is_vouched_for |= report->has_caught_up;
    const auto is_saved = [&](const auto& run) {
      const Plan& plan = run.second;
      return !plan.has_started() || plan.state == RunState::deleted ||
             (report->saved.contains(plan.run) && report->saved.at(plan.run) >= plan.version.sequence);
    };
    if (!report->has_caught_up && std::ranges::all_of(map.runs, is_saved)) machines.insert(id);
  }
  if (machines.empty() || (is_any_away && !is_vouched_for)) return {};
  const Sequence disturbed_at = last_disturbance(map);
  for (const auto& [run, entry] : index_.entries()) {
    if (entry.state != RunState::deleted && !map.runs.contains(run) && is_due(entry, map, disturbed_at)) return {};
  }
  return machines;
}

RecordCheck::Verdict Recovery::check_records(const ClusterMap& map) {
  if (!check_) check_.emplace(loop_, store_, map, index_.undeleted(map));
  check_wanted_at_ = loop_.now();
  return check_->verdict();
}

bool Recovery::apply(const Request& request, const ClusterMap& map, Proposal& next) {
  Sequence newest = map.sequence();
  std::size_t present = 0;
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    const Report* report = detector_.current(id);
    present += report != nullptr && map.has_admitted(report->machine) ? 1 : 0;
    if (report != nullptr) newest = std::max(newest, report->newest_seen);
  }
  if (present < request.options.machines || !index_.ready() || map.phase == Phase::recovering) return false;
  if (map.phase == Phase::normal && working_set_.damaged().empty() && unlisted_.empty()) {
    const RecordCheck::Verdict verdict = check_records(map);
    if (verdict == RecordCheck::Verdict::pending) return false;
    if (verdict == RecordCheck::Verdict::sound) return all_heard(map) && (check_.reset(), true);
  }
  establish(next);
  next.history.disown(loop_.random());  // Then every plan on every disk is looked at.
  next.leap_to = next.history.recovered_at = beyond(newest, loop_);
  next.phase = Phase::recovering;
  for (MachineId id = 0; id < next.machines.size(); ++id) {
    const DiskId disk = next.machines[id].disk;
    next.is_foreign(disk) ? void(next.standings[id] = Standing::forgotten) : void(next.unheard.try_emplace(id, disk));
  }
  return false;
}

void Recovery::steer(const ClusterMap& map, Proposal& next, const OpenRuns& runs) {
  if (map.phase != Phase::normal || loop_.now() - check_wanted_at_ > kCheckLinger) check_.reset();
  if (map.phase != Phase::recovering) graphs_written_.reset();
  if (map.phase == Phase::suspended) return;
  if (map.phase == Phase::recovering) unlisted_.clear();
  if (map.phase == Phase::recovering && !graphs_written_) graphs_written_.emplace();
  for (const auto& [run, plan] : map.runs) {
    if (!map.is_fenced(plan)) fence(next.runs.at(run), map.history.recovered_at);
    if (graphs_written_ && plan.state != RunState::deleted && (!map.is_fenced(plan) || plan.may_lack_graph))
      next.runs.at(run).may_lack_graph = !graphs_written_->contains(plan.graph.sha256);
    // Machines give a fork its files from the folder of the run that it has left.
    const IndexEntry* parent = index_.find(plan.forked_from);
    if (parent != nullptr && parent->state != RunState::deleted) working_set_.need(parent->run);
  }

  if (inquiry_ && inquiry_->file) take_in(map, next, runs);
  if (inquiry_ && !inquiry_->file && loop_.now() - inquiry_->asked_at > kOfferPatience) {
    passed_over_.emplace(inquiry_->name.run, inquiry_->machine);
    inquiry_.reset();
  }
  if (inquiry_ && !inquiry_->file && is_withdrawn(*inquiry_)) inquiry_.reset();
  if (!inquiry_) choose(map);
  if (inquiry_ && !inquiry_->file && index_.find(inquiry_->name.run) == nullptr &&
      ran_alone(inquiry_->name, detector_.current(inquiry_->machine), next)) {
    disown(inquiry_->machine, next);
    inquiry_.reset();
  }
  note_holdings(map, next);
  check_forks(map, next, runs);
  follow_returned_hosts(map, next, runs);
  hold_guests(map, next);

  const Plan* latest = map.find(next.latest);  // A machine that was absent may have brought its tombstone.
  if (latest != nullptr && latest->state == RunState::deleted) next.latest = index_.submitted_last(next);
  if (map.phase != Phase::recovering || !all_heard(map) || detector_.calling_roll() || next.runs != map.runs) return;
  next.phase = Phase::normal;
  next.doubts_heard_disks |= may_have_heard_an_old_disk(next, detector_);
  next.latest = index_.submitted_last(map);
  std::erase_if(next.unheard, [&](const auto& disk) { return next.standing(disk.first) == Standing::forgotten; });
  working_set_.forget_damage();
}

void Recovery::check_forks(const ClusterMap& map, Proposal& next, const OpenRuns& runs) {
  std::erase_if(fork_checks_, [&](const auto& check) { return !runs.contains(check.first); });
  for (const auto& [run, fork] : map.runs) {
    if (!runs.contains(run) || !runs.contains(fork.forked_from) || fork.submitted_at != 0) continue;
    const RunSteering* parent = runs.at(fork.forked_from).steering();
    ForkCheck& check = fork_checks_.try_emplace(run, loop_, network_).first->second;
    const Plan& origin = map.runs.at(fork.forked_from);
    // A late disk may have added to either in this very step.
    const bool is_settled = next.runs.at(run) == fork && next.runs.at(origin.run).fenced_at == origin.fenced_at &&
                            next.runs.at(origin.run).state != RunState::deleted;
    if (parent == nullptr || !check.is_redundant(fork, origin, parent->progress()) || !is_settled) continue;
    if (!can_give_rounds_of(fork, origin, RunReports(detector_, map, origin.run))) continue;
    next.runs.at(origin.run).as_host.rivals.erase(run);
    // Its pins are the run's too, unless somebody has made one for it.
    Plan& doomed = next.runs.at(run);
    std::erase_if(doomed.pins, [&](const auto& pin) {
      const auto twin = origin.pins.find(pin.first);  // The request may have been sent again after the recovery.
      return origin.seen.includes(pin.second.made) ||
             (twin != origin.pins.end() && twin->second.span == pin.second.span &&
              twin->second.made != pin.second.made);
    });
    Plan heir = next.runs.at(origin.run);
    absorb_redundant_fork(next.runs.at(origin.run), fork);
    if (remove(doomed, next, loop_.unix_time()).empty()) continue;
    doomed.pins = fork.pins;
    next.runs.at(origin.run) = std::move(heir);
  }
}

// A run that outlives its deletion returns under its name, but with another id. A guest follows it there if it read
// that very history, or only input that both histories have.
void Recovery::follow_returned_hosts(const ClusterMap& map, Proposal& next, const OpenRuns& runs) {
  for (auto& [run, plan] : next.runs) {
    std::optional<Guest>& guest = plan.options.guest;
    const IndexEntry* former = guest && map.phase == Phase::normal ? index_.find(guest->host) : nullptr;
    if (former == nullptr || former->state != RunState::deleted) continue;
    const RunId namesake = index_.find(guest->host_name, map);
    if (namesake == 0 || family_of(namesake) != family_of(guest->host)) continue;
    working_set_.need(namesake);
    const Plan* host = map.find(namesake);
    const auto is_of_its_history = [&, run = run](const LogLayout& log) {
      return !log.last_written || host->seen.last.contains(log.last_written->in.term ^ run ^ guest->host);
    };
    const auto is_settled = [](const LogLayout& log) { return log.tail.is_final(); };
    if (host == nullptr || !std::ranges::all_of(plan.logs, is_settled)) continue;
    const RunSteering* steering = runs.contains(run) ? runs.at(run).steering() : nullptr;
    if (std::ranges::all_of(plan.logs, is_of_its_history) ||
        (steering != nullptr && has_input_of(plan, steering->graph(), *host, former->erased)))
      guest->host = namesake;
  }
}

// A guest waits while a fork of its host may yet turn out to have the same input.
void Recovery::hold_guests(const ClusterMap& map, Proposal& next) {
  for (auto& [run, plan] : next.runs) {
    for (auto& [fork, rival] : plan.as_host.rivals) {
      if (!rival.is_being_compared) continue;
      const IndexEntry* entry = index_.find(fork);
      const bool is_gone = entry == nullptr ? !next.runs.contains(fork) && map.phase == Phase::normal
                                            : entry->state == RunState::deleted || entry->submitted_at != 0;
      const bool is_elsewhere = map.runs.contains(fork) && map.runs.at(fork).forked_from != run;
      if (is_gone || is_elsewhere || (fork_checks_.contains(fork) && fork_checks_.at(fork).is_stuck()))
        rival.is_being_compared = false;
      if (rival.is_being_compared && entry != nullptr) working_set_.need(fork);
    }
    if (!plan.unproven && awaits_fork_check(plan, next)) fence(plan, next.sequence() + 1);
  }
}

void Recovery::note_holdings(const ClusterMap& map, Proposal& next) {
  const bool in_service = map.phase == Phase::normal && next.phase == map.phase;
  if (in_service && map.unheard.empty()) next.doubts_heard_disks = false;
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    const Report* report = detector_.current(id);
    if (in_service && map.standing(id) == Standing::forgotten) next.give_up_disk(id);
    if (report == nullptr) continue;
    // It took part in a recovery by a clock that was ahead, and obeys no plan that is numbered below its own.
    if (report->newest_seen > next.sequence() && report->newest_seen < kBeyondAnyClock)
      next.leap_to = std::max(next.leap_to, report->newest_seen + 1);
    const bool same_disk = next.unheard.contains(id) && next.unheard.at(id) == report->machine.disk;
    if (report->uncovered.empty() && (in_service || all_heard(map))) {
      if (same_disk) next.unheard.erase(id);
      next.given_up.erase(report->machine.disk);
    }
    // Nobody need say that a disk that has been swapped is gone, if it is the only one that is missing.
    if (in_service && !same_disk && map.unheard.size() == 1) next.give_up_disk(id);

    for (const PlanFileName& name : report->uncovered) {
      for (const auto& [run, plan] : map.runs) {
        if (family_of(run) == family_of(name.run)) working_set_.need(run);
      }
    }
    for (const RunId held : {report->also_holds, report->also_began}) {
      if (held == 0 || map.phase != Phase::normal) continue;
      const IndexEntry* entry = index_.find(held);
      if (entry == nullptr && held == report->also_holds) unlisted_.insert(held);
      if (entry != nullptr && entry->state == RunState::deleted && !map.runs.contains(held)) working_set_.need(held);
    }
  }
}

// The machine has found the file damaged.
bool Recovery::is_withdrawn(const Inquiry& inquiry) const {
  const Report* report = detector_.current(inquiry.machine);
  return report != nullptr && std::ranges::count(report->uncovered, inquiry.name) == 0;
}

void Recovery::choose(const ClusterMap& map) {
  // Tombstones first, plans of no cluster last, and of any run the latest version, which mostly covers the rest.
  std::optional<std::tuple<bool, bool, bool, RunId, Sequence, PlanFileName, MachineId>> best;
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    const Report* report = detector_.current(id);
    if (report == nullptr && detector_.is_alive(id) && map.phase == Phase::recovering)
      return;  // It may have tombstones.
    if (report == nullptr) continue;
    for (const PlanFileName& name : report->uncovered) {
      const std::tuple offer{!name.deleted,
                             name.cluster == 0,
                             passed_over_.contains({name.run, id}),
                             name.run,
                             ~name.version.sequence,
                             name,
                             id};
      if (!best || offer < *best) best = offer;
    }
  }
  if (!best) return;
  inquiry_.emplace(loop_.now());
  inquiry_->name = std::get<PlanFileName>(*best);
  inquiry_->machine = std::get<MachineId>(*best);
}

std::optional<PlanFileName> Recovery::wanted_from(MachineId machine) const {
  return inquiry_ && !inquiry_->file && inquiry_->machine == machine ? std::optional(inquiry_->name) : std::nullopt;
}

// That a run is listed does not show that etcd has its graph, once etcd is known to have lost something.
bool Recovery::needs_graph(const Plan& offered) const {
  const IndexEntry* listed = index_.find(offered.run);
  if (offered.state == RunState::deleted) return false;
  if (listed != nullptr && listed->state == RunState::deleted)  // Then only if it is to be kept as a fork.
    return outlives(offered, *listed);
  return listed == nullptr || (graphs_written_ && !graphs_written_->contains(offered.graph.sha256));
}

void Recovery::hear(const PlanOffer& offer) {
  std::optional<PlanFile> file = decode_plan_file(offer.file);
  if (!file || !inquiry_ || inquiry_->file || PlanFileName::of(file->cluster, file->plan) != inquiry_->name) return;
  inquiry_->seen_ends = offer.seen_ends;
  inquiry_->seen_ends.resize(file->plan.logs.size());
  for (LogId log = 0; log < file->plan.logs.size(); ++log) {
    file->plan.logs[log].tail.seen_end = std::min(inquiry_->seen_ends[log], kForever);
    file->plan.logs[log].tail.seen_on = offer.disk;
  }
  for (LogId log = 0; log < std::min(offer.successors_seen_ends.size(), file->plan.logs.size()); ++log) {
    if (auto& next = file->plan.logs[log].tail.successor)
      next->seen_end = std::min(offer.successors_seen_ends[log], kForever);
  }
  const bool wants_graph = needs_graph(file->plan);
  // Another machine may have the graph. If none has, the plan is taken all the same when this one's turn comes again.
  if (wants_graph && offer.graph.empty() && passed_over_.emplace(file->plan.run, inquiry_->machine).second) {
    return inquiry_.reset();
  }
  inquiry_->file = std::move(file);
  inquiry_->uploaded = !wants_graph || offer.graph.empty();
  if (inquiry_->uploaded) return;
  inquiry_->upload.emplace(loop_, store_, offer.graph, [this](const BlobName& name) {
    inquiry_->uploaded = true;
    if (graphs_written_) graphs_written_->insert(name.sha256);
  });
}

// etcd may be put back to before the upload and yet have the same map. Then the inquiry begins again.
void Recovery::insist_on_graph(Proposal& next) {
  const BlobName& graph = inquiry_->file->plan.graph;
  next.needed_graphs.push_back(graph);
  if (std::exchange(inquiry_->is_looking, true)) return;
  find_blob(store_, graph, inquiry_->life.guard([this, hash = graph.sha256](std::optional<bool> found) {
    inquiry_->is_looking = false;
    if (found != false) return;
    if (graphs_written_) graphs_written_->erase(hash);
    inquiry_.reset();
  }));
}

// The run and its forks, as far as etcd has them, with the run first. Nothing until they are all open and fenced.
std::optional<std::vector<RunId>> Recovery::open_family(RunId run, const ClusterMap& map) {
  std::vector<RunId> family;
  bool all_open = true;
  for (const auto& [id, entry] : index_.entries()) {
    const bool is_kin = id == run || (family_of(id) == family_of(run) && entry.state != RunState::deleted);
    if (!is_kin || working_set_.damaged().contains(id)) continue;
    working_set_.need(id);
    all_open &= map.runs.contains(id) && map.is_fenced(map.runs.at(id));
    family.insert(id == run ? family.begin() : family.end(), id);
  }
  return all_open ? std::optional(family) : std::nullopt;
}

// It is done again in every step until etcd has it.
void Recovery::take_in(const ClusterMap& map, Proposal& next, const OpenRuns& runs) {
  const RunId run = inquiry_->name.run;
  const std::optional<std::vector<RunId>> family = open_family(run, map);
  if (!family || !inquiry_->uploaded) return;
  const auto is_covered_by = [&](RunId id) { return covers(map.runs.at(id), inquiry_->file->plan); };
  if (map.runs.contains(run) && index_.find(run) == nullptr) return;  // Its fence lists it again.
  const bool is_listed = !family->empty() && family->front() == run;
  if (is_listed && map.runs.at(run).may_lack_graph) {
    if (inquiry_->upload) insist_on_graph(next);
    return void(next.runs.at(run).may_lack_graph = false);
  }
  if (is_listed && std::ranges::any_of(*family, is_covered_by)) return inquiry_.reset();

  // Only the members of a tail know whether it has been written to, so the other disks are heard first.
  const Plan& offered = inquiry_->file->plan;
  const Plan* known = map.find(run);
  const bool is_in_doubt = known != nullptr && !offered.seen.includes(known->last_served()) &&
                           (has_unknown_tail(*known, offered) || has_unknown_tail(offered, *known));
  if (is_in_doubt && passed_over_.emplace(run, inquiry_->machine).second) return inquiry_.reset();

  if (known != nullptr && !offered.seen.includes(known->last_served()) && awaits_output_ends(run, map)) return;

  if (inquiry_->upload) insist_on_graph(next);
  const Plan version = renumbered(*inquiry_->file, next);
  const bool is_ours = !next.is_established || inquiry_->file->cluster.id == next.id;
  if (map.phase == Phase::recovering && is_ours) take_members(inquiry_->file->cluster, next);
  claim_blank_members(inquiry_->file->cluster, detector_, next);
  if (!is_listed) return add_run(version, next);
  Plan& plan = next.runs.at(run);
  if (version.state == RunState::deleted && plan.state == RunState::deleted) {
    plan.erased.add(version.erased);
    plan.leaves_a_fork |= version.leaves_a_fork;
    return inherit_rivals(plan, version);
  }
  if (version.state == RunState::deleted) {
    // The machine that has the tombstone sees only the plan.
    const Plan present = with_progress(plan, runs);
    for (LogId log = 0; log < plan.logs.size(); ++log) {
      if (present.logs[log].is_tail_written()) plan.logs[log].last_written = plan.logs[log].tail.opened;
    }
    if (covers(plan, version)) return;
    plan = plan.tombstone(version.submitted_at);
    plan.erased = version.erased;  // A disk that has more than that keeps it, as a fork.
    plan.leaves_a_fork = version.leaves_a_fork;
    inherit_rivals(plan, present);
    return inherit_rivals(plan, version);
  }
  if (plan.state == RunState::deleted && join_deletions(plan, family->size() > 1, map.phase)) return;

  // A bystander's version does not show that its tails were written to, and belongs with whoever has those.
  std::vector<RunId> kin = *family;
  std::stable_partition(kin.begin(), kin.end(), [&](RunId id) { return !has_unknown_tail(version, map.runs.at(id)); });
  const auto heir = std::ranges::find_if(kin, [&](RunId id) { return reconcile(version, id, next, runs); });
  if (heir != kin.end() && *heir == run) return;
  const bool is_a_fork_by_now = has_forked_off(version, plan);
  if (heir == kin.end() && (is_a_fork_by_now || takes_the_name(version, *inquiry_->file, with_progress(plan, runs)))) {
    Plan lesser = std::exchange(plan, version);
    fence(plan, next.sequence() + 1);
    plan.name = lesser.name;
    note_switch(plan, lesser, plan.fenced_at);
    std::tie(plan.generation, plan.cuts) =
        std::max(std::pair(plan.generation, plan.cuts), {lesser.generation, lesser.cuts});
    absorb_orders_of_fork(plan, lesser);
    plan.orders = std::max(plan.orders, lesser.orders);
    plan.least_epoch_number = std::max(plan.least_epoch_number, lesser.least_epoch_number);
    if (!is_a_fork_by_now) add_fork(std::move(lesser), next);
    return;
  }
  if (plan.state != RunState::deleted) absorb_orders_of_fork(plan, version);
  if (heir == kin.end()) return add_fork(version, next);
  if (plan.state != RunState::deleted && has_input_beyond(version, plan)) note_rival(plan, *heir, version);
}

// What was deleted as a fork is deleted under the run's own id too, which is all that a late disk knows it by. Says
// whether that has changed the tombstone.
bool Recovery::join_deletions(Plan& tombstone, bool has_living_kin, Phase phase) const {
  const std::pair before(tombstone.erased, tombstone.leaves_a_fork);
  bool is_fork_gone = phase == Phase::normal;  // Until then it may be that its plan has yet to be taken in.
  for (const auto& [id, entry] : index_.entries()) {
    if (id == tombstone.run || family_of(id) != family_of(tombstone.run) || entry.state != RunState::deleted) continue;
    is_fork_gone |= entry.erased.includes_all(before.first);
    tombstone.erased.add(entry.erased);
  }
  if (is_fork_gone && !has_living_kin) tombstone.leaves_a_fork = false;
  return before != std::pair(tombstone.erased, tombstone.leaves_a_fork);
}

bool Recovery::awaits_output_ends(RunId run, const ClusterMap& map) const {
  for (MachineId id = 0; id < map.machines.size() && map.phase == Phase::recovering; ++id) {
    const Report* report = detector_.latest(id);
    if (report != nullptr && !report->output_ends.contains(run))
      return loop_.now() - inquiry_->asked_at < kOfferPatience;
  }
  return false;
}

// No plan says how far an open tail has got, and the disk that offers one need not be a member.
void Recovery::note_output_ends(Plan& version, const ClusterRecord& cluster) const {
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const Report* report = detector_.latest(id);
    if (report == nullptr || !report->output_ends.contains(inquiry_->name.run)) continue;
    for (const auto& [log, epoch, end] : report->output_ends.at(inquiry_->name.run)) {
      if (log >= version.logs.size() || version.logs[log].is_feed) continue;
      Tail& tail = version.logs[log].tail;
      if (tail.epoch == epoch && tail.state != TailState::idle)
        tail.seen_end = std::clamp(end, tail.seen_end, kForever);
    }
  }
}

// False if both must be kept.
bool Recovery::reconcile(Plan version, RunId run, Proposal& next, const OpenRuns& runs) {
  // Those orders were not given to the fork.
  if (run != version.run) version.submitted_at = version.stopped_at = version.orders = 0;
  Plan& plan = next.runs.at(run);
  if (plan.state == RunState::deleted) return false;
  if (next.disks_missing_since(plan.served.sequence) < 2) keep_ended_outputs(version, inquiry_->seen_ends, plan);
  const Sequence at = next.sequence() + 1;
  Plan present = with_progress(plan, runs);
  if (plan.options.guest) note_output_ends(version, next);
  if (plan.options.guest && plan.unproven) note_output_ends(present, next);
  Relation relation = relation_of(version, present);
  if (relation == Relation::forked)
    return plan.unproven && extend_feeds(present, version, at) && (plan = present, true);

  if (!plan.unproven && relation == Relation::behind) present = plan;
  note_output_ends(version, next);
  if (present.unproven || relation == Relation::ahead) note_output_ends(present, next);
  std::optional<Plan> merged = joined(present, version, relation, at);
  if (!merged && have_same_input(version, present)) {
    // Either may then be the one that is kept, and the other way round it may lack nothing.
    Plan base = present;
    if (relation == Relation::behind) note_output_ends(base, next);
    if (relation == Relation::ahead) fence(base, at);
    merged = joined(base, version, relation == Relation::ahead ? Relation::behind : Relation::ahead, at);
    relation = Relation::ahead;
  }
  if (!merged) return false;

  if (relation == Relation::ahead) {
    inquiry_->held = run;
    // A seal that no process can vouch for needs the word of every machine that is up, and so of this very one. It
    // would never end. Whatever that tail has comes back as a fork.
    const auto may_be_written = [&](const LogLayout& log) {
      const Tail& tail = log.tail;
      const bool is_stuck = tail.is_being_sealed() && !plan.can_vouch(tail.ensemble);
      return log.is_feed && tail.state != TailState::idle && !tail.recovered && !is_stuck;
    };
    if (std::ranges::any_of(plan.logs, may_be_written)) return loop_.now() - inquiry_->asked_at < kSealPatience;
  }
  plan = std::move(*merged);
  return true;
}

void Recovery::add_run(Plan plan, Proposal& next) const {
  fence(plan, next.sequence() + 1);
  // Two histories may each have a run of that name.
  const auto is_taken = [&](RunId holder) { return holder != 0 && holder != plan.run; };
  while (plan.state != RunState::deleted && is_taken(index_.find(plan.name, next)))
    plan.name = name_beside(plan.name, plan.run);
  next.runs[plan.run] = std::move(plan);
}

void Recovery::add_fork(Plan version, Proposal& next) const {
  Plan on_the_disks = version;
  note_output_ends(on_the_disks, next);
  owe_outputs_of_fork(next.runs.at(version.run), on_the_disks);
  // If it has been forked before, on disks that have yet to be heard, it is given the same id again.
  RunId run = version.run ^ (last_fed_in(version).term << kFamilyBits);
  while (run == 0 || index_.find(run) != nullptr || next.runs.contains(run)) run += RunId{1} << kFamilyBits;
  Plan& left = next.runs.at(version.run);
  const bool is_deleted = left.state == RunState::deleted;
  if (is_deleted || has_input_beyond(version, left) || has_unknown_tail(version, left))
    note_rival(left, run, version).is_being_compared = !is_deleted;
  note_twin(left, run, version);
  fence(version, next.sequence() + 1);
  if (!is_deleted || contradicts(version, left.erased)) version.name += fmt::format("-fork-{:04x}", run >> kFamilyBits);
  add_run(as_fork(std::move(version), run), next);
}

// The latest file says which disk each machine had, and what the operator had said about it.
void Recovery::take_members(const ClusterRecord& then, Proposal& next) {
  const bool is_latest = then.sequence() >= next.members_from;
  next.members_from = std::max(next.members_from, then.sequence());
  next.last_order = std::max(next.last_order, then.last_order);
  for (const TakenOrder& order : then.orders) remember(order, next.orders);
  next.owners.insert(then.owners.begin(), then.owners.end());
  if (is_latest) next.released = then.released;
  next.doubts_heard_disks |= is_latest && then.doubts_heard_disks && !then.unheard.empty();
  next.given_up.insert(then.given_up.begin(), then.given_up.end());
  if (!next.is_established && then.machines.size() >= 2) next.id = then.id;
  for (MachineId old = 0; old < then.machines.size(); ++old) {
    const MachineId id = next.find_machine(then.machines[old].name);
    next.unheard.try_emplace(id, then.machines[old].disk);
    if (!is_latest) continue;
    next.unheard[id] = then.unheard.contains(old) ? then.unheard.at(old) : then.machines[old].disk;
    next.standings[id] = then.standing(old);
    if (then.standing(old) == Standing::in_service) next.standings.erase(id);
  }
}

}  // namespace tidelock
