// The one writer of a log's tail, and of its successor if it has one. A round is committed when w members of each have
// synced it, and for a coded one either all have or that has been witnessed. It lives while the plan shows one of its
// epochs open.
#pragma once

#include "log/fanout.hpp"
#include "log/latency.hpp"

namespace tidelock {

class Head {
 public:
  // `on_change` runs when a member has answered, or has been cut off. `furthest_read` is by the log's node.
  Head(LogAccess access, const LogTuning& tuning, LogId log, Replica& replica, Witness& witness,
       const Round& furthest_read, Task on_change);

  Epoch epoch() const { return tail_->epoch(); }
  Replica& replica() const { return tail_->replica(); }
  Round end() const { return tail_->end(); }
  Round committed() const { return committed_; }
  // What it had committed two ticks before the last.
  Round overdue_end() const { return committed_at_ticks_[0]; }
  void tick() { committed_at_ticks_ = {committed_at_ticks_[1], committed_at_ticks_[2], committed_}; }
  // It takes no rounds from there on, until told otherwise. Says whether that is news.
  bool limit(Round end) { return std::exchange(limit_, end) != end; }
  void await_limit() { limit_.reset(); }  // It takes no rounds until it is given one.
  bool has_room() const;
  std::string notice() const;  // Why nothing is being committed, if the reason is known.
  MachineId laggard() const;
  void add_member_lags(std::vector<MemberLag>& lags) const { tail_->add_member_lags(lags); }

  Round heard() const { return heard_; }
  void note_heard(Round end) { heard_ = std::max(heard_, std::min(end, committed())); }

  void note_writer();
  void append(const Buffers& frames);  // Each part has whole frames.
  void note_flagged(const RoundSet& rounds) { uncommitted_flags_.add(rounds); }
  Round flagged() const { return flagged_; }  // How many of those it has committed in this epoch.
  void note_claim(Round round) {
    claims_.erase(claims_.begin(), claims_.lower_bound(end()));
    claims_[round] = access_.loop.now();
    if (claims_.size() > kMostClaims) claims_.erase(std::prev(claims_.end()));
  }
  const std::map<Round, Time>& claims() const { return claims_; }  // When each was last made; see Append.
  // Whether the plan on its own disk has its epoch as the tail.
  void note_plan(bool has_plan) { tail_->note_plan(has_plan); }
  // Call when its own replica or a member may have synced more. Counts the time that it took.
  void commit(LatencyHistogram& latency);

  // A head that has been deposed may not know it, and takes the log to end where it was left. So it asks its members:
  // once w of them have answered a probe, no later epoch had been opened when that was sent.
  std::uint64_t probe();
  bool was_head_at(std::uint64_t probe) const { return tail_->has_quorum_for(probe); }

  // From the next round on, it writes that epoch too.
  void begin_successor(const Successor& successor, Replica& replica);
  const Fanout* successor() const { return successor_.get(); }
  // The plan has made the successor the tail.
  void switch_to_successor();

  // Whole committed records from `wanted.first` on, if they are still in memory.
  Buffers recent(Rounds wanted) const { return tail_->recent().find(wanted.within({0, committed()})); }
  void note_rewind_point(Round round) { tail_->note_rewind_point(round); }  // Where its node would start again.
  RecentRecords bequeath() { return tail_->bequeath(committed_); }
  void inherit(RecentRecords earlier) { tail_->inherit(std::move(earlier)); }
  Duration commit_wait() const { return uncommitted_.empty() ? 0ns : access_.loop.now() - uncommitted_.front().time; }
  Round in_memory_from() const { return tail_->recent().first(); }
  void note_audience() { tail_->recent().note_audience(access_.loop.now()); }

 private:
  static constexpr std::size_t kMostClaims = 64;

  struct Arrival {
    Rounds rounds;
    Time time{};
  };

  // Until the first commit of a head that follows another machine.
  struct Takeover {
    Time opened_at{};
    std::optional<Time> writer_came_at;
  };

  void note_first_commit(Time appended_at);
  bool is_at_limit() const { return limit_ && end() >= *limit_; }
  const LogLayout& layout() const { return access_.directory.logs[log_]; }
  std::unique_ptr<Fanout> open(const Tail& tail, Replica& replica) const;

  LogAccess access_;
  const LogTuning& tuning_;
  LogId log_;
  Witness& witness_;
  const Round& furthest_read_;
  Task on_change_;
  Round committed_;
  std::array<Round, 3> committed_at_ticks_{};
  std::optional<Round> limit_ = kForever;
  Round heard_ = 0;
  RoundSet uncommitted_flags_;
  std::map<Round, Time> claims_;
  Round flagged_ = 0;
  std::uint64_t probes_ = 0;
  std::deque<Arrival> uncommitted_;
  std::optional<Takeover> takeover_;
  std::unique_ptr<Fanout> tail_;
  std::unique_ptr<Fanout> successor_;
};

}  // namespace tidelock
