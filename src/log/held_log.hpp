// One machine's share of one log: its replicas, and its role in the tail. It does whatever the layout says.
#pragma once

#include <list>

#include "log/append_session.hpp"
#include "log/backup.hpp"
#include "log/holding.hpp"

namespace tidelock {

// What the plan on a machine's own disk says of a log. The machine acknowledges nothing in a later epoch, and deletes
// nothing beyond `trimmed`, so that its folder always accounts for itself.
struct SavedLog {
  Tail tail{.state = TailState::idle};
  Round trimmed = 0;
  bool disk_full = false;  // A later plan did not fit.
};

// What the logs of one run on one machine share.
struct LogHost {
  LogAccess access;
  Disk& disk;
  Incarnation incarnation = 0;
  LogTuning tuning;
  Task on_news;  // The coordinator is waiting for something that has just happened.
  std::shared_ptr<CommitLatencies> latencies = std::make_shared<CommitLatencies>();
  std::vector<SavedLog> saved;  // By log.
};

// Rounds that this machine should have, and who else may have them.
struct Duty {
  Segment segment;
  bool urgent = false;  // The log is closed until it has them.
};

class HeldLog {
 public:
  HeldLog(const LogHost& host, LogId log, const std::map<Epoch, FileSizes>& found);

  void follow_layout();
  void tick();
  // Deletes its copy of a segment that other machines hold now.
  void release(Epoch epoch);

  // Both drop the connection if this machine does not have the role.
  void adopt_writer(ConnectionPtr connection, const Message& first);
  void adopt_head(ConnectionPtr connection, const Message& first);

  bool empty() const { return replicas_.empty(); }
  Replica* replica(Epoch epoch);
  Head* head(Epoch epoch) const { return head_ && head_->epoch() == epoch ? head_.get() : nullptr; }
  void note_read(Round end) { furthest_read_ = std::max(furthest_read_, end); }
  // Runs `task` once, when the head commits more or stops, or within a second or so.
  void await_commit(Task task) { followers_.push_back(std::move(task)); }

  std::vector<Duty> duties() const;
  Holding holding() const;
  bool disk_full() const;
  bool behind() const;

 private:
  const LogLayout& layout() const { return host_.access.directory.logs[log_]; }
  const SavedLog& saved() const { return host_.saved.at(log_); }
  bool has_role(std::size_t position) const;
  Replica& open(Epoch epoch, const FileSizes& found = {});
  void take_roles();
  void trim();
  void on_change();
  void evict_the_past(Replica& tail);
  void wake_followers();

  const LogHost& host_;
  LogId log_;
  std::map<Epoch, Replica> replicas_;
  std::unique_ptr<Head> head_;
  std::unique_ptr<Backup> backup_;
  std::list<AppendSession> writers_;
  std::vector<Task> followers_;
  std::pair<Epoch, Round> committed_;  // By the last head that was here, also once it has been fenced.
  Round furthest_read_ = 0;
};

}  // namespace tidelock
