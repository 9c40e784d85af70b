// Reads whole copies back from the medium, before another machine's copy of the same rounds is deleted. A replica
// reports whatever its files' sizes cover until something reads them, so that one may be the last that is sound.
#pragma once

#include "log/repairer.hpp"

namespace tidelock {

class ReadBacks {
 public:
  ReadBacks(const LogHost& host, HeldLogs& logs) : host_(host), logs_(logs) {}

  // The coordinator asks again and again. Once it stops, what was found is forgotten, so none of it grows old.
  void ask(LogId log, CopyId id) {
    copies_[{log, id}].asked_at = host_.access.loop.now();
    read_next();
  }
  void tick() {
    std::erase_if(copies_, [&](const auto& copy) { return host_.access.loop.now() - copy.second.asked_at > kMemory; });
  }
  Round end(LogId log, CopyId id) const { return copies_.contains({log, id}) ? copies_.at({log, id}).end : 0; }

 private:
  static constexpr Duration kMemory = 3s;  // Another coordinator has taken over by then.
  using Key = std::pair<LogId, CopyId>;
  struct Copy {
    Round end = 0;
    Time asked_at{};
    Lifetime life;
  };

  void read_next() {
    if (!turn_.expired() || std::ranges::all_of(copies_, [](const auto& copy) { return copy.second.end == kForever; }))
      return;
    const auto turn = std::make_shared<char>();
    turn_ = turn;
    host_.throttle->when_allowed(life_.guard([this, turn] { read(turn); }));
  }

  // A replica forgets what is damaged. Rounds that it lacks are passed over, since they will be written afresh.
  void read(const std::shared_ptr<char>& turn) {
    for (auto& [key, copy] : copies_) {
      Replica* replica = logs_.contains(key.first) ? logs_.at(key.first).replica(key.second) : nullptr;
      if (copy.end == kForever || replica == nullptr || !replica->loaded()) continue;
      const Rounds batch = replica->readable({replica->durable().next(copy.end), kForever});
      if (batch.empty()) {
        copy.end = kForever;
        host_.on_news();
        continue;
      }
      host_.throttle->spend(batch.count() * replica->format().record_bytes());
      return replica->scrub(batch, copy.life.guard([this, &copy = copy, batch, turn] {
        copy.end = batch.end;
        turn_.reset();
        read_next();
      }));
    }
  }

  const LogHost& host_;
  HeldLogs& logs_;
  std::map<Key, Copy> copies_;
  std::weak_ptr<char> turn_;  // Until the read ends, even if its replica has gone and no callback runs.
  Lifetime life_;
};

}  // namespace tidelock
