// What an agent reports of its sources, for coordinator/feeds.
#pragma once

#include "core/source.hpp"
#include "log/holding.hpp"

namespace tidelock {

// A source that this machine keeps running, at the head or as the standby.
struct SourceReport {
  LogId feed = 0;
  int pid = 0;
  Warmth warmth = Warmth::unsaid;
  bool is_steady = false;   // It has run for a moment, and has neither failed nor been stopped.
  bool stays_deaf = false;  // It has had no packets for a long time.
  Rounds held;              // The first unbroken rounds that it has for the log.
  // These four are of a head.
  bool is_catching_up = false;  // It is printing rounds that the log has, and may have later ones.
  Round committed = 0;
  bool is_supplied = false;         // Samples have been committed in the last few seconds.
  bool is_starved = false;          // It has been sent none for a moment.
  std::string failure;              // How the last one ended, until its successor is seen to work.
  std::string complaint;            // What it last said, if that may be why it supplies nothing.
  bool is_outdated = false;         // Its command has been changed, and it goes on until another can stand in.
  std::string note;                 // Of a head's, for its successors.
  bool follows_a_receiver = false;  // Which was ended at the head for a change of its command.
  bool has_run_long = false;        // So it is listening by now, even if it says nothing.
  bool is_overdue = false;          // A head's that is outdated, and has waited long for a warm standby.
  bool has_supplied = false;        // This process has, as the head's: if it is that no longer, until the head left.
  TL_FIELDS(feed, pid, warmth, is_steady, stays_deaf, held, is_catching_up, committed, is_supplied, is_starved, failure,
            complaint, is_outdated, note, follows_a_receiver, has_run_long, is_overdue, has_supplied)
};

}  // namespace tidelock
