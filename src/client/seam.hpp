// What is known of each antenna at the seam between two recordings, and so whether the old one may end.
//
// Only a frame with samples shows that a recording hears. An antenna is excused only while the old recording has had
// no sample of it since the command began, so a dropout excuses nothing.
#pragma once

#include "client/switch.hpp"

namespace tidelock {

class Seam {
 public:
  // `given_up` has the old feeds that the operator leaves waiting.
  Seam(SwitchConsole& console, const Status& old, const Graph& old_graph, Round at, std::set<LogId> given_up);

  void look(Status old, Status next);

  // Each gives the names of feeds.
  std::vector<std::string> unheard() const;                 // The old recording hears them, and the next has yet to.
  std::vector<std::string> heard_after(Round round) const;  // The next has only flags for them up to that round.
  std::vector<std::string> not_taken_over() const;          // The next has yet to log a sample past the seam.
  std::vector<std::string> not_finished() const;            // The old has yet to log them up to the seam.

  Round progress() const;  // It rises while either recording gets nearer to the seam.

 private:
  struct Feed {
    LogId old = 0;
    std::optional<LogId> next;  // Nothing if it is retired.
    Round logged_before = 0;
    bool is_given_up = false;
    bool old_has_heard = false;
    std::optional<Round> last_sample;  // That has been seen in the next recording.
    std::optional<Round> heard_from;   // No earlier than the first.
  };

  void probe();
  std::vector<std::string> names_of(const std::function<bool(const Feed&)>& is_meant) const;
  bool is_dead(const Feed& feed) const;
  bool has_fallen_silent(const Feed& feed) const;
  bool is_unheard(const Feed& feed) const;
  Round end_of_flags(const Feed& feed) const;

  SwitchConsole& console_;
  Time began_at_;
  Round at_;
  Status old_;
  Status next_;
  std::vector<Feed> feeds_;
};

}  // namespace tidelock
