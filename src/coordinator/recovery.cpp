#include "coordinator/recovery.hpp"

#include <fmt/format.h>
#include "coordinator/merge.hpp"

namespace tidelock {
namespace {
constexpr Duration kOfferPatience = 3s;
constexpr Duration kWhileNeeded = 200ms;
constexpr Duration kCheckLinger = 1s;
constexpr Sequence kLeap = Sequence{1} << 32;

// Absent machines may have counted further, but not faster than one change in a microsecond. If the clock is no help,
// two recoveries from one snapshot must at least not choose the same number.
Sequence beyond(Sequence newest, Loop& loop) {
  const auto now_us = static_cast<Sequence>(std::clamp(loop.unix_time(), 0ns, kLatestUnixTime) / 1us);
  return now_us > newest ? now_us : newest + kLeap + loop.random() % kLeap;
}

}  // namespace

bool Recovery::all_heard(const ClusterMap& map) const {
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    const Report* report = detector_.current(id);
    if (detector_.is_alive(id) && (report == nullptr || !report->unmerged.empty())) return false;
  }
  return !inquiry_;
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
    if (report != nullptr) newest = std::max(newest, report->newest_unmerged);
  }
  if (present < request.options.machines || !index_.ready() || map.phase == Phase::recovering) return false;
  bool damaged = !working_set_.damaged().empty() || !unlisted_.empty();
  if (map.phase == Phase::normal && !damaged) {
    const RecordCheck::Verdict verdict = check_records(map);
    if (verdict == RecordCheck::Verdict::pending) return false;
    if (verdict == RecordCheck::Verdict::sound) return all_heard(map) && (check_.reset(), true);
    damaged = true;
  }
  if (damaged) next.history.disown(loop_.random());  // Then every plan on every disk is heard.
  // The sequences that are leapt over may have been used in this very term, if the snapshot was taken while suspended.
  if (!damaged) next.history.begin_term(loop_.random());
  next.leap_to = next.history.recovered_at = beyond(newest, loop_);
  next.phase = Phase::recovering;
  for (MachineId id = 0; id < next.machines.size(); ++id) next.unheard.try_emplace(id, next.machines[id].disk);
  return false;
}

void Recovery::steer(const ClusterMap& map, Proposal& next) {
  if (map.phase != Phase::normal || loop_.now() - check_wanted_at_ > kCheckLinger) check_.reset();
  if (map.phase != Phase::recovering) graphs_written_.reset();
  if (map.phase == Phase::suspended) return;
  if (map.phase == Phase::recovering) unlisted_.clear();
  if (map.phase == Phase::recovering && !graphs_written_) graphs_written_.emplace();
  for (const auto& [run, plan] : map.runs) {
    if (plan.fenced_at != map.history.recovered_at) fence(next.runs.at(run), map.history.recovered_at);
  }
  if (inquiry_ && inquiry_->file) take_in(map, next);
  if (inquiry_ && !inquiry_->file && loop_.now() - inquiry_->asked_at > kOfferPatience) {
    passed_over_.emplace(inquiry_->name.run, inquiry_->machine);
    inquiry_.reset();
  }
  if (inquiry_ && !inquiry_->file && is_withdrawn(*inquiry_)) inquiry_.reset();
  if (!inquiry_) choose(map);
  note_holdings(map, next);
  const Plan* latest = map.find(next.latest);  // A machine that was absent may have brought its tombstone.
  if (latest != nullptr && latest->state == RunState::deleted) next.latest = index_.submitted_last(next);
  if (map.phase != Phase::recovering || !all_heard(map) || detector_.calling_roll() || next.runs != map.runs) return;
  next.phase = Phase::normal;
  next.latest = index_.submitted_last(map);
  working_set_.forget_damage();
}

