// Reads everything that a machine holds, slowly and for ever, so that damage is found while the other copy is sound.
#pragma once

#include "log/mender.hpp"

namespace tidelock {

class Scrubber {
 public:
  Scrubber(const LogHost& host, HeldLogs& logs)
      : logs_(logs), ticker_(host.access.loop, host.tuning.scrub_pause, [this] { read_next(); }) {}

 private:
  // Reading is all it takes: a replica forgets what is damaged, and the mender fetches it again.
  void read_next() {
    for (auto held = logs_.lower_bound(log_); held != logs_.end(); ++held) {
      for (const Duty& duty : held->second.duties()) {
        if (std::pair(held->first, duty.segment.epoch) < std::pair(log_, epoch_)) continue;
        if (std::pair(held->first, duty.segment.epoch) > std::pair(log_, epoch_)) {
          std::tie(log_, epoch_, left_) = std::tuple(held->first, duty.segment.epoch, Rounds{});
          started_ = false;
        }
        // The end is fixed now, or an open segment that grows faster than this reads would keep it for ever.
        if (!std::exchange(started_, true)) left_ = duty.segment.rounds;
        Replica& replica = *held->second.replica(epoch_);
        left_.first = replica.durable().next(left_.first);
        if (left_.empty()) continue;
        const Rounds batch = replica.readable(left_);
        left_.first = batch.end;
        return replica.read(batch, [](const Buffer&) {});
      }
    }
    log_ = epoch_ = 0;
    started_ = false;
  }

  HeldLogs& logs_;
  LogId log_ = 0;
  Epoch epoch_ = 0;
  bool started_ = false;
  Rounds left_;
  Ticker ticker_;
};

}  // namespace tidelock
