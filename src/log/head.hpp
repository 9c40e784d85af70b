// The one writer of an epoch. It sends each member its shard of each round, itself included, and a round is committed
// when any w of them have synced it. It lives while the plan shows the epoch open, and is never made twice for one
// epoch.
#pragma once

#include "core/lag.hpp"
#include "log/erasure_coder.hpp"
#include "log/latency.hpp"
#include "log/member_link.hpp"
#include "log/recent_records.hpp"
#include "log/replica.hpp"

namespace tidelock {

class Head {
 public:
  // `on_change` runs when a member has answered, or has been cut off. `furthest_read` is by the log's node.
  Head(LogAccess access, const LogTuning& tuning, LogId log, Replica& replica, const Round& furthest_read,
       Task on_change);

  Epoch epoch() const { return tail_.epoch; }
  Replica& replica() const { return replica_; }
  Round end() const { return end_; }
  Round committed() const { return committed_; }
  bool has_room() const;
  std::string notice() const;  // Why nothing is being committed, if the reason is known.
  MachineId laggard() const { return laggard_ ? tail_.ensemble.members[*laggard_].machine : kNoMachine; }
  void add_member_lags(std::vector<MemberLag>& lags) const;

  Round heard() const { return heard_; }
  void note_heard(Round end) { heard_ = std::max(heard_, std::min(end, committed())); }

  void append(ByteView frames);
  // Call when its own replica or a member may have synced more. Counts the time that it took.
  void commit(LatencyHistogram& latency);

  // Whole committed records from `wanted.first` on, if they are still in memory.
  Buffers recent(Rounds wanted) const { return recent_.find(wanted.within({0, committed()})); }
  // A rewind follows most seals, and reads the last rounds again. From shards that takes seven machines' disks.
  RecentRecords bequeath();
  void inherit(RecentRecords earlier);
  Duration commit_wait() const { return uncommitted_.empty() ? 0ns : access_.loop.now() - uncommitted_.front().time; }
  Round in_memory_from() const { return recent_.first(); }
  void note_audience() { recent_.note_audience(access_.loop.now()); }

 private:
  struct Arrival {
    Rounds rounds;
    Time time{};
  };

  std::size_t frame_bytes() const { return coder_.format(kWhole).frame_bytes(); }
  Round synced_end(std::size_t member) const;
  std::array<Round, Code::kWidest> synced_ends() const;  // The furthest first.
  std::size_t slowest() const;
  bool backlog_is_full() const;
  void shed();
  void tick();

  LogAccess access_;
  Tail tail_;
  ErasureCoder coder_;
  Replica& replica_;
  const Round& furthest_read_;
  Task on_change_;
  std::deque<MemberLink> links_;  // To the members after the first.
  Round most_backlog_;
  Round end_;
  Round committed_;
  Round heard_ = 0;
  std::deque<Arrival> uncommitted_;
  RecentRecords recent_;
  std::optional<std::size_t> laggard_;
  Duration held_up_{};  // By the slowest member alone, since `held_up_since_`.
  Time held_up_since_{};
  Ticker ticker_;
};

}  // namespace tidelock
