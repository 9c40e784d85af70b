// Gets records from the first of several holders that has them.
#pragma once

#include "core/loop.hpp"
#include "log/messages.hpp"
#include "log/record.hpp"

namespace tidelock {

// What every user of a log needs. All of it outlives them.
struct LogAccess {
  Loop& loop;
  Network& network;
  const Directory& directory;
  MachineId self = kNoMachine;  // Whose copies are nearest.
  bool urgent = false;          // A live run waits for what it reads.
  // A client's note of how far each log is committed, by all that it has heard.
  std::map<LogId, Round>* told = nullptr;
  bool prefers_another_holder = false;  // So that one client's readers do not all ask the same.

  void note_told(LogId log, Round end) const {
    if (told != nullptr) (*told)[log] = std::max((*told)[log], end);
  }
};

class Fetcher {
 public:
  // The frames are sound. There are none if no source gave any.
  using Done = std::function<void(Fetched, Frames)>;

  explicit Fetcher(LogAccess access);
  bool busy() const { return done_ != nullptr; }
  // Asks each source that is up once, at most. The code gives the size of a shard.
  void fetch(const Fetch& request, std::vector<MachineId> sources, Done done, Code code = {});
  void give_up_on_source();

 private:
  void ask_next(bool may_come_back = false);
  void ask(bool suspects_damage);
  void turn_to(Member source, bool may_come_back);
  void receive(const Message& message);
  void watch();
  void take(const Fetched& answer, const Frames& frames);
  RecordFormat format() const;

  LogAccess access_;
  Fetch request_;
  Code code_;
  std::vector<MachineId> sources_;
  Done done_;
  Round next_held_ = kForever;  // The least among the answers so far.
  Member source_;
  ConnectionPtr connection_;
  // The source before, if it had only a gap. Where all copies have many, a handshake for each would take very long.
  Member spare_source_;
  ConnectionPtr spare_;
  bool asking_ = false;
  bool watching_ = false;
  Time asked_at_{};
  Lifetime life_;
};

}  // namespace tidelock
