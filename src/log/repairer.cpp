#include "log/repairer.hpp"

#include <algorithm>

namespace tidelock {
namespace {
constexpr Duration kLookPeriod = 100ms;
constexpr Duration kDiskPoll = 1ms;
constexpr Duration kPressMemory = 1s;
constexpr Duration kBatchTime = 300ms;  // One that takes less is doubled, and one that takes twice as long is halved.
constexpr int kMostHalvings = 4;
constexpr std::uint64_t kLeastSkippedBytes = 8 * kMiB;
constexpr std::size_t kBackgroundJobs = 2;
constexpr std::uint64_t kMostDueBytes = 256 * kMiB;  // A repair that was held up does not make all of that good.

LogAccess urgently(LogAccess access) {
  access.urgent = true;
  return access;
}

Rounds first_gap(const RoundSet& has, const RoundSet& wanted, Round from) {
  for (const Rounds run : wanted.runs()) {
    const Round first = has.reach(std::max(run.first, from));
    if (first < run.end) return {first, std::min(run.end, has.next(first))};
  }
  return {};
}

}  // namespace

Repairer::Job::Job(LogAccess access, LogId log)
    : urgent(access.urgent), gatherer(access, log), unthrottled(urgently(access), log) {}

Repairer::Repairer(const LogHost& host, HeldLogs& logs)
    : host_(host), logs_(logs), ticker_(host.access.loop, kLookPeriod, [this] { look(); }) {}

void Repairer::press(LogId log, CopyId id) { pressed_until_[{log, id}] = host_.access.loop.now() + kPressMemory; }

void Repairer::undo(LogId log, CopyId id) {
  if (begun_from_nothing_.contains({log, id}) && logs_.at(log).begin_again(id)) jobs_.erase({log, id});
}

void Repairer::look() {
  std::erase_if(pressed_until_, [&](const auto& each) { return each.second < host_.access.loop.now(); });
  for (auto& [key, job] : jobs_) job.needed = false;
  std::set<LogId> paced;
  for (auto& [log, held] : logs_) {
    const Tail& tail = host_.access.directory.logs[log].tail;
    for (const Duty& duty : held.duties()) {
      const Replica* replica = held.replica(duty.id());
      if (!replica->loaded() || replica->durable().covers(duty.kept)) continue;
      const Key key{log, duty.id()};
      LogAccess access = host_.access;
      access.urgent = duty.urgent || pressed_until_.contains(key);
      if (jobs_.contains(key) && jobs_.at(key).urgent != access.urgent) jobs_.erase(key);
      Job& job = jobs_.try_emplace(key, access, log).first->second;
      job.needed = true;
      job.holds_log_up = duty.urgent;
      if (!job.urgent && tail.state == TailState::open && tail.ensemble.code.is_mirror() &&
          duty.segment.code.is_mirror() &&
          replica->durable().missing(duty.kept).count() * replica->format().record_bytes() > kLogBatchBytes)
        paced.insert(log);
    }
  }
  std::erase_if(paces_, [&](const auto& pace) { return !paced.contains(pace.first); });
  for (const LogId log : paced) watch_growth(log);
  std::erase_if(jobs_, [](const auto& entry) { return !entry.second.needed; });
  std::erase_if(begun_from_nothing_, [&](const Key& key) { return !jobs_.contains(key); });
  start_jobs();
}

void Repairer::watch_growth(LogId log) {
  Pace& pace = paces_.try_emplace(log, host_.access, log).first->second;
  if (std::exchange(pace.is_asking, true)) return;
  const std::uint64_t frame_bytes = host_.access.directory.logs[log].frame_bytes;
  pace.prober.ask_end([&pace, frame_bytes](std::optional<LogReader::End> end) {
    pace.is_asking = false;
    if (!end) return;
    const Round grown = end->committed - std::min(end->committed, std::exchange(pace.end, end->committed));
    pace.due_bytes = std::min(kMostDueBytes, pace.due_bytes + grown * frame_bytes);
  });
}

// They take turns, or a few that keep timing out would starve the others.
void Repairer::start_jobs() {
  const auto start = [this](Key key, Job& job) {
    job.active = true;
    step(key, job);
  };
  std::size_t active = 0;
  std::size_t urgent = 0;
  std::vector<std::tuple<bool, Time, Key>> rested;
  for (auto& [key, job] : jobs_) {
    if (job.needed && !job.active && job.holds_log_up) start(key, job);
    active += job.active ? 1 : 0;
    urgent += job.active && job.urgent ? 1 : 0;
    if (job.needed && !job.active && job.resume_at <= host_.access.loop.now())
      rested.emplace_back(!job.urgent, job.resume_at, key);
  }
  const std::size_t most = std::min(rested.size(), kBackgroundJobs);
  std::ranges::partial_sort(rested, rested.begin() + static_cast<std::ptrdiff_t>(most));
  for (const auto& [is_throttled, since, key] : std::span(rested).first(most)) {
    if ((is_throttled ? active : urgent++) >= kBackgroundJobs) return;
    ++active;
    start(key, jobs_.at(key));
  }
}

// This leads to no look, since that takes a pass over every segment of every log.
void Repairer::rest(Job& job) {
  job.active = false;
  job.cursor = 0;
  job.room.reset();
  job.resume_at = host_.access.loop.now() + 5 * kLookPeriod;
  if (std::exchange(is_start_due_, true)) return;
  host_.access.loop.after(kDiskPoll, life_.guard([this] {
    is_start_due_ = false;
    start_jobs();
  }));
}

void Repairer::step(Key key, Job& job) {
  HeldLog& held = logs_.at(key.first);
  const std::vector<Duty> duties = held.duties(key.second.first);
  const auto duty = std::ranges::find(duties, key.second, &Duty::id);
  job.needed = duty != duties.end() && !held.replica(key.second)->durable().covers(duty->kept);
  if (!job.needed) return rest(job);

  const Replica& replica = *held.replica(key.second);
  const auto again = job.life.guard([this, key, &job] { step(key, job); });
  // What it fetched last, or was sent before a fence, is still on its way to the disk.
  if (job.cursor > 0 ? replica.queued_bytes() > 2 * kLogBatchBytes
                     : !replica.idle() && replica.synced_end() < duty->segment.rounds.end) {
    return host_.access.loop.after(replica.disk_full() ? kLookPeriod : kDiskPoll, again);
  }
  skip_what_goes_first(job, host_.access.directory.logs[key.first], replica, *duty);
  const Rounds gap = first_gap(replica.durable(), duty->kept, job.cursor);
  if (gap.empty()) {
    if (!duty->urgent || replica.idle()) return rest(job);
    return host_.access.loop.after(kDiskPoll, again);
  }

  if (!job.holds_log_up && !finds_room(job, replica, *duty)) return rest(job);
  const bool is_sealed = host_.access.directory.logs[key.first].find_segment(key.second.first) != nullptr;
  if (is_sealed && !replica.has_files() && replica.idle()) begun_from_nothing_.insert(key);
  fetch(key, job, *duty, gap);
}

// A log that is being trimmed loses its old rounds while they are fetched. So the first pass takes the newer half.
void Repairer::skip_what_goes_first(Job& job, const LogLayout& log, const Replica& replica, const Duty& duty) {
  if (std::exchange(job.has_skipped, true) || job.urgent || log.trimmed == 0 || log.tail.state == TailState::idle)
    return;
  const Rounds gap = first_gap(replica.durable(), duty.kept, log.trimmed);
  if (gap.count() * log.frame_bytes > kLeastSkippedBytes) job.cursor = gap.first + gap.count() / 2;
}

// Records that have decayed are mended in place, and take no room.
bool Repairer::finds_room(Job& job, const Replica& replica, const Duty& duty) const {
  const std::uint64_t lacking = job.room ? *job.room
                                         : replica.decayed().missing(replica.durable().missing(duty.kept)).count() *
                                               replica.format().record_bytes();
  job.room.reset();
  job.room = host_.disk.book(lacking, leaving_bytes_);
  if (job.room || !job.urgent) return job.room != nullptr;
  return lacking <= kLogBatchBytes || host_.disk.free_bytes() >= last_copy_leaves_bytes_;
}

void Repairer::fetch(Key key, Job& job, const Duty& duty, Rounds gap) {
  Segment segment = duty.segment;
  std::erase(segment.holders, Holder{host_.access.self, duty.shard});
  const auto is_behind = [this, log = key.first] {
    return paces_.contains(log) && paces_.at(log).due_bytes >= kLogBatchBytes;
  };
  if (!job.urgent && duty.shard != kWhole) {
    const Round most = Gatherer::most_rounds(host_.access.directory.logs[key.first], segment.code);
    gap.end = std::min(gap.end, gap.first + std::max<Round>(1, most >> job.halvings));
  }
  const Time began = host_.access.loop.now();
  (is_behind() ? job.unthrottled : job.gatherer)
      .gather(segment, gap, duty.shard,
              [this, key, &job, gap, is_behind, began, k = duty.shard == kWhole ? 1 : segment.code.k](
                  const Frames& frames, Round next_held) {
                Replica* replica = logs_.at(key.first).replica(key.second);
                if (replica != nullptr) replica->store(frames.first, frames.records);
                if (job.room) *job.room -= std::min<std::uint64_t>(*job.room, frames.records.size());
                job.cursor = frames.records.empty() ? std::min(gap.end, next_held) : frames.end();
                if (const auto pace = paces_.find(key.first); pace != paces_.end())
                  pace->second.due_bytes -= std::min<std::uint64_t>(pace->second.due_bytes, frames.records.size());
                if (job.urgent || is_behind()) return step(key, job);
                const Duration took = host_.access.loop.now() - began;
                if (took < kBatchTime) job.halvings = std::max(0, job.halvings - 1);
                if (took > 2 * kBatchTime) job.halvings = std::min(kMostHalvings, job.halvings + 1);
                await_turn(key, job, frames.records.size() * k);  // To make one shard, it may have been sent k.
              });
}

void Repairer::await_turn(Key key, Job& job, std::uint64_t fetched_bytes) {
  Throttle& throttle = *host_.throttle;
  throttle.spend(fetched_bytes);
  throttle.receiving.spend(fetched_bytes);
  const Task go_on = job.life.guard([this, key, &job] { step(key, job); });
  throttle.when_allowed([&throttle, go_on] { throttle.receiving.when_allowed(go_on); });
}

}  // namespace tidelock
