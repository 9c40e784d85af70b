#include "log/held_log.hpp"

namespace tidelock {

HeldLog::HeldLog(const LogHost& host, Witness& witness, LogId log, const FoundFiles& found)
    : host_(host), witness_(witness), log_(log), role_((*host.roles)[{host.access.directory.run, log}]) {
  for (const auto& [id, copy] : found) {
    Replica& replica = open(id, copy.k, copy.files);
    // Damage is forgotten at a restart, and a loss must not be called off on the word of a file's size.
    for (const Rounds lost : layout().lost.runs()) replica.doubt(lost);
    for (const Rounds lost : layout().recompute.runs()) replica.doubt(lost);
  }
}

Replica& HeldLog::open(CopyId id, std::uint8_t k, const FileSizes& found) {
  const ReplicaPlace place{host_.access.directory.run, log_, id.first, layout().frame_bytes, id.second, k};
  // A stray file may have claimed this epoch before it was opened, and under another code.
  if (const Replica* stray = replica(id); stray != nullptr && stray->place().k != k && id.second != kWhole)
    replicas_.erase(id);
  return replicas_.try_emplace(id, host_.access.loop, host_.disk, host_.tuning, place, found, [this] { on_change(); })
      .first->second;
}

Replica* HeldLog::replica(CopyId id) {
  const auto found = replicas_.find(id);
  return found == replicas_.end() ? nullptr : &found->second;
}

std::optional<std::size_t> HeldLog::membership() const {
  const std::vector<Member>& members = layout().tail.ensemble.members;
  const auto self = std::ranges::find(members, host_.access.self, &Member::machine);
  if (self == members.end() || layout().tail.state == TailState::idle) return std::nullopt;
  return self - members.begin();
}

void HeldLog::follow_layout() {
  for (const Duty& duty : duties()) open(duty.id(), duty.segment.code.k);
  take_roles();
  take_successor_role();
  const Tail& tail = layout().tail;
  const auto is_unsaved = [&](Epoch epoch) {
    if (tail.successor && tail.successor->epoch == epoch) return !saved().names(epoch);
    return tail.epoch == epoch && !saved().has_tail(epoch);
  };
  for (auto& [id, replica] : replicas_)
    replica.hold(tail.state == TailState::open && is_unsaved(id.first), saved().disk_full);
  trim();
  if (follower_) follower_->note_plan(saved().has_tail(tail.epoch));
  if (!head_) return;
  head_->note_plan(saved().has_tail(tail.epoch));
  commit();
}

// A role belongs to a process, not a machine: after a restart, the disk may have gone back in time.
// What is unwritten at a fence is still written, since others may have acknowledged it.
void HeldLog::take_roles() {
  const Tail& tail = layout().tail;
  const std::optional<std::size_t> member = membership();
  const bool has_role =
      member && tail.state == TailState::open && tail.ensemble.members[*member].incarnation == host_.incarnation;
  if (successor_follower_ && successor_follower_->epoch() == tail.epoch) follower_ = std::move(successor_follower_);
  if (head_ && head_->successor() != nullptr && head_->successor()->epoch() == tail.epoch) {
    head_->switch_to_successor();
    wake_readers();
  }
  const auto fence = [&](auto& role) {
    if (!role || (has_role && role->epoch() == tail.epoch)) return;
    writers_.clear();
    if (head_) bequest_ = head_->bequeath();
    role.reset();
    wake_readers();
  };
  fence(head_);
  fence(follower_);
  auto bequest = tail.is_being_sealed() ? std::nullopt : std::exchange(bequest_, std::nullopt);
  if (!has_role || head_ || follower_) return;
  if (layout().is_feed) witness_.note_role(log_, tail.ensemble.code);
  Replica& replica = replicas_.at({tail.epoch, tail.ensemble.code.shard_of(*member)});
  if (member == 0)
    head_ = std::make_unique<Head>(host_.access, host_.tuning, log_, replica, witness_, furthest_read_,
                                   [this] { on_change(); });
  if (head_ && host_.holds_new_heads) head_->await_limit();
  if (head_ && bequest) head_->inherit(std::move(*bequest));
  if (member != 0) follower_ = std::make_unique<Follower>(replica, witness_, tail.first);
}

void HeldLog::take_successor_role() {
  const Tail& tail = layout().tail;
  const bool is_open = tail.state == TailState::open && tail.successor;
  if (successor_follower_ && !(is_open && successor_follower_->epoch() == tail.successor->epoch))
    successor_follower_.reset();
  if (!is_open) return;
  const Ensemble& ensemble = tail.successor->ensemble;
  const auto self = std::ranges::find(ensemble.members, host_.access.self, &Member::machine);
  if (self == ensemble.members.end() || self->incarnation != host_.incarnation) return;
  const std::size_t member = self - ensemble.members.begin();
  Replica& replica = replicas_.at({tail.successor->epoch, ensemble.code.shard_of(member)});
  if (member == 0 && head_ && head_->successor() == nullptr) head_->begin_successor(*tail.successor, replica);
  if (member != 0 && !successor_follower_)
    successor_follower_ = std::make_unique<Follower>(replica, witness_, std::nullopt);
}

void HeldLog::release(CopyId id) {
  const Segment* segment = layout().find_segment(id.first);
  Replica* copy = replica(id);
  if (segment == nullptr || copy == nullptr || !copy->idle()) return;
  // No coordinator writes such a layout. It came over the wire, so it is no reason to delete a copy, or to stop.
  if (segment->holders.size() < 2 || id.first >= layout().tail.epoch) return;
  if (std::ranges::count(duties(id.first), id, &Duty::id) > 0) return;
  copy->trim(kForever);
  replicas_.erase(id);
}

bool HeldLog::begin_again(CopyId id) {
  const Segment* segment = layout().find_segment(id.first);
  Replica* copy = replica(id);
  if (segment == nullptr || copy == nullptr || !copy->idle() || !copy->has_files()) return false;
  if (copy->durable().covers(layout().kept(segment->rounds))) return false;  // It may have been counted on by now.
  copy->trim(kForever);
  replicas_.erase(id);
  open(id, segment->code.k);
  return true;
}

// Files that no segment accounts for stay. They hold what was never acknowledged, or what a recovery has not heard of.
void HeldLog::trim() {
  std::vector<CopyId> mine;
  for (const Duty& duty : duties()) mine.push_back(duty.id());
  std::ranges::sort(mine);
  for (auto entry = replicas_.begin(); entry != replicas_.end();) {
    auto& [id, replica] = *entry;
    const bool needed = std::ranges::binary_search(mine, id);
    if (!needed) replica.drop_unwritten();
    TL_ASSERT(saved().trimmed <= layout().trimmed);
    replica.trim(saved().trimmed, saved().pinned);
    entry = !needed && replica.idle() && !replica.has_files() ? replicas_.erase(entry) : std::next(entry);
  }
}

std::vector<Duty> HeldLog::duties(std::optional<Epoch> only) const {
  std::vector<Duty> duties;
  std::size_t rivals_from = 0;  // No earlier duty is of the epoch at hand.
  const auto add = [&](const Segment& segment, Rounds rounds, const Holder& holder, bool urgent) {
    if (holder.machine != host_.access.self || only.value_or(segment.epoch) != segment.epoch) return;
    // A layout may name one epoch in several places, and the duty is then all that they ask.
    const std::span rivals = std::span(duties).subspan(rivals_from);
    const auto rival = std::ranges::find(rivals, CopyId{segment.epoch, holder.shard}, &Duty::id);
    const bool is_new = rival == rivals.end();
    Duty& duty = is_new ? duties.emplace_back(Duty{segment, holder.shard}) : *rival;
    for (const Holder& other : is_new ? std::span<const Holder>{} : segment.holders) {
      if (std::ranges::count(duty.segment.holders, other) == 0) duty.segment.holders.push_back(other);
    }
    duty.urgent |= urgent;
    duty.kept.add(layout().kept(rounds));
    duty.segment.rounds = {duty.kept.next(0), std::max(rounds.end, duty.kept.end())};
  };
  for (const Segment& segment : layout().sealed) {
    rivals_from = duties.size();
    for (const Holder& holder : segment.holders) add(segment, segment.rounds, holder, false);
  }
  rivals_from = 0;
  if (const std::optional<Segment>& returned = layout().returned) {
    for (const Holder& holder : returned->holders) add(*returned, returned->rounds, holder, true);
  }
  // Of an abandoned tail it need fetch nothing, but must be able to say how far its copy goes.
  for (const Abandoned& old : layout().abandoned) {
    for (const Holder& holder : old.ensemble.holders()) add({old.epoch, {}, {}, old.ensemble.code}, {}, holder, false);
  }
  const Tail& tail = layout().tail;
  // A successor's members fetch nothing either, until it is the tail.
  for (const Holder& holder : tail.successor ? tail.successor->ensemble.holders() : std::vector<Holder>{})
    add({tail.successor->epoch, {}, {}, tail.successor->ensemble.code}, {}, holder, false);
  const Segment segment = tail.as_segment();
  for (const Holder& holder : segment.holders) {
    if (holder.machine != host_.access.self) continue;
    const auto replica = replicas_.find({tail.epoch, holder.shard});
    const Round end = std::max(tail.spared_end, replica == replicas_.end() ? 0 : replica->second.synced_end());
    const bool copying = tail.state == TailState::copying;
    add(segment, copying ? tail.copy : Rounds{tail.first, end}, holder, copying);
  }
  return duties;
}

void HeldLog::on_change() {
  if (follower_) follower_->answer();
  if (successor_follower_) successor_follower_->answer();
  if (const Replica* tail = tail_replica()) role_.synced_end = {tail->place().epoch, tail->synced_end()};
  if (const Replica* next = successor_replica()) role_.successor_synced_end = {next->place().epoch, next->synced_end()};
  evict_the_past();
  if (layout().tail.is_being_sealed()) host_.on_news();
  if (head_) commit();
}

void HeldLog::commit() {
  head_->commit(layout().is_feed ? host_.latencies->feeds : host_.latencies->outputs);
  const bool has_moved = std::exchange(role_.committed, {head_->epoch(), head_->committed()}) != role_.committed;
  role_.flagged = {head_->epoch(), head_->flagged()};
  if (const Fanout* next = head_->successor()) role_.successor_committed = {next->epoch(), head_->committed()};
  for (AppendSession& writer : writers_) writer.advance();
  if (has_moved) wake_readers();
}

// A log would otherwise fill all memory with what nobody reads again, and each write would have to find new pages.
void HeldLog::evict_the_past() {
  const Round wanted_from = head_ && layout().is_feed ? furthest_read_ : kForever;
  for (Replica* copy : {tail_replica(), successor_replica()}) {
    if (copy != nullptr) copy->evict_behind(std::min(wanted_from, copy->synced_end()));
  }
}

Replica* HeldLog::tail_replica() const {
  if (head_) return &head_->replica();
  return follower_ ? &follower_->replica() : nullptr;
}

Replica* HeldLog::successor_replica() const {
  if (head_ && head_->successor() != nullptr) return &head_->successor()->replica();
  return successor_follower_ ? &successor_follower_->replica() : nullptr;
}

void HeldLog::wake_readers() {
  for (const Task& task : std::exchange(readers_, {})) task();
}

void HeldLog::limit(Round end) {
  if (!head_ || !head_->limit(end)) return;
  for (AppendSession& writer : writers_) writer.advance();
}

void HeldLog::tick() {
  if (head_) head_->tick();
  std::erase_if(writers_, [](const AppendSession& writer) { return writer.closed(); });
  for (AppendSession& writer : writers_) writer.keep_alive();
  if (follower_) follower_->answer();
  if (successor_follower_) successor_follower_->answer();
  wake_readers();
  trim();
}

void HeldLog::adopt_writer(ConnectionPtr connection, const Message& first) {
  if (!head_ || head_->epoch() < expect<Append>(first).epoch) return;
  head_->note_writer();
  const auto own_copy = [this](Epoch epoch) {
    const Segment* segment = layout().find_segment(epoch);
    return segment != nullptr && segment->is_held_by(host_.access.self) ? replica({epoch, kWhole}) : nullptr;
  };
  writers_.emplace_back(host_.access, log_, *head_, furthest_read_, std::move(connection), first, own_copy,
                        source_token());
}

void HeldLog::fence_old_sources() {
  for (AppendSession& writer : writers_) writer.fence_unless(source_token());
}

void HeldLog::adopt_head(ConnectionPtr connection, const Message& first) {
  for (Follower* follower : {follower_.get(), successor_follower_.get()}) {
    if (follower != nullptr && follower->epoch() == expect<Replicate>(first).epoch && connection->may_write())
      return follower->adopt(std::move(connection), first);
  }
}

Holding HeldLog::holding() const {
  const Tail& tail = layout().tail;
  const auto in_tail = [&](std::pair<Epoch, Round> mark) { return mark.first == tail.epoch ? mark.second : 0; };
  Holding holding{.log = log_, .committed = std::max(in_tail(role_.committed), in_tail(role_.successor_committed))};
  holding.fence_saved = saved().tail.epoch == tail.epoch && saved().tail.is_being_sealed() &&
                        saved().tail.as_segment().is_held_by(host_.access.self);
  holding.has_gone_on = role_.synced_end.first > tail.epoch;
  holding.has_writers = std::ranges::any_of(writers_, &AppendSession::is_writing);
  holding.flagged = in_tail(role_.flagged);
  for (const AppendSession& writer : writers_) {
    const HostId host = writer.sender().host;
    if (host != 0 && writer.is_writing() && std::ranges::count(holding.senders, host) == 0)
      holding.senders.push_back(host);
    if (writer.sender().token == 0 && writer.is_writing())
      holding.sender_trip_ms = std::max(holding.sender_trip_ms, writer.round_trip_ms());
  }
  if (head_)
    std::tie(holding.heard, holding.in_memory_from, holding.laggard, holding.overdue_end) =
        std::tuple(head_->heard(), head_->in_memory_from(), head_->laggard(), head_->overdue_end());
  if (const Fanout* next = head_ ? head_->successor() : nullptr; next != nullptr && head_->committed() >= next->first())
    holding.successor_first = next->first();
  const std::optional<std::size_t> member = membership();
  for (const auto& [id, replica] : replicas_) {
    holding.saved_bytes += replica.saved_bytes();
    if (!replica.loaded()) continue;
    const bool has_remains =
        std::ranges::any_of(layout().lost.runs(), [&copy = replica](Rounds lost) { return copy.has_files(lost); });
    holding.copies.push_back({id.first, replica.durable(), id.second, 0, replica.files_end(), has_remains});
    if (id.first == tail.epoch) holding.committed = std::max(holding.committed, replica.commit_mark());
    if (!member || id != CopyId{tail.epoch, tail.ensemble.code.shard_of(*member)}) continue;
    // A write that is still on its way can no longer be acknowledged by this machine, so there is no need to wait.
    holding.fenced = tail.state != TailState::open && witness_.loaded();
    holding.witnessed = witness_.at_most(log_);
    holding.decayed = replica.decayed();
    holding.synced_end = std::max({tail.first, in_tail(role_.synced_end), in_tail(role_.successor_synced_end)});
  }
  return holding;
}

bool HeldLog::loading() const {
  return std::ranges::any_of(replicas_, [](const auto& entry) { return !entry.second.loaded(); });
}

bool HeldLog::disk_full() const {
  return std::ranges::any_of(replicas_, [](const auto& entry) { return entry.second.disk_full(); });
}

Duration HeldLog::write_latency() const { return tail_replica() != nullptr ? tail_replica()->write_latency() : 0ns; }

bool HeldLog::is_fresh(Round round) const {
  constexpr std::size_t kFreshBytes = 128 * kMiB;
  const Round end = std::max(layout().tail.first, tail_replica() != nullptr ? tail_replica()->synced_end() : 0);
  return layout().tail.state != TailState::idle && round + kFreshBytes / layout().frame_bytes >= end;
}

}  // namespace tidelock
