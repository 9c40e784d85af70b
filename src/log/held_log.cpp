#include "log/held_log.hpp"

namespace tidelock {
namespace {
Epoch epoch_of(const Duty& duty) { return duty.segment.epoch; }
}  // namespace

HeldLog::HeldLog(const LogHost& host, LogId log, const std::map<Epoch, FileSizes>& found) : host_(host), log_(log) {
  for (const auto& [epoch, files] : found) {
    Replica& replica = open(epoch, files);
    // Damage is forgotten at a restart, and a loss must not be called off on the word of a file's size.
    for (const Rounds lost : layout().lost.runs()) replica.doubt(lost);
  }
}

Replica& HeldLog::open(Epoch epoch, const FileSizes& found) {
  const ReplicaPlace place{host_.access.directory.run, log_, epoch, layout().frame_bytes};
  return replicas_
      .try_emplace(epoch, host_.access.loop, host_.disk, host_.tuning, place, found, [this] { on_change(); })
      .first->second;
}

Replica* HeldLog::replica(Epoch epoch) {
  const auto found = replicas_.find(epoch);
  return found == replicas_.end() ? nullptr : &found->second;
}

// A role belongs to a process, not a machine: after a restart, the disk may have gone back in time.
bool HeldLog::has_role(std::size_t position) const {
  const Tail& tail = layout().tail;
  return tail.state == TailState::open && tail.pair[position].incarnation == host_.incarnation;
}

void HeldLog::follow_layout() {
  for (const Duty& duty : duties()) open(duty.segment.epoch);
  take_roles();
  const Tail& tail = layout().tail;
  const bool unsaved =
      tail.state == TailState::open && (saved().tail.epoch != tail.epoch || saved().tail.state == TailState::idle);
  for (auto& [epoch, replica] : replicas_) replica.hold(unsaved && epoch == tail.epoch, saved().disk_full);
  trim();
  for (AppendSession& writer : writers_) writer.advance();
}

void HeldLog::take_roles() {
  const Tail& tail = layout().tail;
  const auto fence = [&](auto& role, bool still_mine) {
    if (!role || (still_mine && role->epoch() == tail.epoch)) return;
    replicas_.at(role->epoch()).drop_unwritten();
    writers_.clear();
    role.reset();
    wake_followers();
  };
  fence(head_, has_role(0));
  fence(backup_, has_role(1));
  if (has_role(0) && !head_) {
    head_ = std::make_unique<Head>(host_.access, log_, open(tail.epoch), [this] { on_change(); });
  }
  if (has_role(1) && !backup_) backup_ = std::make_unique<Backup>(tail, open(tail.epoch));
}

void HeldLog::release(Epoch epoch) {
  const Segment* segment = layout().find_segment(epoch);
  Replica* copy = replica(epoch);
  if (segment == nullptr || copy == nullptr || !copy->idle()) return;
  TL_ASSERT(segment->holders.size() >= 2 && epoch < layout().tail.epoch);
  if (std::ranges::count(duties(), epoch, epoch_of) > 0) return;
  copy->trim(kForever);
  replicas_.erase(epoch);
}

// Files that no segment accounts for stay. They hold what was never acknowledged, or what a recovery has not heard of.
void HeldLog::trim() {
  const std::vector<Duty> mine = duties();
  for (auto entry = replicas_.begin(); entry != replicas_.end();) {
    auto& [epoch, replica] = *entry;
    const bool needed = std::ranges::count(mine, epoch, epoch_of) > 0;
    if (!needed) replica.drop_unwritten();
    TL_ASSERT(saved().trimmed <= layout().trimmed);
    replica.trim(saved().trimmed);
    entry = !needed && replica.idle() && !replica.has_files() ? replicas_.erase(entry) : std::next(entry);
  }
}

std::vector<Duty> HeldLog::duties() const {
  const MachineId self = host_.access.self;
  const Rounds kept{layout().trimmed, kForever};
  std::vector<Duty> duties;
  for (const Segment& segment : layout().sealed) {
    if (std::ranges::count(segment.holders, self) == 0) continue;
    duties.push_back({{segment.epoch, segment.rounds.within(kept), segment.holders}});
  }
  // Of an abandoned tail it need fetch nothing, but must be able to say how far its copy goes.
  for (const Abandoned& old : layout().abandoned) {
    const bool listed = std::ranges::count(duties, old.epoch, epoch_of) > 0;
    if (old.held_by(self) && !listed) duties.push_back({{old.epoch, {}, {}}});
  }
  const Tail& tail = layout().tail;
  if (tail.state == TailState::copying && std::ranges::count(tail.next, self, &Holder::machine) > 0) {
    duties.push_back({{tail.epoch, tail.copy, tail.holders()}, true});
  } else if (std::ranges::count(tail.spares, self) > 0) {
    duties.push_back({{tail.epoch, Rounds{tail.first, tail.spared_end}.within(kept), tail.holders()}});
  } else if (tail.state != TailState::idle && std::ranges::count(tail.pair, self, &Holder::machine) > 0) {
    const auto replica = replicas_.find(tail.epoch);
    const Round end = replica == replicas_.end() ? 0 : replica->second.synced_end();
    duties.push_back({{tail.epoch, Rounds{tail.first, end}.within(kept), tail.holders()}});
  }
  return duties;
}

void HeldLog::on_change() {
  if (backup_) backup_->answer();
  if (head_ || backup_) evict_the_past(replicas_.at(head_ ? head_->epoch() : backup_->epoch()));
  if (layout().tail.is_being_sealed()) host_.on_news();
  if (!head_) return;
  head_->time_commits(layout().is_feed ? host_.latencies->feeds : host_.latencies->outputs);
  for (AppendSession& writer : writers_) writer.advance();
  if (std::exchange(committed_, {head_->epoch(), head_->committed()}) != committed_) wake_followers();
}

// A log would otherwise fill all memory with what nobody reads again, and each write would have to find new pages.
void HeldLog::evict_the_past(Replica& tail) {
  tail.evict_behind(head_ && layout().is_feed ? std::min(furthest_read_, tail.synced_end()) : tail.synced_end());
}

void HeldLog::wake_followers() {
  for (const Task& task : std::exchange(followers_, {})) task();
}

void HeldLog::tick() {
  std::erase_if(writers_, [](const AppendSession& writer) { return writer.closed(); });
  for (AppendSession& writer : writers_) writer.keep_alive();
  if (backup_) backup_->answer();
  wake_followers();
  trim();
}

void HeldLog::adopt_writer(ConnectionPtr connection, const Message& first) {
  if (!head_ || head_->epoch() < expect<Append>(first).epoch) return;
  writers_.emplace_back(host_.access, log_, *head_, furthest_read_, std::move(connection), first);
}

void HeldLog::adopt_head(ConnectionPtr connection, const Message& first) {
  if (backup_ && backup_->epoch() == expect<Replicate>(first).epoch && connection->may_write()) {
    backup_->adopt(std::move(connection), first);
  }
}

Holding HeldLog::holding() const {
  const Tail& tail = layout().tail;
  Holding holding{.log = log_, .committed = committed_.first == tail.epoch ? committed_.second : 0};
  holding.fence_saved = saved().tail.epoch == tail.epoch && saved().tail.is_being_sealed();
  holding.has_writers = !std::ranges::all_of(writers_, &AppendSession::closed);
  for (const auto& [epoch, replica] : replicas_) {
    if (!replica.loaded()) continue;
    holding.copies.push_back({epoch, replica.durable()});
    if (epoch != tail.epoch) continue;
    holding.committed = std::max(holding.committed, replica.commit_mark());
    // A write that is still on its way can no longer be acknowledged by this machine, so there is no need to wait.
    holding.fenced = tail.state != TailState::open;
    holding.decayed = replica.decayed();
    holding.heard = head_ ? head_->heard() : 0;
    holding.in_memory_from = head_ ? head_->in_memory_from() : kForever;
    holding.synced_end = std::max(tail.first, replica.synced_end());
  }
  return holding;
}

bool HeldLog::disk_full() const {
  return std::ranges::any_of(replicas_, [](const auto& entry) { return entry.second.disk_full(); });
}

bool HeldLog::behind() const {
  return std::ranges::any_of(replicas_, [](const auto& entry) { return entry.second.behind(); });
}

}  // namespace tidelock
