// Brings a machine's replicas up to their duties by fetching what they lack from the other holders. A new holder, an
// old or empty disk, a torn tail and a flipped bit are all the same to it: rounds that should be here and are not.
#pragma once

#include <set>

#include "log/gatherer.hpp"
#include "log/held_log.hpp"
#include "log/reader.hpp"

namespace tidelock {

using HeldLogs = std::map<LogId, HeldLog>;

class Repairer {
 public:
  Repairer(const LogHost& host, HeldLogs& logs);
  void look();
  // For a moment, that repair goes before the others, and is not throttled.
  void press(LogId log, CopyId id);
  // A repair goes on only while all of it would leave so much free. That of a last copy takes what it can.
  void leave_room(std::uint64_t bytes, std::uint64_t bytes_for_last_copies) {
    leaving_bytes_ = bytes;
    last_copy_leaves_bytes_ = bytes_for_last_copies;
  }
  // Gives back the room of an unfinished copy, if this repairer has fetched all that there is of it.
  void undo(LogId log, CopyId id);

 private:
  using Key = std::pair<LogId, CopyId>;
  struct Job {
    Job(LogAccess access, LogId log);
    bool urgent;  // It is not throttled.
    Gatherer gatherer;
    Gatherer unthrottled;  // For the batches by which it keeps pace.
    Round cursor = 0;      // Moves past gaps that nobody could fill, so that they do not hide those after them.
    Booking room;          // For the rest, while it is active.
    Time resume_at{};
    int halvings = 3;  // Of its batches, so that none stands long in front of live frames.
    bool has_skipped = false;
    bool holds_log_up = false;  // It is closed meanwhile, so this waits for no turn.
    bool active = false;
    bool needed = true;
    Lifetime life;
  };

  // A mirror's missing copy is made at least as fast as its log grows, so it takes no longer than the outage did.
  struct Pace {
    Pace(LogAccess access, LogId log) : prober(access, log) {}
    LogReader prober;
    bool is_asking = false;
    Round end = kForever;         // The log's, when last asked.
    std::uint64_t due_bytes = 0;  // By which it has outgrown the repair.
  };

  void watch_growth(LogId log);
  void start_jobs();
  void step(Key key, Job& job);
  static void skip_what_goes_first(Job& job, const LogLayout& log, const Replica& replica, const Duty& duty);
  bool finds_room(Job& job, const Replica& replica, const Duty& duty) const;
  void fetch(Key key, Job& job, const Duty& duty, Rounds gap);
  void await_turn(Key key, Job& job, std::uint64_t fetched_bytes);
  void rest(Job& job);

  const LogHost& host_;
  HeldLogs& logs_;
  std::map<Key, Job> jobs_;
  std::map<LogId, Pace> paces_;
  std::map<Key, Time> pressed_until_;
  std::set<Key> begun_from_nothing_;
  std::uint64_t leaving_bytes_ = 0;
  std::uint64_t last_copy_leaves_bytes_ = 0;
  bool is_start_due_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tidelock
