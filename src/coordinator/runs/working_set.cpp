#include "coordinator/runs/working_set.hpp"
#include "coordinator/runs/reruns.hpp"
#include "coordinator/runs/tombstones.hpp"

namespace tidelock {
namespace {
constexpr std::ptrdiff_t kMostOpen = 32;  // Of those that have ended. Any more wait for their turn.
constexpr Duration kWhileNeeded = 200ms;
constexpr std::size_t kMostChecks = 4;
constexpr Duration kCheckPause = 250ms;   // Between one and the next, which bounds their load on etcd.
constexpr Duration kFailoverGrace = 1s;   // Live runs come first.
constexpr Duration kCheckPatience = 10s;  // With no progress. It is tried again later.
constexpr Duration kScrubTurn = 20s;      // At least.
constexpr Duration kRetryPause = 30s;     // Before the next of those that could not be mended.

// That could each take a copy or a shard. No log is spread over more than the widest code has.
std::size_t machines_to_spread_over(const ClusterRecord& cluster) {
  std::size_t count = 0;
  for (MachineId id = 0; id < cluster.machines.size() && count < Code::kWidest; ++id) {
    const Machine& machine = cluster.machines[id];
    count += machine.up && machine.cores > 0 && cluster.standing(id) == Standing::in_service ? 1 : 0;
  }
  return breadth(cluster, count);
}

}  // namespace

Sequence last_disturbance(const ClusterRecord& cluster) {
  Sequence last = cluster.history.recovered_at;
  for (const auto& [id, sequence] : cluster.disturbed_at) last = std::max(last, sequence);
  return last;
}

bool is_due(const IndexEntry& entry, const ClusterRecord& cluster, Sequence last_disturbance) {
  if (entry.checked_at >= last_disturbance) return false;
  if (entry.state == RunState::deleted) return !is_tombstone_safe(entry, cluster);
  if (!entry.sound || entry.checked_at < cluster.history.recovered_at) return true;
  if (entry.workers < machines_to_spread_over(cluster)) return true;
  // A drain gives way while only one other machine is up.
  const auto is_holder = [&](const auto& standing) { return entry.holders.contains(standing.first); };
  if (std::ranges::any_of(cluster.standings, is_holder)) return true;
  return std::ranges::any_of(cluster.disturbed_at, [&](const auto& machine) {
    return machine.second > entry.checked_at && entry.holders.contains(machine.first);
  });
}

void WorkingSet::want(RunId run, Duration duration) {
  wanted_until_[run] = std::max(wanted_until_[run], loop_.now() + duration);
}

void WorkingSet::need(RunId run) {
  want(run, kWhileNeeded);
  needed_.insert(run);
}

bool WorkingSet::is_wanted(const ClusterMap& map, RunId run) const {
  return run == map.latest || run == scrubbing_ || wanted_until_.contains(run);
}

void WorkingSet::update(const ClusterMap& map, Proposal& next, const std::function<Checkup(const Plan&)>& examine) {
  std::erase_if(wanted_until_, [&](const auto& wish) { return wish.second < loop_.now(); });
  std::erase_if(closing_, [&](const auto& run) { return !map.runs.contains(run.first) || is_wanted(next, run.first); });
  std::erase_if(opening_, [&](const auto& run) { return map.runs.contains(run.first); });
  std::erase_if(damaged_, [&](RunId run) { return map.runs.contains(run); });
  if (map.phase == Phase::normal) {
    begin_check(map, examine);
    pass_scrub_on(map, examine);
  }

  std::set<RunId> wanted{next.latest, scrubbing_};
  for (const auto& [run, until] : wanted_until_) wanted.insert(run);
  for (const auto& [run, opening] : opening_) wanted.insert(run);
  const auto has_ended = [](const auto& run) { return !run.second.under_way(); };
  for (const RunId run : wanted) {
    const IndexEntry* entry = index_.find(run);
    if (entry == nullptr || next.runs.contains(run) || damaged_.contains(run)) continue;
    const bool has_room = std::ranges::count_if(next.runs, has_ended) < kMostOpen || run == next.latest ||
                          borrower_of(run, next) != nullptr || needed_.contains(run);
    if (has_room) open(*entry, next);
  }

  needed_.clear();
  for (const auto& [run, plan] : map.runs) {
    const bool settled = plan.is_at_rest() && map.is_fenced(plan) && next.runs.at(run) == plan;
    if (!settled || is_wanted(next, run)) continue;
    const Checkup checkup = examine(plan);
    const bool stalled = has_stalled(plan, checkup);
    if (!checkup.in_use && (checkup.sound || stalled || map.phase != Phase::normal)) close(plan, checkup, next);
  }
}

void WorkingSet::begin_check(const ClusterMap& map, const std::function<Checkup(const Plan&)>& examine) {
  const Sequence disturbed_at = last_disturbance(map);
  if (std::exchange(disturbed_at_, disturbed_at) != disturbed_at) next_check_at_ = loop_.now() + kFailoverGrace;
  if (loop_.now() < next_check_at_ || closing_.size() + opening_.size() >= kMostChecks) return;
  next_check_at_ = loop_.now() + kCheckPause;
  const IndexEntry* unsound = nullptr;
  for (const auto& [run, entry] : index_.entries()) {
    if (map.runs.contains(run) || opening_.contains(run) || damaged_.contains(run)) continue;
    if (is_due(entry, map, disturbed_at)) return void(opening_.try_emplace(run, store_, run));
    if (entry.sound || entry.state == RunState::deleted) continue;
    if (unsound == nullptr || entry.checked_at < unsound->checked_at) unsound = &entry;
  }
  // What stood in the way, such as full disks, can go without any machine coming or going.
  const IndexEntry* last = index_.find(retried_);
  // One that has been mended stays open for some seconds, since it has just been read.
  if (last != nullptr && (last->sound || (map.runs.contains(retried_) && examine(map.runs.at(retried_)).sound)))
    std::tie(retried_, next_retry_at_) = std::pair(0, loop_.now());  // So the next may well be mended too.
  if (unsound == nullptr) next_retry_at_ = loop_.now() + kRetryPause;
  if (loop_.now() < next_retry_at_) return;
  next_retry_at_ = loop_.now() + kRetryPause;
  retried_ = unsound->run;
  opening_.try_emplace(retried_, store_, retried_);
}

void WorkingSet::pass_scrub_on(const ClusterMap& map, const std::function<Checkup(const Plan&)>& examine) {
  if (loop_.now() < next_scrub_at_) return;
  next_scrub_at_ = loop_.now() + kScrubTurn;
  const Plan* present = map.find(scrubbing_);
  if (present != nullptr && !present->under_way() && present->state != RunState::deleted &&
      present->run != map.latest && !examine(*present).scrubbed) {
    return;
  }
  const IndexEntry* oldest = nullptr;
  for (const auto& [run, entry] : index_.entries()) {
    if (map.runs.contains(run) || damaged_.contains(run)) continue;
    if (entry.state == RunState::deleted && is_tombstone_safe(entry, map)) continue;
    if (oldest == nullptr || entry.scrubbed_at < oldest->scrubbed_at) oldest = &entry;
  }
  if (oldest != nullptr) scrubbing_ = oldest->run;
  if (oldest == nullptr && present != nullptr && present->state == RunState::deleted) scrubbing_ = 0;
}

void WorkingSet::open(const IndexEntry& entry, Proposal& next) {
  if (entry.state == RunState::deleted) {
    // Without its graph, which was let go when it was first closed, and may have been sent again for another run.
    next.runs[entry.run] = {{entry.run, RunState::deleted, next.machines}, entry.name};
    next.runs[entry.run].submitted_at = entry.submitted_at;
    next.runs[entry.run].leaves_a_fork = entry.leaves_a_fork;
    next.runs[entry.run].erased = entry.erased;
    next.runs[entry.run].as_host.rivals = entry.rivals;
    return;
  }
  Opening& opening = opening_.try_emplace(entry.run, store_, entry.run).first->second;
  if (opening.loader.damaged() || (opening.plan && !opening.plan->numbering.fits(next.machines))) {
    damaged_.insert(entry.run);
    opening_.erase(entry.run);
  } else if (opening.plan) {
    Plan& plan = next.runs[entry.run] = *opening.plan;
    plan.machines = next.machines;
    next.open[entry.run] = entry.digest;
  } else if (!std::exchange(opening.loading, true)) {
    opening.loader.load(entry.digest, [&opening](std::optional<Plan> plan) {
      opening.loading = false;
      opening.plan = std::move(plan);
    });
  }
}

bool WorkingSet::has_stalled(const Plan& plan, const Checkup& checkup) {
  const std::pair progress{plan.version, checkup.progress};
  Watch& watch = closing_.try_emplace(plan.run, Watch{progress, loop_.now()}).first->second;
  if (watch.progress != progress) watch = {progress, loop_.now()};
  return loop_.now() - watch.progress_at > kCheckPatience;
}

void WorkingSet::close(const Plan& plan, const Checkup& checkup, Proposal& next) const {
  IndexEntry entry = IndexEntry::of(plan);
  entry.digest = next.open.at(plan.run);
  entry.bytes = checkup.bytes;
  entry.holders = checkup.holders;
  entry.workers = checkup.workers;
  entry.sound = checkup.sound;
  entry.checked_at = next.phase == Phase::normal ? next.sequence() : 0;
  const IndexEntry* before = index_.find(plan.run);
  entry.scrubbed_at = checkup.scrubbed || before == nullptr ? next.sequence() : before->scrubbed_at;
  next.entries.push_back(entry);
  next.runs.erase(entry.run);
  if (entry.state != RunState::deleted || entry.graph == BlobName{}) return;
  if (std::ranges::count(index_.undeleted(next), entry.graph, &IndexEntry::graph) == 0)
    next.unused_graphs.push_back(entry.graph);
}

}  // namespace tidelock
