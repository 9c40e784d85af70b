// Reads everything that a machine holds, slowly and for ever, so that damage is found while the other copy is sound.
#pragma once

#include "log/mender.hpp"

namespace tidelock {

class Scrubber {
 public:
  Scrubber(const LogHost& host, HeldLogs& logs)
      : directory_(host.access.directory),
        logs_(logs),
        ticker_(host.access.loop, host.tuning.scrub_pause, [this] { read_next(); }) {}

 private:
  using Key = std::pair<LogId, Epoch>;
  struct Pass {
    Rounds left;
    bool open = false;
  };

  // A sealed segment that has been read waits until all the others have, or a long one would get no more reads than
  // each of many short ones. An open one starts again at once, since it has grown.
  void update_passes() {
    const bool all_read =
        std::ranges::all_of(passes_, [](const auto& pass) { return pass.second.open || pass.second.left.empty(); });
    std::map<Key, Pass> passes;
    for (const auto& [log, held] : logs_) {
      for (const Duty& duty : held.duties()) {
        const Key key{log, duty.segment.epoch};
        const bool open = duty.segment.epoch == directory_.logs[log].tail.epoch;
        const auto before = passes_.find(key);
        const Rounds left =
            before == passes_.end() ? duty.segment.rounds : before->second.left.within(duty.segment.rounds);
        passes[key] = {left.empty() && (open || all_read) ? duty.segment.rounds : left, open};
      }
    }
    passes_ = std::move(passes);
  }

  // Reading is all it takes: a replica forgets what is damaged, and the mender fetches it again. Segments take turns,
  // so that one which grows faster than this reads cannot keep it from the others.
  void read_next() {
    update_passes();
    const auto unread = [](const auto& pass) { return !pass.second.left.empty(); };
    auto next = std::find_if(passes_.upper_bound(last_), passes_.end(), unread);
    if (next == passes_.end()) next = std::ranges::find_if(passes_, unread);
    if (next == passes_.end()) return;
    last_ = next->first;
    Rounds& left = next->second.left;
    Replica& replica = *logs_.at(last_.first).replica(last_.second);
    left.first = replica.durable().next(left.first);
    const Rounds batch = replica.readable(left);
    if (batch.empty()) return;
    left.first = batch.end;
    replica.read(
        batch, [](const Buffer&) {}, true);
  }

  const Directory& directory_;
  HeldLogs& logs_;
  std::map<Key, Pass> passes_;
  Key last_;
  Ticker ticker_;
};

}  // namespace tidelock
