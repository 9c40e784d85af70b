// One machine's share of one log: its replicas, and its role in the tail. It does whatever the layout says.
#pragma once

#include <list>

#include "core/throttle.hpp"
#include "log/append_session.hpp"
#include "log/follower.hpp"
#include "log/holding.hpp"

namespace tidelock {

// What the plan on a machine's own disk says of a log. The machine acknowledges nothing in a later epoch, and deletes
// nothing beyond `trimmed`, so that its folder always accounts for itself.
struct SavedLog {
  Tail tail{.state = TailState::idle};
  Round trimmed = 0;
  RoundSet pinned;
  bool disk_full = false;  // A later plan did not fit.

  bool has_tail(Epoch epoch) const { return tail.epoch == epoch && tail.state != TailState::idle; }
  bool names(Epoch epoch) const { return has_tail(epoch) || (tail.successor && tail.successor->epoch == epoch); }
};

// How far a process got in its last role in a log. It outlives the run's share, which a recovery replaces.
struct RoleMemory {
  std::pair<Epoch, Round> committed;  // By the last head that was here, also once it has been fenced.
  std::pair<Epoch, Round> flagged;    // How many of those.
  // As it stood at the fence. What is rebuilt afterwards may leave holes, and was acknowledged to nobody.
  std::pair<Epoch, Round> synced_end;
  // The same for a successor, which may have become the tail and been fenced by the time that this process hears.
  std::pair<Epoch, Round> successor_committed;
  std::pair<Epoch, Round> successor_synced_end;
};
using RoleMemories = std::map<std::pair<RunId, LogId>, RoleMemory>;

// What the logs of one run on one machine share.
struct LogHost {
  LogAccess access;
  Disk& disk;
  Incarnation incarnation = 0;
  LogTuning tuning;
  Task on_news;  // The coordinator is waiting for something that has just happened.
  std::shared_ptr<CommitLatencies> latencies = std::make_shared<CommitLatencies>();
  std::shared_ptr<RoleMemories> roles = std::make_shared<RoleMemories>();
  std::shared_ptr<Throttle> throttle = std::make_shared<Throttle>(access.loop);
  std::vector<SavedLog> saved;                   // By log.
  std::map<LogId, std::uint64_t> source_tokens;  // See Sender.
  bool holds_new_heads = false;                  // Until each is given its limit; see Head.
};

using CopyId = std::pair<Epoch, Shard>;

struct FoundCopy {
  std::uint8_t k = 1;
  FileSizes files;
};
using FoundFiles = std::map<CopyId, FoundCopy>;

// Rounds that this machine should have a shard of, and who else may have any.
struct Duty {
  Segment segment;
  Shard shard = kWhole;
  bool urgent = false;  // The log is closed until enough machines have them.
  RoundSet kept;        // Those of the segment's rounds that have not been trimmed.

  CopyId id() const { return {segment.epoch, shard}; }
};

class HeldLog {
 public:
  HeldLog(const LogHost& host, Witness& witness, LogId log, const FoundFiles& found);

  void follow_layout();
  void tick();
  void on_change();
  void limit(Round end);  // See Head.
  // Deletes its copy of a segment that other machines hold now.
  void release(CopyId id);
  // Deletes what it has of a sealed segment that it is still to hold. False if it cannot just now.
  bool begin_again(CopyId id);

  // Both drop the connection if this machine does not have the role.
  void adopt_writer(ConnectionPtr connection, const Message& first);
  void adopt_head(ConnectionPtr connection, const Message& first);
  void fence_old_sources();

  bool empty() const { return replicas_.empty(); }
  Replica* replica(CopyId id);
  std::map<CopyId, Replica>& replicas() { return replicas_; }
  Head* head(Epoch epoch) const { return head_ && head_->epoch() == epoch ? head_.get() : nullptr; }
  // Whole committed records from `wanted.first` on, if it is or was the head and still has them in memory.
  Buffers recent(Rounds wanted) const {
    return head_ ? head_->recent(wanted) : bequest_ ? bequest_->find(wanted) : Buffers{};
  }
  void note_read(Round end) { furthest_read_ = std::max(furthest_read_, end); }
  void note_rewind_point(Round round) {
    if (head_) head_->note_rewind_point(round);
  }
  // Runs `task` once, when the head commits more or stops, or within a second or so.
  void await_commit(Task task) { readers_.push_back(std::move(task)); }

  std::vector<Duty> duties(std::optional<Epoch> only = std::nullopt) const;
  Holding holding() const;
  const Head* head() const { return head_.get(); }
  bool loading() const;
  bool disk_full() const;
  Duration write_latency() const;  // Of the tail, while it has a role there.
  // Whether a reader of this round is keeping up with a log that is being written.
  bool is_fresh(Round round) const;

 private:
  const LogLayout& layout() const { return host_.access.directory.logs[log_]; }
  const SavedLog& saved() const { return host_.saved.at(log_); }
  std::uint64_t source_token() const { return host_.source_tokens.contains(log_) ? host_.source_tokens.at(log_) : 0; }
  std::optional<std::size_t> membership() const;
  Replica& open(CopyId id, std::uint8_t k, const FileSizes& found = {});
  Replica* tail_replica() const;  // While it has a role.
  Replica* successor_replica() const;
  void take_roles();
  void take_successor_role();
  void trim();
  void commit();
  void evict_the_past();
  void wake_readers();

  const LogHost& host_;
  Witness& witness_;
  LogId log_;
  std::map<CopyId, Replica> replicas_;
  std::optional<RecentRecords> bequest_;  // Of its last head, while the tail is being sealed.
  std::unique_ptr<Head> head_;
  std::unique_ptr<Follower> follower_;
  std::unique_ptr<Follower> successor_follower_;
  std::list<AppendSession> writers_;
  std::vector<Task> readers_;
  RoleMemory& role_;
  Round furthest_read_ = 0;
};

}  // namespace tidelock
