// What an agent reports of its sources, for coordinator/feeds.
#pragma once

#include <string>

#include "core/fields.hpp"
#include "core/types.hpp"

namespace tidelock {

// A command that this machine keeps running, at the feed's head.
struct SourceReport {
  LogId feed = 0;
  int pid = 0;
  bool is_catching_up = false;  // It is printing rounds that the log has, and may have later ones.
  std::string failure;          // How the last one ended, until its successor is seen to work.
  std::string complaint;        // What it last said, if that may be why it supplies nothing.
  TL_FIELDS(feed, pid, is_catching_up, failure, complaint)
};

}  // namespace tidelock
