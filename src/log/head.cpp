#include "log/head.hpp"

#include <spdlog/spdlog.h>

namespace tidelock {
namespace {
constexpr Duration kSuccessorPatience = 2s;
}

Head::Head(LogAccess access, const LogTuning& tuning, LogId log, Replica& replica, Witness& witness,
           const Round& furthest_read, Task on_change)
    : access_(access),
      tuning_(tuning),
      log_(log),
      witness_(witness),
      furthest_read_(furthest_read),
      on_change_(std::move(on_change)),
      committed_(layout().tail.first),
      tail_(open(layout().tail, replica)) {
  const std::vector<Segment>& sealed = layout().sealed;
  if (sealed.empty() || sealed.back().holders.empty() || sealed.back().holders.front().machine == access.self) return;
  takeover_ = {access.loop.now()};
  tail_->connect();  // Or the handshakes would wait behind all that the writer has kept.
}

void Head::note_writer() {
  if (takeover_ && !takeover_->writer_came_at) takeover_->writer_came_at = access_.loop.now();
}

void Head::note_first_commit(Time appended_at) {
  const Takeover takeover = *std::exchange(takeover_, std::nullopt);
  const auto ms_to = [&](Time time) { return (time - takeover.opened_at) / 1ms; };
  spdlog::info("{} has moved here: its writer came after {} ms, new rounds after {}, and their commit after {}",
               layout().title(), ms_to(takeover.writer_came_at.value_or(appended_at)), ms_to(appended_at),
               ms_to(access_.loop.now()));
}

std::unique_ptr<Fanout> Head::open(const Tail& tail, Replica& replica) const {
  return std::make_unique<Fanout>(access_, tuning_, log_, tail, replica, witness_, committed_, furthest_read_,
                                  on_change_);
}

bool Head::has_room() const {
  return limit_ && !is_at_limit() && (end() - committed_) * layout().frame_bytes < kLogWindowBytes &&
         !tail_->backlog_is_full() && !(successor_ && successor_->backlog_is_full());
}

std::string Head::notice() const {
  const std::string notice = tail_->notice();
  if (notice.empty() && is_at_limit())
    return "the disks are nearly full; the feed may go only a little ahead of the graph";
  return notice.empty() && successor_ ? successor_->notice() : notice;
}

// A successor takes over only once the tail has committed all before it, and the tail's quorum may need a slow disk.
MachineId Head::laggard() const {
  if (successor_ && committed_ < successor_->first() && commit_wait() > kSuccessorPatience)
    return tail_->slowest_machine();
  return tail_->laggard() == kNoMachine && successor_ ? successor_->laggard() : tail_->laggard();
}

void Head::append(const Buffers& frames) {
  const Round first = end();
  tail_->append(frames);
  if (successor_) successor_->append(frames);
  uncommitted_.push_back({{first, end()}, access_.loop.now()});
}

void Head::commit(LatencyHistogram& latency) {
  Round synced = tail_->quorum_end(true);
  if (successor_) synced = std::min(synced, successor_->quorum_end(false));
  tail_->seek_witnesses(synced);
  if (successor_) successor_->seek_witnesses(synced);
  synced = std::min({synced, tail_->witnessed_end(), successor_ ? successor_->witnessed_end() : kForever});
  committed_ = std::max(committed_, synced);
  TL_ASSERT(committed_ <= end());
  flagged_ += uncommitted_flags_.within({0, committed_}).count();
  uncommitted_flags_.remove({0, committed_});
  for (; !uncommitted_.empty() && uncommitted_.front().rounds.end <= committed_; uncommitted_.pop_front()) {
    const auto& [rounds, time] = uncommitted_.front();
    if (takeover_) note_first_commit(time);
    latency.add(access_.loop.now() - time, rounds.end - rounds.first);
  }
}

std::uint64_t Head::probe() {
  tail_->send_probe(++probes_);
  return probes_;
}

void Head::begin_successor(const Successor& successor, Replica& replica) {
  successor_ = open({.epoch = successor.epoch, .first = end(), .ensemble = successor.ensemble}, replica);
}

void Head::switch_to_successor() {
  successor_->inherit(tail_->bequeath(successor_->first()));
  tail_ = std::move(successor_);
  flagged_ = 0;
  if (probes_ > 0) tail_->send_probe(probes_);
}

}  // namespace tidelock
