// Reads everything that a machine holds of a run, slowly and for ever, so that damage is found while it can still be
// mended.
#pragma once

#include "log/repairer.hpp"

namespace tidelock {

class Scrubber {
 public:
  Scrubber(HeldLogs& logs, Throttle& throttle) : logs_(logs), throttle_(throttle) {}

  bool has_read_all() const { return passes_begun_ > 1; }

  // One turn. Reading is all it takes: a replica forgets what is damaged, and the repairer fetches it again.
  void read_next() {
    if (turns_owed_ > 0) return void(--turns_owed_);
    if (!reading_.expired()) return;
    update_passes();
    const auto unread = [](const auto& pass) { return !pass.second.empty(); };
    auto next = std::find_if(passes_.upper_bound(last_), passes_.end(), unread);
    if (next == passes_.end()) next = std::ranges::find_if(passes_, unread);
    if (next == passes_.end()) return;
    last_ = next->first;
    Rounds& left = next->second;
    Replica& replica = *logs_.at(last_.first).replica(last_.second);
    // A turn pays for one batch, and the least that can be read is one record, however large.
    turns_owed_ = replica.format().record_bytes() / kLogBatchBytes;
    const Round sound_from = replica.durable().next(left.first);
    replica.look_again(left.within({0, sound_from}));
    left.first = sound_from;
    const Rounds batch = replica.readable(left);
    if (batch.empty()) return;
    left.first = batch.end;
    const auto read = std::make_shared<Rounds>(batch);
    reading_ = read;
    throttle_.spend(batch.count() * replica.format().record_bytes());
    replica.scrub(batch, [read] {});
  }

 private:
  using Key = std::pair<LogId, CopyId>;

  // A segment that has been read waits until all the others have, or a long one would get no more reads than each of
  // many short ones. Its end is fixed when its pass begins, so one that is growing holds nobody up for ever.
  void update_passes() {
    const bool all_read = std::ranges::all_of(passes_, [](const auto& pass) { return pass.second.empty(); });
    passes_begun_ += all_read ? 1 : 0;
    std::map<Key, Rounds> passes;
    for (const auto& [log, held] : logs_) {
      for (const Duty& duty : held.duties()) {
        const Key key{log, duty.id()};
        passes[key] =
            all_read || !passes_.contains(key) ? duty.segment.rounds : passes_[key].within(duty.segment.rounds);
      }
    }
    passes_ = std::move(passes);
  }

  HeldLogs& logs_;
  Throttle& throttle_;
  std::map<Key, Rounds> passes_;  // What is left of each segment's present pass.
  Key last_;
  std::size_t turns_owed_ = 0;
  std::weak_ptr<Rounds> reading_;  // Until the read ends, even if its replica has gone and no callback runs.
  std::uint64_t passes_begun_ = 0;
};

}  // namespace tidelock
