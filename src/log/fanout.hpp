// A head's writing of one epoch. It sends each member its shard of each round, itself included, and knows how far they
// have synced. It is never made twice for one epoch.
#pragma once

#include "core/lag.hpp"
#include "log/erasure_coder.hpp"
#include "log/member_link.hpp"
#include "log/recent_records.hpp"
#include "log/replica.hpp"
#include "log/witness.hpp"

namespace tidelock {

class Fanout {
 public:
  // `on_change` runs when a member has answered, or has been cut off. `furthest_read` is by the log's node.
  Fanout(LogAccess access, const LogTuning& tuning, LogId log, Tail tail, Replica& replica, Witness& witness,
         const Round& committed, const Round& furthest_read, Task on_change);

  Epoch epoch() const { return tail_.epoch; }
  Round first() const { return tail_.first; }
  Round end() const { return end_; }
  Replica& replica() const { return replica_; }
  bool backlog_is_full() const;
  std::string notice() const;  // Why nothing is being committed, if the reason is known.
  MachineId laggard() const { return laggard_ ? tail_.ensemble.members[*laggard_].machine : kNoMachine; }
  MachineId slowest_machine() const { return tail_.ensemble.members[slowest()].machine; }
  void add_member_lags(std::vector<MemberLag>& lags) const;

  void connect();
  void append(const Buffers& frames);
  // How far w members have synced. For a tail, only those count whose disks say that it is the tail, or a recovery
  // might not hear of it.
  Round quorum_end(bool is_tail) const;
  // How far a coded epoch's rounds are on all n members, or w have witnessed that they need not be. Nothing later may
  // be acknowledged; see coordinator/logs/seal.hpp.
  Round witnessed_end() const;
  // Rounds up to there are on w members. It has that witnessed, unless the others soon have them too.
  void seek_witnesses(Round end);
  void note_plan(bool has_plan) { has_plan_ = has_plan; }  // Of the head's own disk.
  void send_probe(std::uint64_t probe);
  bool has_quorum_for(std::uint64_t probe) const;

  void note_rewind_point(Round round) {
    if (!tail_.ensemble.code.is_mirror()) recent_.note_rewind_point(round);
  }
  RecentRecords& recent() { return recent_; }
  // A rewind follows most seals, and reads the last rounds again. From shards that takes seven machines' disks.
  RecentRecords bequeath(Round end);
  void inherit(RecentRecords earlier);

 private:
  using Coded = ErasureCoder::Coded;

  void distribute(Coded batch);
  std::size_t frame_bytes() const { return coder_->format(kWhole).frame_bytes(); }
  Round synced_end(std::size_t member) const;
  std::array<Round, Code::kWidest> synced_ends(bool needs_plan) const;  // The furthest first.
  std::size_t slowest() const;
  void ask_witnesses();
  void shed();
  void tick();

  LogAccess access_;
  Tail tail_;
  std::shared_ptr<const ErasureCoder> coder_;
  Replica& replica_;
  Witness& witness_;
  const Round& committed_;
  const Round& furthest_read_;
  Task on_change_;
  std::deque<MemberLink> links_;  // To the members after the first.
  Round most_backlog_;
  bool (*has_spare_memory_)();
  Round end_;
  Round sent_end_;                // The rounds from there to `end_` are being coded, on other cores.
  std::map<Round, Coded> early_;  // Those that are ready before their turn.
  bool has_plan_ = false;
  Round to_witness_ = 0;
  Round asked_to_witness_ = 0;
  bool awaits_slowest_ = false;
  RecentRecords recent_;
  std::optional<std::size_t> laggard_;
  Duration held_up_{};  // By the slowest member alone, since `held_up_since_`.
  Time held_up_since_{};
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
