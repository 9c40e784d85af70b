// Reads everything that a machine holds, slowly and for ever, so that damage is found while the other copy is sound.
#pragma once

#include "log/mender.hpp"

namespace tidelock {

class Scrubber {
 public:
  Scrubber(const LogHost& host, HeldLogs& logs)
      : logs_(logs), ticker_(host.access.loop, host.tuning.scrub_pause, [this] { read_next(); }) {}

 private:
  using Key = std::pair<LogId, Epoch>;

  // Reading is all it takes: a replica forgets what is damaged, and the mender fetches it again. Segments take turns,
  // so that one which grows faster than this reads cannot keep it from the others.
  void read_next() {
    std::map<Key, Rounds> passes;
    for (const auto& [log, held] : logs_) {
      for (const Duty& duty : held.duties()) {
        const Key key{log, duty.segment.epoch};
        const Rounds left = passes_[key].within(duty.segment.rounds);
        if (!duty.segment.rounds.empty()) passes[key] = left.empty() ? duty.segment.rounds : left;
      }
    }
    passes_ = std::move(passes);
    if (passes_.empty()) return;
    auto& [key, left] = passes_.upper_bound(last_) == passes_.end() ? *passes_.begin() : *passes_.upper_bound(last_);
    last_ = key;
    Replica& replica = *logs_.at(key.first).replica(key.second);
    left.first = replica.durable().next(left.first);
    const Rounds batch = replica.readable(left);
    if (batch.empty()) return;
    left.first = batch.end;
    replica.read(
        batch, [](const Buffer&) {}, true);
  }

  HeldLogs& logs_;
  std::map<Key, Rounds> passes_;  // What is left of each segment's present pass.
  Key last_;
  Ticker ticker_;
};

}  // namespace tidelock
