// A head's tie to one other member of its ensemble. It keeps that member's records until they are synced there.
#pragma once

#include <deque>
#include "core/loop.hpp"
#include "log/fetcher.hpp"
#include "log/messages.hpp"

namespace tidelock {

class MemberLink {
 public:
  // `opening` names the member, the epoch and its first round. `on_answer` runs when the member has answered.
  MemberLink(LogAccess access, MachineId machine, const Replicate& opening, Task on_answer);

  Round synced_end() const { return answer_.end; }
  bool disk_full() const { return answer_.disk_full; }
  bool has_plan() const { return answer_.has_plan; }
  std::uint64_t probe_answered() const { return answer_.probe; }
  Round witnessed() const { return answer_.witnessed; }

  void connect();  // Otherwise it does when it first has something to send.
  void send_records(const Frames& batch);
  void send_probe(std::uint64_t probe);
  void ask_to_witness(Round end);
  // For good: its member keeps a prefix, as the seal needs.
  void cut_off();

 private:
  bool awaits_answer() const {
    return !unsynced_.empty() || answer_.probe < opening_.probe || answer_.witnessed < opening_.witness;
  }
  void tick();
  void replicate(Round first, Buffers records, Slot slot = kFullSlot);
  void receive(const Message& message);

  LogAccess access_;
  MachineId machine_;
  Replicate opening_;  // With the latest probe, and mark to witness.
  Task on_answer_;
  Replicated answer_;
  Round sent_end_;
  std::deque<Frames> unsynced_;
  ConnectionPtr connection_;
  Time heard_at_{};
  Ticker ticker_;
};

}  // namespace tidelock
