#include "log/repairer.hpp"

#include <set>

namespace tidelock {
namespace {
constexpr Duration kLookPeriod = 100ms;
constexpr Duration kDiskPoll = 1ms;
constexpr Duration kPressMemory = 1s;
constexpr std::size_t kBackgroundJobs = 2;
}  // namespace

Repairer::Repairer(const LogHost& host, HeldLogs& logs)
    : host_(host), logs_(logs), ticker_(host.access.loop, kLookPeriod, [this] { look(); }) {}

void Repairer::press(LogId log, CopyId id) { pressed_until_[{log, id}] = host_.access.loop.now() + kPressMemory; }

void Repairer::look() {
  std::erase_if(pressed_until_, [&](const auto& each) { return each.second < host_.access.loop.now(); });
  std::size_t active = 0;
  std::size_t pressing = 0;
  for (auto& [key, job] : jobs_) {
    job.needed = false;
    active += job.active ? 1 : 0;
    pressing += job.active && job.urgent ? 1 : 0;
  }
  const auto start = [&](Key key) {
    Job& job = jobs_.at(key);
    job.active = true;
    ++active;
    pressing += job.urgent ? 1 : 0;
    step(key, job);
  };
  std::set<std::pair<Time, Key>> rested;  // They take turns, or a few that keep timing out would starve the others.
  for (auto& [log, held] : logs_) {
    for (const Duty& duty : held.duties()) {
      const Replica* replica = held.replica(duty.id());
      if (!replica->loaded() || replica->durable().covers(duty.kept)) continue;
      const Key key{log, duty.id()};
      LogAccess access = host_.access;
      access.urgent = duty.urgent || pressed_until_.contains(key);
      if (jobs_.contains(key) && jobs_.at(key).urgent != access.urgent) jobs_.erase(key);
      Job& job = jobs_.try_emplace(key, access, log).first->second;
      job.needed = true;
      if (job.active) continue;
      if (duty.urgent) {
        start(key);
      } else if (job.resume_at <= host_.access.loop.now()) {
        rested.emplace(job.resume_at, key);
      }
    }
  }
  for (const auto& [since, key] : rested) {
    if (jobs_.at(key).urgent && pressing < kBackgroundJobs) start(key);
  }
  for (const auto& [since, key] : rested) {
    if (!jobs_.at(key).urgent && active < kBackgroundJobs) start(key);
  }
  std::erase_if(jobs_, [](const auto& entry) { return !entry.second.needed; });
}

void Repairer::rest(Job& job) {
  job.active = false;
  job.cursor = 0;
  job.resume_at = host_.access.loop.now() + 5 * kLookPeriod;
  // A look takes a pass over all the logs, and a thousand jobs may end together.
  if (std::exchange(is_look_due_, true)) return;
  host_.access.loop.after(kDiskPoll, life_.guard([this] {
    is_look_due_ = false;
    look();
  }));
}

void Repairer::step(Key key, Job& job) {
  HeldLog& held = logs_.at(key.first);
  const std::vector<Duty> duties = held.duties(key.second.first);
  const auto duty = std::ranges::find(duties, key.second, &Duty::id);
  if (duty == duties.end()) return rest(job);

  const Replica& replica = *held.replica(key.second);
  const auto again = job.life.guard([this, key, &job] { step(key, job); });
  // What it fetched last, or was sent before a fence, is still on its way to the disk.
  if (job.cursor > 0 ? replica.queued_bytes() > 2 * kLogBatchBytes
                     : !replica.idle() && replica.synced_end() < duty->segment.rounds.end) {
    return host_.access.loop.after(replica.disk_full() ? kLookPeriod : kDiskPoll, again);
  }
  const RoundSet gaps = replica.durable().missing(duty->kept.within(Rounds{job.cursor, kForever}));
  if (gaps.empty()) {
    if (!duty->urgent || replica.idle()) return rest(job);
    return host_.access.loop.after(kDiskPoll, again);
  }

  fetch(key, job, *duty, gaps.runs().front());
}

void Repairer::fetch(Key key, Job& job, const Duty& duty, Rounds gap) {
  Segment segment = duty.segment;
  std::erase(segment.holders, Holder{host_.access.self, duty.shard});
  job.gatherer.gather(
      segment, gap, duty.shard,
      [this, key, &job, gap, k = duty.shard == kWhole ? 1 : segment.code.k](const Frames& frames, Round next_held) {
        Replica* replica = logs_.at(key.first).replica(key.second);
        if (replica != nullptr) replica->store(frames.first, frames.records);
        job.cursor = frames.records.empty() ? std::min(gap.end, next_held) : frames.end();
        if (job.urgent) return step(key, job);
        host_.throttle->spend(frames.records.size() * k);  // To make one shard, it may have been sent k.
        host_.throttle->when_allowed(job.life.guard([this, key, &job] { step(key, job); }));
      });
}

}  // namespace tidelock
