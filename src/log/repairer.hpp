// Brings a machine's replicas up to their duties by fetching what they lack from the other holders. A new holder, an
// old or empty disk, a torn tail and a flipped bit are all the same to it: rounds that should be here and are not.
#pragma once

#include "log/gatherer.hpp"
#include "log/held_log.hpp"

namespace tidelock {

using HeldLogs = std::map<LogId, HeldLog>;

class Repairer {
 public:
  Repairer(const LogHost& host, HeldLogs& logs);
  void look();

 private:
  using Key = std::pair<LogId, CopyId>;
  struct Job {
    Job(LogAccess access, LogId log) : urgent(access.urgent), gatherer(access, log) {}
    bool urgent;
    Gatherer gatherer;
    Round cursor = 0;  // Moves past gaps that nobody could fill, so that they do not hide those after them.
    Time resume_at{};
    bool active = false;
    bool needed = true;
    Lifetime life;
  };

  void step(Key key, Job& job);
  void fetch(Key key, Job& job, const Duty& duty, Rounds gap);
  void rest(Job& job);

  const LogHost& host_;
  HeldLogs& logs_;
  std::map<Key, Job> jobs_;
  Ticker ticker_;
};

}  // namespace tidelock