void Recovery::note_holdings(const ClusterMap& map, Proposal& next) {
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    const Report* report = detector_.current(id);
    if (map.standing(id) == Standing::forgotten && map.phase == Phase::normal) next.unheard.erase(id);
    if (report == nullptr) continue;
    const bool same_disk = next.unheard.contains(id) && next.unheard.at(id) == report->machine.disk;
    if (same_disk && report->unmerged.empty() && (map.phase == Phase::normal || all_heard(map))) next.unheard.erase(id);
    // A disk that has been swapped stays unheard until it is forgotten, or is the only one and so can hide nothing.
    if (!same_disk && map.unheard.size() == 1 && map.phase == Phase::normal && next.phase == map.phase)
      next.unheard.erase(id);
    for (const PlanFileName& name : report->unmerged) {
      if (map.runs.contains(name.run)) working_set_.want(name.run, kWhileNeeded);
    }
    for (const RunId held : {report->also_holds, report->also_began}) {
      if (held == 0 || map.phase != Phase::normal) continue;
      const IndexEntry* entry = index_.find(held);
      if (entry == nullptr && held == report->also_holds) unlisted_.insert(held);
      if (entry != nullptr && entry->state == RunState::deleted && !map.runs.contains(held))
        working_set_.want(held, kWhileNeeded);
    }
  }
}

// The machine has found the file damaged.
bool Recovery::is_withdrawn(const Inquiry& inquiry) const {
  const Report* report = detector_.current(inquiry.machine);
  return report != nullptr && std::ranges::count(report->unmerged, inquiry.name) == 0;
}

void Recovery::choose(const ClusterMap& map) {
  std::optional<std::tuple<bool, bool, PlanFileName, MachineId>> best;
  for (MachineId id = 0; id < map.machines.size(); ++id) {
    const Report* report = detector_.current(id);
    if (report == nullptr && detector_.is_alive(id) && map.phase == Phase::recovering)
      return;  // It may have tombstones.
    if (report == nullptr) continue;
    for (const PlanFileName& name : report->unmerged) {
      const std::tuple offer{!name.deleted, passed_over_.contains({name.run, id}), name, id};
      if (!best || offer < *best) best = offer;
    }
  }
  if (!best) return;
  inquiry_.emplace(loop_.now());
  std::tie(std::ignore, std::ignore, inquiry_->name, inquiry_->machine) = *best;
}

std::optional<PlanFileName> Recovery::wanted_from(MachineId machine) const {
  return inquiry_ && !inquiry_->file && inquiry_->machine == machine ? std::optional(inquiry_->name) : std::nullopt;
}

// That a run is listed does not show that etcd has its graph, once etcd is known to have lost something.
bool Recovery::needs_graph(const Plan& offered) const {
  const IndexEntry* listed = index_.find(offered.run);
  if (offered.state == RunState::deleted || (listed != nullptr && listed->state == RunState::deleted)) return false;
  return listed == nullptr || (graphs_written_ && !graphs_written_->contains(offered.graph.sha256));
}

void Recovery::hear(const PlanOffer& offer) {
  std::optional<PlanFile> file = decode_plan_file(offer.file);
  if (!file || !inquiry_ || inquiry_->file || PlanFileName::of(file->plan) != inquiry_->name) return;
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

// It is done again in every step until etcd has it.
void Recovery::take_in(const ClusterMap& map, Proposal& next) {
  const PlanFileName name = inquiry_->name;
  const Plan* known = map.find(name.run);
  working_set_.want(name.run, kWhileNeeded);
  if (known != nullptr && known->fenced_at != map.history.recovered_at) return;
  if (known != nullptr && std::ranges::count(known->merged, name.version) > 0) return inquiry_.reset();
  const bool is_listed = index_.find(name.run) != nullptr && !working_set_.damaged().contains(name.run);
  if (!inquiry_->uploaded || (known == nullptr && is_listed)) return;

  Plan offered = renumbered(*inquiry_->file, next);
  fence(offered, map.history.recovered_at);
  if (known != nullptr) {
    merge(next.runs.at(name.run), offered);
  } else {
    // Two histories that have forked may each have a run of that name.
    const RunId namesake = name.deleted ? 0 : index_.find(offered.name, next);
    if (namesake != 0 && namesake != name.run) offered.name += fmt::format("-{:08x}", name.run >> 32);
    next.runs[name.run] = std::move(offered);
  }
  next.runs.at(name.run).merged.push_back(name.version);
  if (map.phase == Phase::recovering) take_members(inquiry_->file->cluster, next);
}

// The latest file says which disk each machine had, and what the operator had said about it.
void Recovery::take_members(const ClusterRecord& then, Proposal& next) {
  const bool is_latest = then.sequence() >= members_from_;
  members_from_ = std::max(members_from_, then.sequence());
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
