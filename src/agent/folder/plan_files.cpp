#include "agent/folder/plan_files.hpp"

#include <spdlog/spdlog.h>

#include "cluster/versions.hpp"
#include "core/checked_file.hpp"
#include "log/file_map.hpp"
#include "log/file_name.hpp"

namespace tidelock {
namespace {
constexpr std::size_t kMostMentioned = 8;
constexpr Duration kCheckPeriod = 3s;

std::vector<PlanFileName> files_of(const std::set<PlanFileName>& files, RunId run) {
  return {files.lower_bound({run}), files.lower_bound({run, {UINT64_MAX, UINT64_MAX}})};
}

bool has_guessed_an_end(const Plan& plan, const Plan& of_version) {
  for (LogId log = 0; log < std::min(plan.logs.size(), of_version.logs.size()); ++log) {
    const auto end = plan.logs[log].epoch_ends.find(of_version.logs[log].tail.epoch);
    if (end != plan.logs[log].epoch_ends.end() && !end->second.guessed_from.empty()) return true;
  }
  return false;
}

}  // namespace

PlanFiles::PlanFiles(Loop& loop, Disk& disk, DiskId id, const ClusterMap& map, const RunGraphs& graphs)
    : loop_(loop), disk_(disk), id_(id), map_(map), graphs_(graphs), checks_(loop, kCheckPeriod, [this] {
        check_next_file();
      }) {
  for (const FileInfo& file : disk.list(PlanFileName::kFolder)) {
    const auto name = PlanFileName::parse(file.name);
    if (name) files_.insert(*name);
    if (name && !is_established_ && name->cluster != 0)
      std::tie(cluster_, is_established_) = std::tie(name->cluster, name->is_established);
    if (name && name->deleted) to_free_.insert(name->run);  // The power may have gone before that was finished.
  }
  for (const std::string& name : disk.list_folders(kRunsFolder)) {
    const RunId run = std::strtoull(name.c_str(), nullptr, 16);
    if (run != 0 && files_of(files_, run).empty()) planless_.push_back(run);
  }
}

bool PlanFiles::is_stranger_to(const ClusterRecord& cluster) const {
  if (!cluster.is_established || cluster.id == cluster_ || cluster.knows_disk(id_)) return false;
  // A cluster of one machine writes no id. Its plans are foreign all the same, unless it has grown into this one.
  const auto is_foreign = [&](const PlanFileName& file) { return !cluster.history.includes(file.version); };
  return cluster_ != 0 || std::ranges::any_of(files_, is_foreign);
}

void PlanFiles::check_belongs_to(const ClusterRecord& cluster) const {
  // A recovery that has not judged this disk may yet learn from the others that it belongs with them.
  if (!is_stranger_to(cluster) || (cluster.phase == Phase::recovering && !cluster.is_foreign(id_))) return;
  throw Failure(
      "this folder has the runs of another cluster, and nothing was changed; give this machine an empty folder, or "
      "give it that cluster's etcd");
}

bool PlanFiles::knows_more_than(const ClusterRecord& cluster) const {
  check_belongs_to(cluster);
  if (is_stranger_to(cluster)) return false;
  if (is_established_ && cluster.id != cluster_ && !cluster.is_established) return true;
  return std::ranges::any_of(files_, [&](const PlanFileName& file) { return cluster.history.has_lost(file.version); });
}

void PlanFiles::follow_map() {
  const auto is_in_history = [&](const PlanFileName& file) { return map_.history.includes(file.version); };
  if (const Position before = std::exchange(vetted_, map_.history.now());
      before.sequence == 0 || !map_.history.includes(before)) {
    uncovered_ = files_;
    forked_.clear();
    open_.clear();
  }
  std::erase_if(uncovered_, is_in_history);
  std::erase_if(open_,
                [&](const auto& run) { return !map_.runs.contains(run.first) || map_.phase == Phase::suspended; });
  if (map_.phase == Phase::suspended) return;

  for (const auto& [run, plan] : map_.runs) {
    // Its graph may fill the disk, and then the plan does not follow.
    const bool is_new = plan.state != RunState::deleted && files_of(files_, run).empty();
    if (is_new && std::ranges::count(planless_, run) == 0) planless_.push_back(run);
    if (!has_read(run, open_[run])) continue;
    // A tail may have been written to since its file was read or saved.
    const auto is_cut_short = [&plan = plan](const auto& version) { return has_guessed_an_end(plan, *version.second); };
    if (const std::pair now(plan.fenced_at, plan.state == RunState::deleted);
        std::exchange(open_[run].judged_by, now) != now || std::ranges::any_of(open_[run].versions, is_cut_short)) {
      for (auto& [file, version] : open_[run].versions) note_seen_ends(*version);
      if (open_[run].followed) note_seen_ends(*open_[run].followed);
    }
    for (const auto& [file, version] : open_[run].versions) {
      // A power cut may bring back a file that a later one has replaced.
      const Plan& newest = *open_[run].versions.rbegin()->second;
      const Versions& seen = newest.state == RunState::deleted ? newest.erased : newest.seen;
      const bool is_replaced = &newest != &*version && seen.includes(version->stamp());
      const Plan* covering = is_replaced ? &plan : plan_covering(*version);
      if (covering != nullptr && covering != &plan) forked_.insert(file);
      // The fork need not stay open until a recovery has ended, since no file is moved before that.
      const bool is_covered = covering != nullptr || (map_.phase == Phase::recovering && forked_.contains(file));
      is_covered && !plan.may_lack_graph ? void(uncovered_.erase(file)) : void(uncovered_.insert(file));
    }
  }
  if (map_.phase != Phase::normal) return;
  for (const auto& [run, plan] : map_.runs) {
    OpenRun& open = open_.at(run);
    if (!map_.is_in_force(plan) || !is_ready(plan, open)) continue;
    // The graph goes first, since a plan without it could not be resumed.
    if (plan.state != RunState::deleted && !graphs_.is_on_disk(run)) continue;
    if (!open.saving && open.saved != plan.version.sequence) save(plan, open);
  }
  for (const RunId run : std::exchange(to_free_, {})) free_room(run);
}

void PlanFiles::read(const PlanFileName& name, Lifetime& life,
                     std::function<void(const Buffer&, std::optional<Plan>)> done) {
  disk_.read(name.path(), 0, kMaxMessageBytes, life.guard([this, name, done = std::move(done)](const Buffer& bytes) {
    auto file = decode_plan_file(bytes);
    if (file && PlanFileName::of(file->cluster, file->plan) == name) {
      note_seen_ends(file->plan);
      return done(bytes, std::move(file->plan));
    }
    if (files_.erase(name) > 0) spdlog::warn("{} is damaged, and this machine does without it", name.path());
    uncovered_.erase(name);
    done({}, std::nullopt);
  }));
}

bool PlanFiles::has_read(RunId run, OpenRun& open) {
  std::erase_if(open.versions, [&](const auto& version) { return !files_.contains(version.first); });
  for (const PlanFileName& name : files_of(files_, run)) {
    if (!open.versions.try_emplace(name).second) continue;
    read(name, open.life, [this, name, &open](const Buffer&, std::optional<Plan> version) {
      if (open.versions.contains(name) && version) open.versions.at(name) = std::move(version);
      on_change();
    });
  }
  if (!std::ranges::all_of(open.versions, [](const auto& version) { return version.second.has_value(); })) return false;
  if (!open.followed && !open.versions.empty()) open.followed = open.versions.rbegin()->second;
  return true;
}

// A plan does not say whether its open tails were written to.
void PlanFiles::note_seen_ends(Plan& version) const {
  for (LogLayout& log : version.logs) log.tail.seen_on = id_;
  for (const FileInfo& file : disk_.list(LogFileName::folder(version.run))) {
    const auto name = LogFileName::parse(file.name);
    if (!name || name->log >= version.logs.size()) continue;
    LogLayout& log = version.logs[name->log];
    const bool is_successor = log.tail.successor && name->epoch == log.tail.successor->epoch;
    if (name->epoch != log.tail.epoch && !is_successor) continue;
    Round& seen_end = is_successor ? log.tail.successor->seen_end : log.tail.seen_end;
    if (const Round count = name->count(file.size, log.frame_bytes); count > 0)
      seen_end = std::max(seen_end, std::min(name->first + count, kForever));
  }
}

// Its own run's, or else a fork's. A tombstone comes last, since it keeps none of the files.
const Plan* PlanFiles::plan_covering(const Plan& version) const {
  const auto does = [&](const Plan& plan) { return map_.is_fenced(plan) && covers(plan, version); };
  const Plan* own = does(map_.runs.at(version.run)) ? map_.find(version.run) : nullptr;
  if (own != nullptr && own->state != RunState::deleted) return own;
  for (const auto& [run, plan] : map_.runs) {
    if (run != version.run && family_of(run) == family_of(version.run) && does(plan)) return &plan;
  }
  return own;
}

// Whether the plan may be saved. The folder is first made to fit it.
bool PlanFiles::is_ready(const Plan& plan, OpenRun& open) {
  const auto is_unsettled = [&](const auto& version) {
    return !version.second || version.first.version > plan.version;
  };
  // Rounds in the folder of one version may turn out to be another's, and the machine must not deny having them.
  const auto is_kin = [&](const PlanFileName& file) { return family_of(file.run) == family_of(plan.run); };
  if (std::ranges::any_of(open.versions, is_unsettled) || std::ranges::any_of(uncovered_, is_kin)) return false;
  if (!has_given_to_fork(open, plan)) return false;
  if (plan.state == RunState::deleted) return open.carrying.reset(), true;  // Its folder is about to go.
  if (!has_taken_from_kin(plan, open)) return false;

  const auto is_all = [](Round end) { return end == kForever; };
  const bool is_new = !open.followed || open.followed->state == RunState::deleted;
  if (is_new || std::ranges::all_of(common_input(*open.followed, plan), is_all)) return open.fits = plan.version, true;
  // It fits only once it is saved, or a restart would drop what has been computed since.
  return has_carried(*open.followed, plan, open);
}

// If the folder has followed what is now a fork.
bool PlanFiles::has_given_to_fork(const OpenRun& open, const Plan& plan) const {
  const Plan* fork = open.followed ? plan_covering(*open.followed) : nullptr;
  return fork == nullptr || fork == &plan ||
         open_.at(fork->run).carried.contains({open.followed->stamp(), fork->fenced_at});
}

// A fork gets its files from the run that it has left, and again whenever a late disk has added epochs to it.
bool PlanFiles::has_taken_from_kin(const Plan& plan, OpenRun& open) {
  const bool has_changed = !open.followed || open.followed->fenced_at != plan.fenced_at;
  const std::vector<PlanFileName> parent = files_of(files_, plan.forked_from);
  if (has_changed && !parent.empty() && !parent.back().deleted && !open_.contains(plan.forked_from)) return false;
  for (auto& [run, kin] : open_) {
    if (run == plan.run || family_of(run) != family_of(plan.run)) continue;
    if (!kin.followed && !kin.versions.empty()) return false;
    if (!kin.followed || kin.followed->state == RunState::deleted) continue;
    const bool is_due = plan_covering(*kin.followed) == &plan || (run == plan.forked_from && has_changed);
    if (is_due && !has_carried(*kin.followed, plan, open)) return false;
  }
  return true;
}

bool PlanFiles::has_carried(const Plan& version, const Plan& plan, OpenRun& open) {
  // Within one folder it holds for one plan only, since the next may have less in common.
  const std::pair key(version.stamp(), version.run == plan.run ? plan.version.sequence : plan.fenced_at);
  if (open.carried.contains(key)) return true;
  const std::shared_ptr<const Graph> graph = graphs_.find(plan.run);
  if (open.carrying || !graph) return false;
  if (version.run == plan.run) on_foreign_rounds(plan.run, CarryOver::common_rounds(version, plan, *graph));
  const auto done = [this, &open, key] {
    open.carried.insert(key);
    open.carrying.reset();
    on_change();
  };
  open.carrying = std::make_unique<CarryOver>(loop_, disk_, version, map_.runs.at(version.run), plan, *graph, done);
  return false;
}

void PlanFiles::save(const Plan& plan, OpenRun& open) {
  const PlanFileName name = PlanFileName::of(map_, plan);
  open.saving = true;
  const auto go_on = open.life.guard([this, &open] {
    open.saving = false;
    on_change();
  });
  auto note = open.life.guard([this, name, plan, &open](bool durable) {
    open.full = !durable;
    open.followed = plan;
    if (durable) open.saved = plan.version.sequence;
    if (durable) open.versions[name] = plan;
    on_saved(plan, durable);
    on_change();
  });
  disk_.replace(name.path(), encode_plan_file(map_, plan, id_), life_.guard([=, this](DiskResult result) mutable {
    if (result == DiskResult::ok) supersede_others(name);
    if (name.deleted) to_free_.insert(name.run);  // Also from a full disk, or there might never be room to say so.
    note(result == DiskResult::ok);
    if (name.deleted || uncovered_.contains(name)) follow_map();  // A recovery may be waiting, and change nothing.
    loop_.after(result == DiskResult::ok ? 0ms : kFullDiskRetry, go_on);
  }));
}

// The open runs take turns. One may stay open for ever, and its plan may never change.
void PlanFiles::check_next_file() {
  auto next = open_.upper_bound(checked_last_);
  if (next == open_.end()) next = open_.begin();
  if (next == open_.end()) return;
  OpenRun& open = next->second;
  checked_last_ = next->first;
  if (open.versions.empty() || open.saving || disk_.longest_wait() > kCheckPeriod / 2) return;
  const PlanFileName name = open.versions.rbegin()->first;
  const auto judge = open.life.guard([this, name, &open](const Buffer& bytes) {
    if (open.saving || open.saved != name.version.sequence || is_sound_file(bytes)) return;
    spdlog::warn("{} is damaged, and is written again", name.path());
    open.saved = 0;
    on_change();
  });
  disk_.measure({name.path()}, open.life.guard([this, name, judge](const std::vector<std::uint64_t>& sizes) {
    disk_.read_afresh(name.path(), 0, std::min<std::uint64_t>(sizes.at(0), kMaxMessageBytes), judge);
  }));
}

void PlanFiles::supersede_others(const PlanFileName& kept) {
  files_.insert(kept);
  std::tie(cluster_, is_established_) = std::tie(kept.cluster, kept.is_established);
  std::erase(planless_, kept.run);
  if (!map_.history.includes(kept.version)) uncovered_.insert(kept);  // etcd has gone back while it was being written.
  for (const PlanFileName& file : files_of(files_, kept.run)) {
    if (file >= kept || uncovered_.contains(file)) continue;
    disk_.remove(file.path());
    files_.erase(file);
  }
}

void PlanFiles::free_room(RunId run) {
  const Plan* plan = map_.find(run);
  // A tombstone that the records do not have yet is about to be taken in, or overruled.
  const auto is_uncovered = [&](const PlanFileName& file) { return uncovered_.contains(file); };
  if (plan != nullptr ? plan->state != RunState::deleted : std::ranges::any_of(files_of(files_, run), is_uncovered))
    return;
  disk_.remove_folder(run_folder(run));
  std::erase(planless_, run);
}

void PlanFiles::read_offer(const PlanFileName& name, std::function<void(std::optional<PlanOffer>)> done) {
  if (!uncovered_.contains(name)) return;
  read(name, life_, [this, done = std::move(done)](const Buffer& file, const std::optional<Plan>& version) {
    if (!version) return done(std::nullopt);
    PlanOffer offer{.file = file, .disk = id_};
    for (const LogLayout& log : version->logs) {
      offer.seen_ends.push_back(log.tail.seen_end);
      offer.successors_seen_ends.push_back(log.tail.successor ? log.tail.successor->seen_end : 0);
    }
    RunGraphs::read(disk_, version->run, version->graph, life_.guard([offer, done](const Buffer& graph) mutable {
      offer.graph = graph;
      done(offer);
    }));
  });
}

void PlanFiles::report(Report& report) {
  report.cluster = is_established_ ? cluster_ : 0;
  for (const auto& [run, open] : open_) {
    report.saved[run] = open.saved;
    report.disk_full |= open.full;
    const auto is_read = [](const auto& version) { return version.second.has_value(); };
    if ((map_.phase == Phase::normal && uncovered_.empty()) || !std::ranges::all_of(open.versions, is_read)) continue;
    std::vector<OutputEnd>& ends = report.output_ends[run];
    for (const auto& [file, version] : open.versions) {
      for (LogId id = 0; id < version->logs.size(); ++id) {
        const LogLayout& log = version->logs[id];
        if (!log.is_feed && log.tail.seen_end > 0) ends.push_back({id, log.tail.epoch, log.tail.seen_end});
      }
    }
  }
  // Tombstones first, since they free names that later runs may have taken.
  for (const bool deleted : {true, false}) {
    for (auto file = uncovered_.begin(); file != uncovered_.end() && report.uncovered.size() < kMostMentioned; ++file) {
      if (file->deleted == deleted) report.uncovered.push_back(*file);
    }
  }
  for (const PlanFileName& file : uncovered_) report.newest_seen = std::max(report.newest_seen, file.version.sequence);
  if (!planless_.empty()) {
    report.also_began = planless_.emplace_back(planless_.front());
    planless_.pop_front();
  }
  if (files_.empty()) return;
  const auto next = files_.upper_bound(mentioned_);
  mentioned_ = next == files_.end() ? *files_.begin() : *next;
  if (!mentioned_.deleted && !uncovered_.contains(mentioned_)) report.also_holds = mentioned_.run;
}

}  // namespace tidelock
