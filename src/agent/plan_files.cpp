#include "agent/plan_files.hpp"

#include <spdlog/spdlog.h>

namespace tidelock {
namespace {
constexpr std::size_t kMostMentioned = 8;

std::vector<PlanFileName> files_of(const std::set<PlanFileName>& files, RunId run) {
  return {files.lower_bound({run}), files.upper_bound({run, {UINT64_MAX, UINT64_MAX}, true})};
}

}  // namespace

PlanFiles::PlanFiles(Loop& loop, Disk& disk, const ClusterMap& map, const RunGraphs& graphs)
    : loop_(loop), disk_(disk), map_(map), graphs_(graphs) {
  for (const FileInfo& file : disk.list(PlanFileName::kFolder)) {
    const auto name = PlanFileName::parse(file.name);
    if (name) files_.insert(*name);
    if (name && name->deleted) to_free_.insert(name->run);  // The power may have gone before that was finished.
  }
  unmerged_ = files_;
  for (const std::string& name : disk.list_folders(kRunsFolder)) {
    const RunId run = std::strtoull(name.c_str(), nullptr, 16);
    if (run != 0 && files_of(files_, run).empty()) planless_.push_back(run);
  }
}

bool PlanFiles::knows_more_than(const History& history) const {
  return std::ranges::any_of(files_, [&](const PlanFileName& file) { return history.has_lost(file.version); });
}

bool PlanFiles::is_merged(const PlanFileName& file) const {
  const Plan* plan = map_.find(file.run);
  return map_.history.includes(file.version) || (plan != nullptr && map_.history.recovered_at == plan->fenced_at &&
                                                 std::ranges::count(plan->merged, file.version) > 0);
}

bool PlanFiles::may_obey(const Plan& plan) const {
  return std::ranges::all_of(files_of(files_, plan.run), [&](const PlanFileName& file) {
    return !unmerged_.contains(file) && file.version.sequence <= plan.version.sequence;
  });
}

void PlanFiles::follow_map() {
  if (!map_.history.includes(std::exchange(vetted_, map_.history.now()))) unmerged_ = files_;
  std::erase_if(unmerged_, [&](const PlanFileName& file) { return is_merged(file); });
  std::erase_if(saving_,
                [&](const auto& entry) { return !map_.runs.contains(entry.first) || map_.phase == Phase::suspended; });
  if (map_.phase == Phase::suspended) return;
  for (const auto& [run, plan] : map_.runs) {
    // Its graph may fill the disk, and then the plan does not follow.
    const bool is_new = plan.state != RunState::deleted && files_of(files_, run).empty();
    if (is_new && std::ranges::count(planless_, run) == 0) planless_.push_back(run);
    if (plan.fenced_at != map_.history.recovered_at || !may_obey(plan)) continue;
    // The graph goes first, since a plan without it could not be resumed.
    if (map_.phase == Phase::normal && plan.state != RunState::deleted && !graphs_.is_on_disk(run)) continue;
    Saving& saving = saving_[run];
    if (!saving.busy && saving.saved != plan.version.sequence) save(plan, saving);
  }
  if (map_.phase != Phase::normal) return;
  for (const RunId run : std::exchange(to_free_, {})) free_room(run);
}

void PlanFiles::save(const Plan& plan, Saving& saving) {
  const PlanFileName name = PlanFileName::of(plan);
  saving.busy = true;
  const auto go_on = saving.life.guard([this, &saving] {
    saving.busy = false;
    follow_map();
  });
  auto note = saving.life.guard([this, plan, &saving](bool durable) {
    saving.full = !durable;
    if (durable) saving.saved = plan.version.sequence;
    on_saved(plan, durable);
  });
  disk_.replace(name.path(), encode_plan_file(map_, plan), life_.guard([=, this](DiskResult result) mutable {
    if (result == DiskResult::ok) supersede_others(name);
    if (name.deleted) to_free_.insert(name.run);  // Also from a full disk, or there might never be room to say so.
    if (name.deleted) follow_map();
    note(result == DiskResult::ok);
    loop_.after(result == DiskResult::ok ? 0ms : kFullDiskRetry, go_on);
  }));
}

void PlanFiles::supersede_others(const PlanFileName& kept) {
  files_.insert(kept);
  std::erase(planless_, kept.run);
  if (!is_merged(kept)) unmerged_.insert(kept);  // etcd has gone back while it was being written.
  for (const PlanFileName& file : files_of(files_, kept.run)) {
    if (file.version >= kept.version || unmerged_.contains(file)) continue;
    disk_.remove(file.path());
    files_.erase(file);
  }
}

void PlanFiles::free_room(RunId run) {
  const Plan* plan = map_.find(run);
  // A tombstone that the records do not have yet is about to be merged, and the run is then opened as deleted.
  if (plan != nullptr && plan->state != RunState::deleted) return;
  disk_.remove_folder(run_folder(run));
  std::erase(planless_, run);
}

void PlanFiles::read_offer(const PlanFileName& name, std::function<void(std::optional<PlanOffer>)> done) {
  if (!unmerged_.contains(name)) return;
  disk_.read(name.path(), 0, kMaxMessageBytes, life_.guard([this, name, done](const Buffer& bytes) {
    const auto file = decode_plan_file(bytes);
    if (file && PlanFileName::of(file->plan) == name) {
      const auto offer = [bytes, done](const Buffer& graph) { done(PlanOffer{bytes, graph}); };
      return RunGraphs::read(disk_, name.run, file->plan.graph, life_.guard(offer));
    }
    spdlog::warn("{} is damaged, and a recovery must do without it", name.path());
    unmerged_.erase(name);
    files_.erase(name);
    done(std::nullopt);
  }));
}

void PlanFiles::report(Report& report) {
  for (const auto& [run, saving] : saving_) {
    report.saved[run] = saving.saved;
    report.disk_full |= saving.full;
  }
  // Tombstones first, since they free names that later runs may have taken.
  for (const bool deleted : {true, false}) {
    for (auto file = unmerged_.begin(); file != unmerged_.end() && report.unmerged.size() < kMostMentioned; ++file) {
      if (file->deleted == deleted) report.unmerged.push_back(*file);
    }
  }
  for (const PlanFileName& file : unmerged_)
    report.newest_unmerged = std::max(report.newest_unmerged, file.version.sequence);
  if (!planless_.empty()) {
    report.also_began = planless_.emplace_back(planless_.front());
    planless_.pop_front();
  }
  if (files_.empty()) return;
  const auto next = files_.upper_bound(mentioned_);
  mentioned_ = next == files_.end() ? *files_.begin() : *next;
  if (!mentioned_.deleted && !unmerged_.contains(mentioned_)) report.also_holds = mentioned_.run;
}

}  // namespace tidelock
